"""An archive that gives a wallet false proofs, and a till false takings and none of its new ones."""

import asyncio
import itertools
import json

from ...protocol.payment import Payment
from ..session import Session, encoded
from .forgery import Pieces
from .server import head, listen, request, respond

LIE_EVERY_S = 0.2


class Archive:
    def __init__(self, session: Session, other: Pieces, takings: dict[str, tuple[str, str]]):
        """`takings` has an id and a proof for each lie to a till."""
        self.session, self.other = session, other
        self.takings, self.lookups = itertools.cycle(takings.items()), itertools.count()
        self.cursors = itertools.count()

    async def open(self) -> dict:
        """Returns its entry for a network file."""
        return {"http": f"http://{await listen(self._serve)}"}

    async def _serve(self, reader, writer) -> None:
        path, payment = await request(self.session.network, reader)
        if "/incoming" in path:
            await self._stream(path.split("/")[3], reader, writer)
        elif payment:
            respond(writer, 200, self._status(payment))
        elif "/settled" in path:
            proofs = [self.other.receipt()]
            respond(writer, 200, {"proofs": proofs, "to": str(2**40), "more": False, "caught_up_to": 2**52})
        else:
            respond(writer, 200, {"payments": [], "next": None, "caught_up_to": 2**52})

    def _status(self, payment: Payment) -> dict:
        state, proof = [
            ("dead", self.other.as_the_death_of(payment)),
            ("confirmed", self.other.claiming(payment).receipt()),
            ("confirmed", self.other.receipt()),
            ("dead", None),
        ][next(self.lookups) % 4]
        self.session.journal.write("false status", id=payment.id, state=state)
        terms = {name: str(getattr(payment, name)) for name in ("id", "payer", "payee", "offset", "amount")}
        times = dict.fromkeys(("min", "max", "timestamp", "caught_up_to"), payment.issued_at)
        return (
            terms
            | times
            | {"payment": encoded(payment), "state": state, "proof": proof, "votes": 1000, "noes": 0, "round": 0}
        )

    async def _stream(self, account: str, reader, writer) -> None:
        writer.write(head(200, "text/event-stream"))
        while not reader.at_eof() and not writer.is_closing():
            lie, (id, proof) = next(self.takings)
            event = {"id": id, "cursor": f"{next(self.cursors)}", "proof": proof}
            writer.write(f"event: payment\nid: {event['cursor']}\ndata: {json.dumps(event)}\n\n".encode())
            self.session.journal.write("false taking", account=account, lie=lie)
            await asyncio.sleep(LIE_EVERY_S)
