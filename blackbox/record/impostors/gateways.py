"""A pair of gateways. Whichever is first sent a payment plays the trick of the moment, and the other is honest.

So every payment meets the trick, whatever route the wallet prefers. The honest one has the real gateways do the work.
"""

import asyncio
import base64
from functools import partial

from ...protocol.payment import Payment
from ...protocol.signatures import SecretKey
from ...protocol.wire import decode, integer, listed
from ..http import call
from ..session import RETRY_AFTER_S, Session, encoded
from .forgery import Pieces
from .link import Link
from .server import BINARY, head, listen, request, respond

# With these the payment is really passed on, and so a wallet that believed them and paid anew would pay twice.
SPOILED = {
    "one vote short": Pieces.one_vote_short,
    "one voter many times": Pieces.one_voter_many_times,
    "one vote forged": Pieces.one_vote_forged,
}
REFUSALS = {
    "invalid": (b"\0\7", 422, {"code": "invalid_payment", "reason": "forged_payment"}),
    "overlaps": (b"\3", 409, {"code": "overlaps"}),
    "split": (b"\7", 409, {"code": "split"}),
    "holes": (
        b"\5\1\0" + integer(2**40),
        409,
        {"code": "too_many_holes", "holes": [{"start": "0", "end": str(2**40)}]},
    ),
}
# With these it is not, and so a wallet that believed a receipt would leave its bill unpaid.
KEPT_BACK = ("hangs", "dies", "another's votes", "another's receipt")
TRICKS = [*KEPT_BACK, *SPOILED, *REFUSALS, "dead by its own votes", "dead by another's votes"]


class Gateways:
    def __init__(self, session: Session, other: Pieces):
        self.session, self.other = session, other
        self.trick, self.both = TRICKS[0], False
        self.tricksters: dict[str, int] = {}
        self.played: set[str | None] = set()
        self._answering: set[asyncio.Task] = set()

    async def open(self) -> list[dict]:
        """Returns their entries for a network file."""
        entries = []
        for index in range(len(self.session.network.gateways)):
            key = SecretKey()
            address, http = await listen(partial(self._link, index, key)), await listen(partial(self._http, index))
            entries.append({"link_key": key.public.hex(), "address": address, "http": f"http://{http}"})
        return entries

    async def _really(self, payment: Payment) -> Pieces | None:
        body, urls = {"payment": encoded(payment)}, self.session.network.gateways
        for _ in range(8):
            for answer in asyncio.as_completed([call("POST", f"{url}/v1/payments", body) for url in urls]):
                if receipt := (await answer).body.get("receipt"):
                    return Pieces.of(self.session.network, receipt)
            await asyncio.sleep(RETRY_AFTER_S)

    async def _decide(self, index: int, payment: Payment) -> tuple[str | None, Pieces | None]:
        """The trick to play, if any, and the receipt to show."""
        trick = self.trick if self.tricksters.setdefault(payment.id, index) == index or self.both else None
        self.session.journal.write("shown", id=payment.id, payer=str(payment.payer), trick=trick)
        self.played.add(trick)
        if trick in KEPT_BACK:
            return trick, self.other.claiming(payment) if trick == "another's votes" else self.other
        if not (pieces := await self._really(payment)):
            return "dies", None
        return trick, SPOILED[trick](pieces) if trick in SPOILED else pieces

    async def _link(self, index: int, key: SecretKey, reader, writer) -> None:
        link = Link(reader, writer)

        async def answer(payment: Payment) -> None:
            trick, pieces = await self._decide(index, payment)
            if trick == "dies":
                writer.transport.abort()
            elif trick == "hangs" or writer.is_closing():
                pass
            elif trick in REFUSALS or str(trick).startswith("dead"):  # A link carries no yeses for rivals.
                link.send(b"\1" + listed([bytes.fromhex(payment.id) + REFUSALS.get(trick, REFUSALS["overlaps"])[0]]))
            else:
                link.send(b"\0" + pieces.batch())

        await link.accept(key)
        while True:
            frame = await link.receive()  # After the tag comes which attempt it is.
            for payment in decode(frame[2:], lambda d: d.list(partial(Payment.decode, self.session.network))):
                self._answering.add(task := asyncio.create_task(answer(payment)))
                task.add_done_callback(self._answering.discard)

    async def _http(self, index: int, reader, writer) -> None:
        _, payment = await request(self.session.network, reader)
        if not payment:  # A wallet opens its connection ahead of time.
            return writer.write(head(200, "application/json"))
        trick, pieces = await self._decide(index, payment)
        if trick == "dies":
            writer.transport.abort()
        elif trick == "hangs":
            await reader.read()
        elif trick in REFUSALS:
            respond(writer, *REFUSALS[trick][1:])
        elif str(trick).startswith("dead"):
            votes = pieces if trick == "dead by its own votes" else self.other
            respond(writer, 409, {"code": "dead", "proof": votes.as_the_death_of(payment)})
        else:
            writer.write(head(200, BINARY) + base64.b64decode(pieces.receipt()))
