"""Clients that have only the founding network file, while every validator and bank changes its key."""

import asyncio
import base64
import itertools

from ..protocol.payment import Payment
from .customer import Customer
from .purse import Purse
from .session import Session
from .stories import Stories

SAMPLE = 30


class Founders:
    def __init__(self, session: Session, stories: Stories) -> None:
        self.session, self.stories, self.shop = session, stories, Customer(session)
        self.regulars = [Purse(session, "regular", sdk, bank=int(sdk)) for sdk in (False, True)]
        # These pay before the first change, and not again until after the last.
        self.sleepers = [Purse(session, "sleeper", sdk, bank=int(not sdk)) for sdk in (False, True)]

    async def open(self) -> None:
        await asyncio.gather(self.shop.open(), *(purse.open() for purse in self.regulars + self.sleepers))
        await asyncio.gather(*(self._pay(purse, "before") for purse in self.sleepers))

    async def run(self) -> None:
        await asyncio.gather(*map(self._keep_paying, self.regulars))

    async def close(self) -> None:
        for purse, bill in itertools.product(self.sleepers, ("after", "before")):
            await self._pay(purse, bill, timed=True)
        spent = [payment for payment in self.session.confirmed if payment.payer in self.stories.signers]
        for payment in spent[:: len(spent) // SAMPLE + 1] + spent[-1:]:
            await self._verify(payment)
            await self.stories.spend_once_more(payment)
        await asyncio.gather(*(purse.close() for purse in self.regulars + self.sleepers))

    async def _pay(self, purse: Purse, bill: str, timed: bool = False) -> None:
        await purse.insist(self.shop.account, 7, bill, timed=timed, step="founding file")

    async def _keep_paying(self, purse: Purse) -> None:
        for number in itertools.takewhile(lambda _: self.session.running(), itertools.count()):
            await self._pay(purse, f"bill-{number}", timed=True)
            await asyncio.sleep(0.5)

    async def _verify(self, payment: Payment) -> None:
        receipt, file = self.session.receipts[payment], self.session.folder / "founders.receipt"
        file.write_bytes(base64.b64decode(receipt))
        await self.session.command("verify", file, "--kind", "receipt,cancel", step="founding file", receipt=receipt)
