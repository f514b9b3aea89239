"""Payments from, to and within a bank that is added, suspended and resumed meanwhile, and which pays back.

Their kind is `amended`: each must confirm once the amendments allow it. All that goes to the bank goes to a new
account, which is opened either just after it was paid or only at the end.
"""

import asyncio
import itertools
import tomllib

from ..protocol.account import Account
from ..protocol.allowance import Allowance
from ..protocol.payment import Payment
from ..protocol.signatures import SecretKey
from .customer import Customer, ask_bank
from .purse import Purse
from .session import Session

# The folder that `member init` made for it, beside the network file.
NEWCOMER = "newcomer"
FUNDS = 10**9


class Newcomer:
    def __init__(self, session: Session):
        self.session, self.folder = session, session.keys.parent / NEWCOMER
        self.key = SecretKey(bytes.fromhex(tomllib.loads((self.folder / "bank.key").read_text())["signing"]))
        self.index = session.network.add_bank(self.key.public)
        session.network.banks.append(tomllib.loads((self.folder / "public.toml").read_text())["banks"][0]["http"])
        session.tokens[self.index] = (self.folder / "bank.token").read_text().strip()
        session.journal.write("newcomer", bank=self.index, key=self.key.public.hex())
        self.insider, self.outsider = Customer(session, bank=self.index), Customer(session)
        self.purse, self.strays = Purse(session, "newcomer", sdk=False, bank=self.index), []

    async def open(self) -> None:
        await self.outsider.open(FUNDS)
        self.insider.allowance = Allowance(FUNDS).signed(self.session.network, self.key, self.insider.account)

    async def run(self) -> None:
        every = self.session.every
        await asyncio.gather(every(0.7, self._pay_out), every(0.3, self._pay_in), every(1, self._forge), self._bills())

    async def close(self) -> None:
        accounts = [self.insider, *self.strays]
        await asyncio.gather(*(account.open() for account in accounts))
        await asyncio.sleep(1)
        await asyncio.gather(self.purse.close(), *(ask_bank(self.session, str(a.account), last=True) for a in accounts))

    async def _pay(self, payer: Customer, payee: Account, due: int) -> Payment:
        payment = payer.sign(payee, payer.claim(10), 10)
        self.session.announce(payment, "amended", due)
        await self.session.deliver(payment)
        return payment

    async def _pay_out(self, due: int) -> None:
        await self._pay(self.insider, self.outsider.account, due)

    async def _pay_in(self, due: int) -> None:
        chance, stray = self.session.random, Customer(self.session, bank=self.index)
        self.strays.append(stray)
        payment = await self._pay(chance.choice([self.insider, self.outsider]), stray.account, due)
        if chance.random() < 0.5:
            await asyncio.sleep(chance.uniform(0, 0.1))
            await stray.open()
        else:
            self.session.journal.write("stray", id=payment.id)

    async def _forge(self, _due: int) -> None:
        """No verifier checks an added bank's allowance, so everything rests on the validators."""
        forger = Customer(self.session, bank=self.index)
        payment = forger.sign(self.outsider.account, 0, 1, allowance=self.insider.allowance)
        self.session.journal.write("forged allowance", id=payment.id, **vars(await self.session.post(payment, 0)))

    async def _bills(self) -> None:
        """A real wallet, from when the bank has a network file that names it."""
        self.purse.network = self.folder / "network.toml"
        while not self.purse.network.exists():
            await asyncio.sleep(0.1)
        await self.purse.open()
        for number in itertools.takewhile(lambda _: self.session.running(), itertools.count()):
            await self.purse.insist(self.outsider.account, 7, f"bill-{number}", 2)
            await asyncio.sleep(0.5)
