"""A gateway that splits the vote on a real wallet's payments, and only then has a true gateway answer for them."""

import asyncio
import base64
from pathlib import Path

from ...journal import SECOND, now
from ...nowhere import nowhere
from ...protocol.payment import Payment
from ..direct import Direct
from ..session import Session
from .server import BINARY, head, listen, request, respond

# A deadline this near is worth waiting for. Some validators then get the payment with `MARGIN_S` to spare.
NEAR_S, MARGIN_S = 15, 0.5
RIVAL_COMES_WITHIN_S = 1.5


class Splitter:
    def __init__(self, session: Session, direct: Direct) -> None:
        self.session, self.direct = session, direct
        # How many more payments it will hold back. Its user sets this.
        self.holds = 0
        self._seen: dict[str, asyncio.Task[None]] = {}
        self._held: tuple[Payment, asyncio.Future[None]] | None = None

    async def open(self, name: str) -> Path:
        """Returns a network file in which it is the only way to the validators."""
        entry = {"address": nowhere(), "http": f"http://{await listen(self._serve)}"}
        return self.session.network_with(name, validators=None, gateways=[entry] * len(self.session.network.gateways))

    async def _serve(self, reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        _, payment = await request(self.session.network, reader)
        if not payment:
            return writer.write(head(200, "application/json"))
        if payment.id not in self._seen:
            # The recorder may read this late, and the wallet also talks to archives.
            self.session.announce(payment, "rival", earliest=min(payment.issued_at, now()))
            self._seen[payment.id] = asyncio.create_task(self._hold(payment))
        await asyncio.shield(self._seen[payment.id])
        answer = await self.session.submit(payment, self.session.random.randrange(100))
        assert isinstance(answer.body, dict)
        if answer.status == 200:
            writer.write(head(200, BINARY) + base64.b64decode(answer.body["receipt"]))
        elif answer.status:
            respond(writer, answer.status, answer.body)

    async def _hold(self, payment: Payment) -> None:
        if self._held:
            (rival, released), self._held = self._held, None
            await self.direct.split(payment, rival)
            released.set_result(None)
        elif self.holds:
            self.holds -= 1
            if payment.deadline < now() + NEAR_S * SECOND:
                await asyncio.sleep((payment.deadline - now()) / SECOND - MARGIN_S)
                await self.direct.split(payment, None)
                await asyncio.sleep((payment.deadline - now()) / SECOND)
            else:
                self._held = held = payment, asyncio.Future[None]()
                await asyncio.wait([held[1]], timeout=RIVAL_COMES_WITHIN_S)
                self._held = None if self._held is held else self._held
