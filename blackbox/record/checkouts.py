"""Shops that ask for payments and refund them, while their tills are killed at random and go back to a backup."""

import asyncio
import itertools
import shutil

from ..journal import SECOND, now
from ..protocol.payment import Payment, pay_back_reference
from .customer import Customer
from .http import call
from .purse import FUNDS, Purse
from .session import PATIENCE_S, Session

# A wallet signs nothing that has under 5 s left.
PRICE, OPEN_S = 100, 8
ENDED = ("paid", "expired")
# For each request, what comes for it: when, in seconds from its expiry, and how much.
ORDERS = {
    "twice": [(-3, PRICE), (-3, PRICE)],
    "wrong-then-right": [(-3, PRICE - 1), (-2, PRICE)],
    "too-much": [(-2, PRICE + 1)],
    "at-the-expiry": [(-0.1, PRICE)],
    "late": [(0.5, PRICE)],
    "by-wallet": [],
}
# A shop's story takes about this long, so none begins later before the end.
STORY_S = 12


class Shop:
    def __init__(self, session: Session, number: int):
        self.session, self.number = session, number
        self.purse, self.payer = (Purse(session, f"{role}-{number}", sdk=False) for role in ("checkout", "shopper"))
        self.customer, self.sent, self.requests = Customer(session), [], {}
        self.refund_codes: set[int] = set()

    async def run(self) -> None:
        await self.purse.create_unused()
        # It has money of its own, so only its own care keeps it from paying back too much.
        await asyncio.gather(self.purse.owner.open(FUNDS), self.customer.open(FUNDS), self.payer.open())
        await self.purse.wallet("balance")
        for order in ORDERS:
            while order not in self.requests:
                await self._ask(order)
        backup = self.session.folder / self.purse.copy()
        orders = [self._pay(order, *payment) for order, payments in ORDERS.items() for payment in payments]
        paying = asyncio.gather(*orders, self._pay_by_wallet())
        while not paying.done():
            await self._run_the_till()
        await paying
        # A third of them lose their disks in mid-work, and a third between refunds.
        if self.number % 3 == 1:
            self._put_back(backup)
        await self._finish()
        await self._refund(backup if self.number % 3 == 2 else None)
        await self._finish()
        self.session.journal.write("checkout", account=self.purse.account)

    def _put_back(self, backup) -> None:
        shutil.rmtree(self.session.folder / self.purse.name)
        backup.rename(self.session.folder / self.purse.name)
        self.session.journal.write("put back", account=self.purse.account)

    async def _ask(self, order: str) -> None:
        terms = ["--amount", PRICE, "--reference", f"{order}-{self.number}", "--expires-in-s", OPEN_S]
        for line in (await self.purse.command("request", *terms))["lines"]:
            self.requests[order] = line

    async def _pay(self, order: str, at_s: float, amount: int) -> None:
        request, customer = self.requests[order], self.customer
        await asyncio.sleep((request["expires_at"] - now()) / SECOND + at_s)
        terms = {"reference": request["reference"].encode(), "issued_at": now()}
        is_in_time = terms["issued_at"] < request["expires_at"]
        terms |= {"deadline": request["expires_at"]} if is_in_time else {}
        payment = customer.sign(self.purse.owner.account, customer.claim(amount), amount, **terms)
        self.session.announce(payment, "hurried" if is_in_time else "honest")
        if await self.session.see_out(payment):
            self.sent.append(payment)

    async def _pay_by_wallet(self) -> None:
        """One request twice, and then another after its expiry."""
        for order in ("by-wallet", "by-wallet", "too-much"):
            request = self.requests[order]
            await asyncio.sleep((request["expires_at"] - now()) / SECOND if order == "too-much" else 0)
            await self.payer.command("pay", "--request", request["uri"], reference=request["reference"])

    async def _run_the_till(self) -> None:
        await self.purse.wallet("watch", timeout_s=self.session.random.uniform(0.05, 1))
        await self._ask(self.session.random.choice(list(ORDERS)))

    async def _finish(self) -> None:
        """Until every request has ended, and whatever paid none has gone back."""
        await self._ask_all()
        for attempt in itertools.count(1):
            if all(request["state"] in ENDED for request in self.requests.values()):
                if all(await asyncio.gather(*map(self._keeps_only_its_sale, self.requests.values()))):
                    break
            await self.purse.wallet("watch", timeout_s=self.session.random.uniform(0.2, self.longest_life_s(attempt)))
            await self._ask_all()
        await self.purse.wallet("watch", timeout_s=1)
        await self._ask_all()
        # A new process knows what has gone back only while most archives answer.
        until = now() + PATIENCE_S * SECOND
        while now() < until and any(it["returned"] is None for it in self.requests.values()):
            await self._ask_all()

    def longest_life_s(self, attempt: int) -> float:
        """Once the story is overdue anyway, a till is left alone for long enough, however slow the machine."""
        return max(2, attempt / 2) if now() > self.session.until + PATIENCE_S * SECOND else 2

    async def _ask_all(self) -> None:
        for order in ORDERS:
            await self._ask(order)

    async def _keeps_only_its_sale(self, request: dict) -> bool:
        sent = [it for it in self.sent if it.reference == request["reference"].encode()]
        left = {it.id for it in sent if not await self._has_gone_back(it)}
        return len(left) <= 1 and left <= {it["id"] for it in request["payments"]}

    async def _has_gone_back(self, payment: Payment) -> bool:
        url = f"{self.session.network.archives[-1]}/v1/payments?reference={pay_back_reference(payment.id, 0).hex()}"
        return bool((await call("GET", url)).body.get("payments"))

    async def _refund(self, backup) -> None:
        """Of both payments for one request, of which at least one has gone back already. Each is killed once."""
        twice = [payment.id for payment in self.sent if payment.reference.startswith(b"twice")]
        for number, amount in enumerate((30, 50, 30, 20), 1):
            for id, timeout_s in itertools.product(twice, (self.session.random.uniform(0.005, 0.15), 20)):
                terms = ["--payment", id, "--amount", amount, "--number", number, "--timeout-s", 10]
                self.refund_codes.add((await self.purse.command("refund", *terms, timeout_s=timeout_s))["code"])
            if backup and number == 2:
                self._put_back(backup)


class Checkouts:
    def __init__(self, session: Session):
        self.session, self.numbers, self.shops = session, itertools.count(), []

    async def open(self) -> None:
        pass

    async def run(self) -> None:
        await self.session.every(2, self._next, self.session.until - STORY_S * SECOND)
        due, codes = now(), {code for shop in self.shops for code in shop.refund_codes}
        # Faults and a slow machine may have kept every shop so far from a sale, or from its bank.
        while not any({0, 1} <= shop.refund_codes for shop in self.shops):
            await self._next(now())
        if not {0, 1} <= codes:
            self.session.journal.note_if_overdue("a refund that was made, or one that was refused,", due)

    async def close(self) -> None:
        await asyncio.gather(*(shop.payer.close(exact=False) for shop in self.shops))

    async def _next(self, _due: int) -> None:
        self.shops.append(shop := Shop(self.session, next(self.numbers)))
        await shop.run()
