"""An archive that gives a wallet false proofs, and a till false takings and none of its new ones."""

import asyncio
import itertools
import json

from ...protocol.payment import Payment
from ...protocol.wire import listed, sized
from ..session import Session, encoded
from .forgery import Pieces
from .server import BINARY, head, listen, request, respond

LIE_EVERY_S = 0.2


def _event(id: str, proof: Pieces | str, cursor: str) -> bytes:
    event = {"id": id, "cursor": cursor, "proof": proof.receipt() if isinstance(proof, Pieces) else proof}
    return f"event: payment\nid: {cursor}\ndata: {json.dumps(event)}\n\n".encode()


def _page(id: str, proof: Pieces, cursor: str) -> bytes:
    named = [bytes.fromhex(id)] * (id != proof.payment.id)
    page = listed([proof.parcel()]) + listed(named) + sized(cursor.encode()) + b"\0\0"
    return len(page).to_bytes(4) + page


class Archive:
    def __init__(self, session: Session, other: Pieces, takings: dict[str, tuple[str, Pieces | str]]):
        """`takings` has an id for each lie to a till, and a receipt or another proof's file."""
        self.session, self.other = session, other
        self.takings, self.lookups = itertools.cycle(takings.items()), itertools.count()
        self.cursors = itertools.count()
        self.pages = itertools.cycle([lie for lie in takings.items() if isinstance(lie[1][1], Pieces)])

    async def open(self) -> dict:
        """Returns its entry for a network file."""
        return {"http": f"http://{await listen(self._serve)}"}

    async def _serve(self, reader, writer) -> None:
        path, payment = await request(self.session.network, reader)
        if "/incoming" in path:
            writer.write(head(200, "text/event-stream"))
            await self._stream(path, self.takings, _event, reader, writer)
        elif "/accounts/" in path and "/receipts" in path:
            writer.write(head(200, BINARY))
            await self._stream(path, self.pages, _page, reader, writer)
        elif payment:
            respond(writer, 200, self._status(payment))
        elif "/settled" in path:
            proofs = [self.other.receipt()]
            respond(writer, 200, {"proofs": proofs, "to": str(2**40), "more": False, "caught_up_to": 2**52})
        else:
            respond(writer, 200, {"payments": [], "next": None, "caught_up_to": 2**52, "fresh": True})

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

    async def _stream(self, path: str, lies, encode, reader, writer) -> None:
        for lie, taking in lies:
            writer.write(encode(*taking, str(next(self.cursors))))
            self.session.journal.write("false taking", account=path.split("/")[3], lie=lie)
            await asyncio.sleep(LIE_EVERY_S)
            if reader.at_eof() or writer.is_closing():
                return
