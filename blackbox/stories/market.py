"""The product's wallets, tills and auditor at work throughout a story, and what their answers must add up to."""

import asyncio
import contextlib
import itertools
from collections import Counter
from collections.abc import AsyncIterator
from dataclasses import dataclass
from typing import Any
from urllib.parse import parse_qs, urlsplit

from ..journal import OVERTIME_S, SECOND, now, read
from ..record.customer import insist
from ..record.purse import FUNDS, Purse
from .offices import START, Server
from .stage import Stage, expect, need, verdict

# A wallet signs nothing that has under 5 s left.
BRIEF_S, STALL_S, AMPLE_S = 8, 20, 900
# An error with one of these words does not claim that the bill is unpaid.
UNDECIDED = ("may still", "ask again", "timed_out", "retry later", "catching_up", "unreachable")


@dataclass
class Bill:
    payer: str
    payee: str
    amount: int
    # The id in every receipt that anyone has shown for it. A sale that has expired has none.
    id: str | None = None


class Market:
    """Customers of bank 0 pay two shops of bank 1. One has `wallet serve`, and the other the SDK's till."""

    def __init__(self, stage: Stage) -> None:
        self.stage, self.session, self.chance = stage, stage.session, stage.chance
        self.shop, self.office = Server(stage, "bob", life_s=12), Server(stage, "alice", life_s=12)
        self.stall = Purse(self.session, "stall", sdk=True, bank=1)
        self.purses = [Purse(self.session, f"shopper-{n}", sdk=n % 2 == 1, bank=0) for n in range(5)]
        self.bills: dict[str, Bill] = {}
        self.numbers, self.is_open, self.counts = itertools.count(), True, Counter[str]()
        self.attempts = Counter[str]()
        # Of each bill that was paid at the first attempt: its id, whether the SDK paid, and when it had the receipt.
        self.receipts: list[tuple[str, bool, int]] = []
        self.periods: list[set[str]] = []

    def _note(self, reference: str, id: str) -> None:
        bill = self.bills[reference]
        verdict(bill.id in (None, id), f"{reference} was paid by {bill.id}, and now by {id}")
        bill.id = id

    async def _attempt(self, purse: Purse, reference: str, *terms: object, life_s: float = 60) -> dict[str, Any]:
        file, bill = self.session.folder / f"{purse.name}.receipt", self.bills[reference]
        file.unlink(missing_ok=True)
        self.attempts[reference] += 1
        done = await purse.command("pay", *terms, "--receipt", file, "--timeout-s", 30, timeout_s=life_s)
        if not done["code"]:
            paid = self.stage.receipt(file.read_bytes()).payment
            shown = str(paid.payer), str(paid.payee), paid.amount, paid.reference.decode(), paid.id
            verdict(shown == (bill.payer, bill.payee, bill.amount, reference, done["lines"][-1]["id"]), f"{shown}")
            if not bill.id and self.attempts[reference] == 1:
                self.receipts.append((paid.id, purse.sdk, file.stat().st_mtime_ns // 1000))
            self._note(reference, paid.id)
        elif bill.id and done["code"] > 0 and (said := done["error"].rpartition("error: ")[2]):
            verdict(any(it in said for it in UNDECIDED), f"{reference} is paid, and its payer is told {done}")
        return done

    async def _insist(self, purse: Purse, reference: str, *terms: object) -> None:
        until = now() + 2 * OVERTIME_S * SECOND
        while (done := await self._attempt(purse, reference, *terms))["code"]:
            verdict(now() < until, f"{purse.name} cannot pay {reference}: {done}")
            await asyncio.sleep(0.2)

    async def _pay_a_bill(self, purse: Purse) -> None:
        """It is often killed first. Now and then it is an old bill, on a device that has only the key."""
        old = [name for name, it in self.bills.items() if it.payer == purse.account and name.startswith("bill")]
        if old and self.chance.random() < 0.2:
            reference = self.chance.choice(old)
            purse.lose_all_but_the_key()
            self.counts["old bills on new devices"] += 1
        else:
            reference = f"bill-{next(self.numbers)}"
            self.bills[reference] = Bill(purse.account, self.bob, self.chance.randint(1, 20))
        terms = "--to", self.bob, "--amount", self.bills[reference].amount, "--reference", reference
        if self.chance.random() < 0.3:
            await self._attempt(purse, reference, *terms, life_s=self.chance.uniform(0.01, 1))
        await self._insist(purse, reference, *terms)

    async def _buy(self, purse: Purse | None, payee: str, uri: str, amount: int, outcome: "asyncio.Task[Any]") -> None:
        """With no purse, the customer walks away."""
        reference = parse_qs(urlsplit(uri).query)["reference"][0]
        bill = self.bills[reference] = Bill(purse.account if purse else "", payee, amount)
        while purse and not outcome.done() and (await self._attempt(purse, reference, "--request", uri))["code"]:
            await asyncio.wait([outcome], timeout=0.5)
        verdict(bool((await asyncio.wait([outcome], timeout=2 * OVERTIME_S))[0]), f"{reference} does not end")
        state, payments = outcome.result()
        self.counts[f"sales {state}"] += 1
        if state == "paid" and purse:
            for payment in payments:
                self._note(reference, payment["id"])
            await self._insist(purse, reference, "--request", uri)
        else:
            verdict(state == "expired" and not bill.id, f"the till says {state} {payments} of {bill}")

    async def _buy_at_the_shop(self, purse: Purse | None) -> None:
        path, amount = f"sales/order-{next(self.numbers)}", self.chance.randint(1, 20)
        life_s = self.chance.choice((BRIEF_S, AMPLE_S)) if purse else 2
        uri = (await self.shop.get("PUT", path, {"amount": str(amount), "expires_in_s": life_s}))["uri"]

        async def outcome() -> tuple[str, list[dict[str, Any]]]:
            while (sale := await self.shop.get("GET", f"{path}?wait_s=5"))["state"] == "open":
                pass
            return sale["state"], sale["payments"]

        await self._buy(purse, self.bob, uri, amount, asyncio.create_task(outcome()))

    async def _buy_at_the_stall(self, purse: Purse) -> None:
        amount, expires_at = self.chance.randint(1, 20), now() + STALL_S * SECOND
        life = "--expires-in-s", STALL_S, "--expires-at", expires_at
        terms = "--amount", amount, "--reference", f"order-{next(self.numbers)}", *life
        if not (lines := (await self.stall.command("request", *terms))["lines"]):
            return await asyncio.sleep(0.5)

        async def outcome() -> tuple[str, list[dict[str, Any]]]:
            while not (ended := (await self.stall.command("request", *terms, "--wait"))["lines"]):
                await asyncio.sleep(0.5)
            return ended[-1]["state"], ended[-1]["payments"]

        buyer = purse if self.chance.random() < 0.7 else None
        await self._buy(buyer, self.stall.account, lines[0]["uri"], amount, asyncio.create_task(outcome()))

    async def _pay_from_the_office(self) -> None:
        bill = self.bills[reference := f"invoice-{next(self.numbers)}"] = Bill(self.alice, self.bob, 3)
        terms = {"to": bill.payee, "amount": str(bill.amount), "reference": reference}
        self._note(reference, (await self.office.get("POST", "payments?wait_s=5", terms))["id"])

    async def _keep(self, *errands: Any) -> None:
        while self.is_open:
            await self.chance.choice(errands)()
            await asyncio.sleep(0.2)

    async def _audit_a_period(self) -> bool:
        """From whichever archive will give it. A failure leaves the period to the next audit."""
        number, source = len(self.periods), self.chance.choice(self.stage.named("archive"))
        options = ["--since", f"cut-{number - 1}.json"] * bool(number) + ["--save-cut", f"cut-{number}.json"]
        done = await self.session.command("audit", *options, "--from", source, "--jsonl", "period.jsonl")
        if done["code"]:
            self.counts["periods put off"] += 1
            return False
        ids = [row["id"] for row in read(self.session.folder / "period.jsonl") if row["state"] == "confirmed"]
        report, earlier = done["lines"][-1], set[str]().union(*self.periods)
        verdict(len(ids) == len(set(ids) - earlier), f"period {number} counts again {set(ids) & earlier}")
        counts = report["confirmed"], report.get("confirmed_before") or 0
        verdict(counts == (len(ids), len(earlier)), f"period {number} has {len(ids), len(earlier)}, and says {counts}")
        self.periods.append(set(ids))
        return True

    async def _audit_now_and_then(self) -> None:
        await self._audit_a_period()
        await asyncio.sleep(3)

    async def let_sales_pass(self, count: int = 12) -> None:
        enough = len(self.bills) + count
        await expect(lambda: len(self.bills) >= enough, "real wallets go on paying", 2 * OVERTIME_S)

    @contextlib.asynccontextmanager
    async def trading(self) -> AsyncIterator["Market"]:
        """A client's finding ends the story at once."""
        stage, (first, *others), servers = self.stage, self.purses, (self.shop, self.office)
        self.alice, self.bob = await stage.account("alice"), await stage.account("bob")
        await asyncio.gather(*(it.open() for it in (self.stall, *self.purses)))
        try:
            async with asyncio.TaskGroup() as group:
                endless = [group.create_task(it) for it in (*(it.run() for it in servers), self.shop.read_events())]
                for server in servers:
                    token = stage.wallet(server.name)[1] / "api-token"
                    await need(lambda: token.exists() and token.read_text(), "the server has made its token")
                    server.token = token.read_text().strip()
                lanes = [self._keep(lambda: self._buy_at_the_stall(first)), self._keep(self._pay_from_the_office)]
                lanes += [self._keep(lambda: self._buy_at_the_shop(None)), self._keep(self._audit_now_and_then)]
                lanes += [
                    self._keep(lambda it=it: self._pay_a_bill(it), lambda it=it: self._buy_at_the_shop(it))
                    for it in others
                ]
                working = [group.create_task(it) for it in lanes]
                await self.let_sales_pass()
                yield self
                await self.let_sales_pass()
                self.is_open = False
                await expect(lambda: all(it.done() for it in working), "every client has its answer", 3 * OVERTIME_S)
                await self._count_the_money()
                for task in endless:
                    task.cancel()
        except BaseExceptionGroup as failures:
            raise failures.exceptions[0] from None

    async def _has(self, account: str, amount: int) -> bool:
        return bool((await insist(self.session, account))["balance"] == str(amount))

    async def _count_the_money(self) -> None:
        paid, money = {name: it for name, it in self.bills.items() if it.id}, Counter[str]()
        money.update(dict.fromkeys((self.alice, self.bob), START))
        money.update({it.account: FUNDS for it in (self.stall, *self.purses)})
        for bill in paid.values():
            money.update({bill.payer: -bill.amount, bill.payee: bill.amount})
        for account in (self.alice, *(it.account for it in self.purses)):
            said = {str(it.id) for it in paid.values() if it.payer == account}
            more = [it for it in await self.stage.paid_by(account, said) if it.id not in said]
            verdict(not more, f"nobody was told of {more}")
        for account, amount in money.items():
            await expect(lambda: self._has(account, amount), f"{account} has {amount}")
        takings = sorted(str(it.id) for it in paid.values() if it.payee == self.bob)
        await expect(lambda: len(self.shop.events) >= len(takings), "the shop's events have every payment")
        verdict(sorted(it["id"] for it in self.shop.events) == takings, "the shop's events are not its payments")

    async def close_the_books(self) -> str:
        """Once nobody pays any more, the periods have what a whole audit has."""
        ids = {it.id for it in self.bills.values() if it.id} | {it.id for it in self.stage.sales}
        differences = [set[str]()]

        async def do_they_agree() -> bool:
            whole = await self.session.command("audit", "--jsonl", "whole.jsonl", timeout_s=OVERTIME_S)
            if whole["code"] or not await self._audit_a_period():
                return False
            rows = {row["id"] for row in read(self.session.folder / "whole.jsonl") if row["state"] == "confirmed"}
            differences.append((rows ^ set[str]().union(*self.periods)) | (ids - rows))
            self.session.journal.write("periods", differences=sorted(differences[-1])[:20], whole=len(rows))
            return not differences[-1]

        await expect(do_they_agree, "the periods have what a whole audit has, and all that clients were told")
        audited = f"{len(self.periods)} periods with {sum(map(len, self.periods))} payments"
        return f"{len(self.bills)} bills and sales {dict(self.counts)}; {audited}"
