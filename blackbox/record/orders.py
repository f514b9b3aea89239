"""A bank's operator freezes accounts, replaces keys and withdraws, while the holders go on paying.

A thief keeps each revoked key and its last allowance, and tries them until the recording ends.
"""

import asyncio
import itertools

from ..journal import SECOND, now
from ..protocol.allowance import Allowance
from ..protocol.signatures import SecretKey
from .customer import Customer, ask_bank, insist, withdraw
from .direct import Direct
from .purse import FUNDS, Purse
from .session import Session


class Orders:
    def __init__(self, session: Session) -> None:
        self.session, self.direct, self.payee = session, Direct(session), Customer(session)
        self.revoked: list[Customer] = []
        self.purses: list[Purse] = []
        self.stories = enumerate(itertools.cycle([self._freeze, self._replace_the_key, self._withdraw]))

    async def open(self) -> None:
        await self.payee.open()

    async def run(self) -> None:
        await asyncio.gather(self.session.every(1, self._next), self.session.every(0.15, self._steal_from_anyone))

    async def close(self) -> None:
        await asyncio.gather(*(purse.close() for purse in self.purses))

    async def _next(self, _due: int) -> None:
        number, story = next(self.stories)
        await story(number)

    async def _revoke(self, path: str, body: dict[str, str] | None = None) -> Customer:
        """The old key pays without a pause until the order is acknowledged, and once more at that very moment."""
        holder = await Customer(self.session).open(FUNDS)
        order = asyncio.create_task(insist(self.session, str(holder.account), "PUT", path, body))
        while not order.done():
            self.session.announce(payment := holder.sign(self.payee.account, holder.claim(1), 1), "rival")
            await asyncio.gather(self.direct.split(payment, None), asyncio.wait([order], timeout=0.3))
        await self._steal(holder)
        self.revoked.append(holder)
        return holder

    async def _freeze(self, _number: int) -> None:
        await self._revoke("/frozen")

    async def _replace_the_key(self, number: int) -> None:
        """A real wallet with the new key must then pay, and have all that the old key left."""
        key = SecretKey()
        holder = await self._revoke("/signer?replaces=1", {"key": key.public.hex()})
        purse = Purse(self.session, f"new-key-{number}", sdk=False, owner=holder)
        purse.create(signer=key)
        self.session.journal.write("purse", account=purse.account, name=purse.name, funds=FUNDS, is_shared=True)
        await purse.insist(self.payee.account, 5, "with the new key")
        self.purses.append(purse)

    async def _withdraw(self, number: int) -> None:
        purse = await Purse(self.session, f"withdrawal-{number}", sdk=False).open(is_shared=True)
        orders = (withdraw(self.session, purse.account, "cash", FUNDS // 2) for _ in range(2))
        await asyncio.gather(purse.insist(self.payee.account, 5, "meanwhile"), *orders)
        for name, amount in (("cash", 1), ("too-much", FUNDS // 2)):
            order = "PUT", f"/withdrawals/{name}", {"amount": str(amount)}
            await ask_bank(self.session, purse.account, *order, forbidden=True)
        await purse.insist(self.payee.account, FUNDS // 2 - 5, "the rest")
        self.purses.append(purse)

    async def _steal_from_anyone(self, _due: int) -> None:
        if self.revoked:
            await self._steal(self.session.random.choice(self.revoked), asks_the_bank=True)

    async def _steal(self, thief: Customer, asks_the_bank: bool = False) -> None:
        """It backdates its payment, and uses a newer allowance if the bank gives one for its key."""
        session, account, allowance = self.session, str(thief.account), thief.allowance
        if asks_the_bank:
            answer = await ask_bank(session, account, stranger=True, is_revoked=True)
            if isinstance(answer.body, dict) and answer.status == 200 and not answer.body.get("signer"):
                allowance = Allowance.from_json(answer.body)
        payment = thief.sign(self.payee.account, thief.claim(1), 1, allowance=allowance, issued_at=now() - 600 * SECOND)
        session.announce(payment, "hopeless")
        session.journal.write("theft", id=payment.id, account=account)
        await session.submit(payment, session.random.randrange(100))
