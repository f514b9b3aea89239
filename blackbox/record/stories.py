"""What customers try over HTTP, honest and not. Each payment is recorded with its kind:

`honest` must confirm, and `early` must once its time has come. `abandoned` is sent only once. `rival` shares money with
another and may confirm. `hopeless` must never confirm, because it is invalid, its money is spent or below a floor, or
it has expired or is dated an hour ahead. `hurried` has so short a deadline that it may confirm or die.
"""

import asyncio
from dataclasses import replace

from ..journal import SECOND, now
from ..protocol.payment import Payment
from .customer import Customer, ask_bank, deposit
from .session import Session

FUNDS = 10**12
PAYERS = 8
SPEND_AGAIN_WITHIN = 200


class Stories:
    def __init__(self, session: Session):
        self.session = session
        self.random = session.random
        self.payers = [Customer(session) for _ in range(PAYERS)]
        self.cheats = [Customer(session) for _ in range(PAYERS)]
        self.signers = {customer.account: customer for customer in self.payers + self.cheats}

    async def open(self) -> None:
        await asyncio.gather(*(customer.open(FUNDS) for customer in self.signers.values()))

    async def run(self, rate: float) -> None:
        every = self.session.every
        await asyncio.gather(
            every(1 / rate, self.pay),
            every(0.5, self.double_spend),
            every(0.25, self.spend_again),
            every(0.7, self.cancel),
            every(0.4, self.forge),
            every(1.0, self.spend_received_money),
            every(0.6, self.deposit_twice),
            every(0.5, self.walk_away),
            every(1.5, self.pay_by_a_wrong_clock),
            every(0.3, self.pay_in_a_hurry),
            every(3.0, self.pay_backwards),
            every(2.0, self.raise_the_floor),
        )

    def _payee(self, payer: Customer):
        return self.random.choice([other.account for other in self.payers if other is not payer])

    def _next_payment(self, payer: Customer, **changes) -> Payment:
        amount = self.random.randint(2, 1000)
        return payer.sign(self._payee(payer), payer.claim(amount), amount, **changes)

    async def _honestly(self, payment: Payment, due: int | None = None) -> None:
        self.session.announce(payment, "honest", due)
        await self.session.deliver(payment)

    async def _once(self, payment: Payment, kind: str, gateway: int | None = None) -> None:
        self.session.announce(payment, kind)
        await self.session.submit(payment, self.random.randrange(100) if gateway is None else gateway)

    async def pay(self, due: int) -> None:
        """A fifth go to two gateways at once, and a fifth of the time an older payment is sent again."""
        payment = self._next_payment(self.random.choice(self.payers))
        chance = self.random.random()
        sends = [self._honestly(payment, due)]
        if chance < 0.2:
            sends += [self.session.submit(payment, 0), self.session.submit(payment, 1)]
        elif chance < 0.4 and self.session.confirmed:
            sends.append(self.session.submit(self.random.choice(self.session.confirmed), self.random.randrange(100)))
        await asyncio.gather(*sends)

    async def walk_away(self, _due: int) -> None:
        """If only some validators get it, it is for the readers to finish."""
        await self._once(self._next_payment(self.random.choice(self.payers)), "abandoned")

    async def pay_by_a_wrong_clock(self, _due: int) -> None:
        """Payments live for an hour, and may be dated up to 30 s ahead. One dated further ahead has to wait."""
        expired = self._next_payment(self.random.choice(self.cheats), issued_at=now() - 2 * 3600 * SECOND)
        await self._once(expired, "hopeless")
        kind, ahead_s = self.random.choice([("honest", -1800), ("honest", 20), ("early", 33)])
        payment = self._next_payment(self.random.choice(self.payers), issued_at=now() + ahead_s * SECOND)
        self.session.announce(payment, kind)
        await self.session.deliver(payment)

    async def pay_in_a_hurry(self, _due: int) -> None:
        """Its deadline passes about when the validators get it."""
        issued_at, life_us = now(), self.random.randint(0, 20_000)
        cheat = self.random.choice(self.cheats)
        await self._once(self._next_payment(cheat, issued_at=issued_at, deadline=issued_at + life_us), "hurried")

    async def pay_backwards(self, _due: int) -> None:
        """Each leaves a hole below it, which the next fills."""
        payer = self.random.choice(self.payers)
        for payment in reversed([self._next_payment(payer) for _ in range(4)]):
            await self._honestly(payment)

    async def raise_the_floor(self, _due: int) -> None:
        """A floor closes the hole below it, and nothing above it."""
        payer = await Customer(self.session).open(300)
        payee = self._payee(payer)
        if raised := payer.allowance_with_floor(100):
            await self._honestly(payer.sign(payee, 200, 100, known=100, allowance=raised))
            await self._once(payer.sign(payee, 99, 1), "hopeless")
            await self._honestly(payer.sign(payee, 100, 100, known=100))

    async def _race(self, cheat: Customer, first: Payment, second: Payment) -> None:
        await asyncio.gather(self._once(first, "rival", 0), self._once(second, "rival", 1))
        await self._honestly(self._next_payment(cheat))  # a conflict locks no account
        await asyncio.gather(self.session.submit(first, 1), self.session.submit(second, 0))
        await asyncio.gather(self.session.hand_in(first, second), self.session.hand_in(second, first))

    async def double_spend(self, _due: int) -> None:
        """Two payments for the same range, for overlapping halves, or for ranges that share a single point."""
        cheat = self.random.choice(self.cheats)
        shift = self.random.choice([0, 50, 99])
        offset = cheat.claim(100 + shift)
        await self._race(cheat, *(cheat.sign(self._payee(cheat), start, 100) for start in (offset, offset + shift)))

    async def cancel(self, _due: int) -> None:
        cheat = self.random.choice(self.cheats)
        payment = self._next_payment(cheat)
        cancel = cheat.sign(cheat.account, payment.offset, payment.amount)
        if self.random.random() < 0.5:
            await self._race(cheat, payment, cancel)
        else:
            await self._honestly(cancel)
            await self._once(payment, "hopeless")
            await self.session.hand_in(cancel, payment)

    async def spend_again(self, _due: int) -> None:
        """Spends a confirmed payment's last point again, which a validator that has forgotten it would stamp."""
        spent = [payment for payment in self.session.confirmed if payment.payer in self.signers]
        if spent:
            await self.spend_once_more(self.random.choice(self.random.choice([spent, spent[-SPEND_AGAIN_WITHIN:]])))

    async def spend_once_more(self, old: Payment) -> None:
        payer = self.signers[old.payer]
        rival = payer.sign(self._payee(payer), old.end - 1, 1)
        await self._once(rival, "hopeless")
        await self.session.hand_in(old, rival)

    async def forge(self, due: int) -> None:
        """A bad payment in an honest payer's name, raced with the real one for the same range."""
        payer = self.random.choice(self.payers)
        real = self._next_payment(payer)
        payee, offset, amount = real.payee, real.offset, real.amount
        *prefix, last = self.session.network.id
        elsewhere = replace(self.session.network, id=bytes([*prefix, last ^ 1]))
        bad = self.random.choice(
            [
                lambda: replace(real, signature=self._next_signature(payer)),  # the same id as the real one
                lambda: replace(real, payee=self.cheats[0].account),
                lambda: payer.sign(payee, offset, amount, allowance=payer.allowance._replace(limit=payer.limit + 1)),
                lambda: payer.sign(payee, offset, amount, allowance=self.cheats[0].allowance),
                lambda: payer.sign(payee, offset, payer.limit - offset + 1),
                lambda: payer.sign(payee, offset + 1, 2**64 - 1),
                lambda: payer.sign(payee, offset, 0),
                lambda: payer.sign(payee, offset, amount, known=offset + 1),
                lambda: payer.sign(payee, offset, amount, deadline=now() + 3700 * SECOND),
                lambda: payer.sign(payee, offset, amount, network=elsewhere),
                lambda: payer.sign(payee, payer.claim(1), 1, issued_at=now() + 3600 * SECOND),
            ]
        )()
        await asyncio.gather(self._once(bad, "hopeless"), self._honestly(real, due))

    def _next_signature(self, payer: Customer) -> bytes:
        return payer.sign(payer.account, 0, 1).signature

    async def spend_received_money(self, _due: int) -> None:
        """A new account is paid, sometimes before it is opened. It spends all of that, and tries for one more."""
        payer, middle = self.random.choice(self.payers), Customer(self.session)
        if self.random.random() < 0.5:
            await middle.open()
        payment = payer.sign(middle.account, payer.claim(500), 500)
        await self._honestly(payment)
        paid = now()
        await middle.open()
        while middle.limit < 500:
            await asyncio.sleep(0.1)
            await middle.refresh()
        self.session.journal.write("spendable", id=payment.id, bank=middle.account.bank, paid=paid)
        await self._honestly(middle.sign(payer.account, 0, 500))
        await self._once(middle.sign(payer.account, 500, 1), "hopeless")

    async def deposit_twice(self, due: int) -> None:
        account, name = str(self.random.choice(self.payers).account), f"wire-{due}"
        amount = self.random.randint(1, 1000)
        await asyncio.gather(*(deposit(self.session, account, name, amount) for _ in range(2)))
        changed = {"amount": str(amount + 1)}
        await ask_bank(self.session, account, "PUT", f"/deposits/{name}", changed, forbidden=True)
        await ask_bank(self.session, account, "PUT", f"/deposits/{name}-x", changed, forbidden=True, stranger=True)
