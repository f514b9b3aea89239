"""Cheats who split the vote in every proportion, and walk away. It is for the archives to end each payment."""

import asyncio

from ..journal import SECOND, now
from ..protocol.payment import Payment
from .customer import Customer
from .direct import Direct
from .session import Session

FUNDS = 1000
# Archives send a payment to the validators that lack it after a second, which is too late for this deadline.
SHORT_LIFE = 6 * SECOND // 10


class Splits:
    def __init__(self, session: Session, direct: Direct) -> None:
        self.session, self.direct, self.payee = session, direct, Customer(session)

    async def open(self) -> None:
        await self.payee.open()

    async def run(self) -> None:
        await self.session.every(0.3, self._next)

    async def close(self) -> None:
        pass

    async def _next(self, _due: int) -> None:
        cheat, payee = await Customer(self.session).open(FUNDS), self.payee.account

        def transfer(offset: int, amount: int = 100, **terms: int) -> Payment:
            return cheat.sign(payee, offset, amount, run=None, **terms)

        def cancel(offset: int) -> Payment:
            return cheat.sign(cheat.account, offset, 100)

        issued_at = now()
        hurry = {"issued_at": issued_at, "deadline": issued_at + SHORT_LIFE}
        conflicts: list[list[Payment | None]] = [
            [transfer(0), transfer(0)],
            # Neither knew of the other, so they are rivals though their ranges are apart.
            [transfer(0), transfer(500)],
            [transfer(0), transfer(50), transfer(99)],
            [transfer(0), cancel(0)],
            [transfer(50), cancel(0), cancel(100)],
            [transfer(0, **hurry), None],
            [transfer(0, **hurry), transfer(0), None],
        ]
        payments = self.session.random.choice(conflicts)
        for payment in filter(None, payments):
            self.session.announce(payment, "rival")
        await self.direct.split(*payments)
        await asyncio.sleep(self.session.random.random())
        for payment in filter(None, payments):
            await self.session.look_up(payment, self.session.random.randrange(len(self.session.network.archives)))
