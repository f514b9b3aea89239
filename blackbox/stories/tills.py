"""The product's wallet and till, and the SDK's, beside archives that are slow, behind or away, and from backups."""

import asyncio
import contextlib
import json
import shutil
import signal
from collections.abc import AsyncIterator
from typing import Any

from ..journal import SECOND, now
from ..processes import Pid
from ..protocol.account import Account
from ..protocol.payment import Payment
from ..protocol.signatures import digest, holds
from ..protocol.wire import integer, optional, sized
from ..record.customer import Customer
from ..record.direct import Direct
from ..rig import Node, amending
from ..rig.disks import SmallDisk
from ..rig.lines import BACK, OUT, Line
from .archives import lose_history
from .clocks import restart_with_a_clock
from .keys import keys_of
from .registry import story
from .stage import Stage, comes_true, expect, need, verdict

BOTH: dict[str, Any] = {"variants": ("cli", "sdk"), "is_in_ci": False}
PRICE = 100


class Shop:
    """Bob's, at bank 1. Its customers are at bank 0."""

    def __init__(self, stage: Stage, variant: str) -> None:
        self.stage, self.folder = stage, stage.wallet("bob")[1]
        self.how: dict[str, Any] = {"sdk": variant == "sdk"}
        self.orders: dict[str, tuple[Any, ...]] = {}

    async def run(self, *arguments: Any) -> dict[str, Any]:
        return await self.stage.command(*arguments, "--wallet", self.folder, **self.how)

    async def attempt(self, *arguments: Any, **how: Any) -> dict[str, Any]:
        return await self.stage.session.command(*arguments, "--wallet", self.folder, **self.how | how)

    async def open(self, label: str, life_s: int) -> dict[str, Any]:
        life = "--expires-in-s", life_s, "--expires-at", now() + life_s * SECOND
        self.orders[label] = "request", "--amount", PRICE, "--reference", label, *life
        return await self.run(*self.orders[label])

    async def ends_as(self, label: str, state: str) -> list[str]:
        """Returns the request's payments that have not gone back."""
        done = await self.attempt(*self.orders[label], "--wait", timeout_s=120)
        verdict([line["state"] for line in done["lines"][-1:]] == [state], f"{label} is not {state}: {done}")
        return [it["id"] for it in done["lines"][-1]["payments"] if it.get("returned") != PRICE]

    async def sign(
        self, request: dict[str, Any], amount: int = PRICE, is_late: bool = False
    ) -> tuple[Customer, Payment]:
        customer, deadline = await Customer(self.stage.session, bank=0).open(amount), request["expires_at"]
        terms = {"reference": request["reference"].encode()} | ({} if is_late else {"deadline": deadline})
        await need(lambda: is_late or now() < deadline - SECOND, "the request is still open", 0)
        return customer, customer.sign(Account.parse(request["payee"]), 0, amount, **terms)

    async def pay(self, request: dict[str, Any], amount: int = PRICE, is_late: bool = False) -> tuple[Customer, str]:
        customer, payment = await self.sign(request, amount, is_late)
        await self.stage.session.deliver(payment)
        await need(lambda: self.stage.has_balance(customer, 0), "its bank has counted it")
        return customer, payment.id

    @contextlib.asynccontextmanager
    async def till(self) -> AsyncIterator[None]:
        argv = "wallet", "serve" if self.how["sdk"] else "watch", "--wallet", self.folder
        with (self.stage.rig.folder / "logs" / "till.log").open("a") as log:
            process = await self.stage.session.start(*argv, **self.how, stdout=log, stderr=log)
        try:
            yield
        finally:
            with contextlib.suppress(ProcessLookupError):
                process.kill()
            await process.wait()

    async def pays_back(self, customers: list[Customer], amount: int = PRICE) -> None:
        async with self.till():
            for customer in customers:
                await expect(lambda: self.stage.has_balance(customer, amount), "the till pays a customer back")

    def back_up(self) -> None:
        shutil.copytree(self.folder, f"{self.folder}.old", ignore=shutil.ignore_patterns("*.lock"))

    def put_back(self) -> None:
        shutil.rmtree(self.folder)
        self.folder.with_suffix(".old").rename(self.folder)


@story("D33 B19", **BOTH)
async def a_lost_request_is_opened_again(stage: Stage, variant: str) -> str:
    """Two customers have paid one, and one was late for another. The till of a backup has taken all three by then."""
    (shop := Shop(stage, variant)).back_up()
    tea, cake = await shop.open("tea", 60), await shop.open("cake", 1)
    payers = {id: customer for customer, id in [await shop.pay(tea), await shop.pay(tea)]}
    latecomer, _ = await shop.pay(cake, is_late=True)
    shop.put_back()
    async with shop.till():
        await asyncio.sleep(3)
    await shop.ends_as("tea", "paid")

    async def has_returned_one() -> bool:
        return any([await stage.has_balance(it, PRICE) for it in payers.values()])

    async with shop.till():
        await expect(has_returned_one, "one of the two goes back")
    kept = [id for id, payer in payers.items() if not await stage.has_balance(payer, PRICE)]

    async def lists_the_one_that_stays() -> bool:
        return await shop.ends_as("tea", "paid") == kept

    await expect(lists_the_one_that_stays, "the till shows that the other has gone back")
    buyer = payers.pop(kept[0])
    await shop.ends_as("cake", "expired")
    await shop.pays_back([*payers.values(), latecomer])
    return verdict(await stage.has_balance(buyer, 0), "the sale stays, and the other two go back")


@story("D33", **BOTH)
async def every_archive_is_slow(stage: Stage, variant: str) -> str:
    """Each answer takes 2.2 s, and twenty payments came late while the till was off."""
    shop, lines = Shop(stage, variant), [Line(it.http.removeprefix("http://")) for it in stage.named("archive")]
    request = await shop.open("tea", 1)
    late = await asyncio.gather(*(shop.pay(request, is_late=True) for _ in range(20)))
    for line in lines:
        line.harm = {OUT: "delays"}
    shop.how["network"] = stage.session.network_with(
        "slow", archives=[{"http": f"http://{it.address}"} for it in lines]
    )
    await shop.ends_as("tea", "expired")
    await shop.pays_back([customer for customer, _ in late])
    return "the request expires, and all twenty go back"


@story("D33 D34 D36", **BOTH)
async def an_archive_is_away(stage: Stage, variant: str) -> str:
    """The others have been restarted since. Pay-backs, refunds and restores must go on."""
    shop, archives = Shop(stage, variant), stage.named("archive")
    stage.rig.kill(archives)
    stage.rig.start(archives[1:])
    await stage.ready(*archives[1:])
    request = await shop.open("tea", 60)
    (muddler, _), (buyer, id) = await shop.pay(request, 99), await shop.pay(request)
    await shop.pays_back([muddler], 99)
    await shop.run("refund", "--payment", id, "--amount", 30, "--number", 1)
    await expect(lambda: stage.has_balance(buyer, 30), "the refund arrives")
    await shop.run("wallet", "restore")
    return "all three go on"


@story("D33", **BOTH)
async def the_archives_lack_a_vote_at_the_expiry(stage: Stage, variant: str) -> str:
    """They hold a quorum of logs past it, with only four of the five votes in a timely receipt."""
    rig, shop, validators = stage.rig, Shop(stage, variant), stage.named("validator")
    request = await shop.open("tea", 10)
    customer, payment = await shop.sign(request)
    rig.signal(stage.named("archive"), signal.SIGSTOP)
    rig.kill(validators[5:])
    casts = await Direct(stage.session).offer((index, payment) for index in range(5))
    await need(lambda: sum(cast.is_yes for cast in casts) == 5, "it has five votes", 0)
    rig.start(validators[5:])
    await asyncio.sleep((request["expires_at"] - now()) / SECOND + 2)
    # Killed, they lose what the first validator has already sent them.
    rig.kill(validators[:1] + stage.named("archive"))
    rig.start(stage.named("archive"))
    await shop.ends_as("tea", "paid")
    async with shop.till():
        await asyncio.sleep(8)
    return verdict(await stage.has_balance(customer, 0), "the request is paid, and the money stays")


async def _pays_once(shop: Shop, payee: Customer, bills: list[tuple[Any, ...]], total: int) -> str:
    for bill in bills:
        await shop.attempt(*bill, "--timeout-s", 5)
    await shop.attempt("wallet", "resume", "--timeout-s", 5)
    await asyncio.sleep(3)
    await expect(lambda: shop.stage.has_balance(payee, total), f"the payee has just {total}")
    return "nothing is paid twice"


@story("D3 D34 D37 B19", **BOTH)
async def a_backup_meets_archives_that_lag(stage: Stage, variant: str) -> str:
    """They are up, and cut off from the validators since before a bill and a refund."""
    rig, shop, archives = stage.rig, Shop(stage, variant), stage.named("archive")
    lines = {address: Line(address) for address in (node.settings()["listen"] for node in stage.named("validator"))}
    rig.kill(archives)
    for archive in archives:
        rig.start([archive], rig.edited_config(archive, {}, {f'"{a}"': f'"{it.address}"' for a, it in lines.items()}))
    await stage.ready()
    buyer, id = await shop.pay(await shop.open("tea", 60))
    await shop.run("pay", "--to", buyer.account, "--amount", 1, "--reference", "first")
    await asyncio.sleep(1)
    shop.back_up()
    for line in lines.values():
        line.harm = dict.fromkeys([OUT, BACK], "stalls")
    bills: list[tuple[Any, ...]] = [("pay", "--to", buyer.account, "--amount", 500, "--reference", "rent")]
    bills.append(("refund", "--payment", id, "--amount", 30, "--number", 1))
    for bill in bills:
        await shop.run(*bill)
    shop.put_back()
    for command in (("wallet", "restore"), *bills):
        await shop.attempt(*command, "--timeout-s", 3)
    for line in lines.values():
        line.harm = {}
    return await _pays_once(shop, buyer, bills, 531)


@story("D3 D37 B19", **BOTH)
async def a_backup_meets_skipped_history(stage: Stage, variant: str) -> str:
    """Every archive lacks the rent, says so with a `horizon`, and has a later bill."""
    shop, landlord = Shop(stage, variant), await Customer(stage.session, bank=0).open()
    rent = "pay", "--to", landlord.account, "--amount", 500, "--reference", "rent"
    stage.prune_soon(1)
    shop.back_up()
    await shop.run(*rent)
    await lose_history(stage)
    await shop.run("pay", "--to", landlord.account, "--amount", 7, "--reference", "later")
    shop.put_back()
    await shop.attempt("wallet", "restore", "--timeout-s", 5)
    return await _pays_once(shop, landlord, [rent, rent], 507)


@story("D3 D37 D43", **BOTH)
async def a_backup_has_a_bill_that_was_cancelled(stage: Stage, variant: str) -> str:
    """It was signed with the wrong amount, cancelled, and paid with the right one."""
    shop, payee = Shop(stage, variant), await Customer(stage.session, bank=0).open()
    bill = "pay", "--to", payee.account, "--reference", "invoice", "--amount"
    await shop.run("pay", "--to", payee.account, "--reference", "first", "--amount", 1)
    await shop.attempt(*bill, 90, "--timeout-s", 2, network=stage.session.offline)
    wrong = [line["id"] for line in (await shop.attempt("wallet", "list"))["lines"] if line["amount"] == 90]
    await need(lambda: wrong, "the wrong amount is signed", 0)
    shop.back_up()
    await shop.run("wallet", "cancel", *wrong)
    paid = await shop.run(*bill, 9)
    shop.put_back()
    return verdict((await shop.run(*bill, 9))["id"] == paid["id"], "the backup finds the right payment")


@story("D33", is_in_ci=False)
async def a_timely_receipt_is_handed_over_late(stage: Stage) -> str:
    """After the expiry, and while the shop's bank is down."""
    shop = Shop(stage, "cli")
    request = await shop.open("tea", 8)
    await stage.command("pay", *stage.wallet("alice"), "--request", request["uri"], "--receipt", "tea.receipt")
    stage.rig.kill(stage.named("bank", 1))
    await asyncio.sleep((request["expires_at"] - now()) / SECOND + 1)
    accepted = await shop.run("wallet", "accept", "tea.receipt")
    await shop.ends_as("tea", "paid")
    return verdict(accepted["pays_request"], "`accept` says that it pays the request")


@story("D34 D36", **BOTH)
async def a_refund_is_paid_from_the_key_alone(stage: Stage, variant: str) -> str:
    """It takes all that the shop owns, and is asked for once."""
    shop, sink = Shop(stage, variant), await Customer(stage.session, bank=0).open()
    everything = (await shop.run("wallet", "balance"))["spendable"]
    await shop.run("pay", "--to", sink.account, "--amount", everything, "--reference", "stock")
    buyer, id = await shop.pay(await shop.open("tea", 60))
    await shop.ends_as("tea", "paid")
    shop.folder.rename(old := shop.folder.with_suffix(".old"))
    shop.folder.mkdir()
    shutil.copy(old / "key.toml", shop.folder)
    await shop.run("refund", "--payment", id, "--amount", PRICE, "--number", 1)
    await expect(lambda: stage.has_balance(buyer, PRICE), "the refund arrives")
    return "it is paid at the first attempt"


def ratify_suspension(stage: Stage, name: str) -> None:
    """Turns the consents to bank 0's suspension into signatures, so that it can be published to fewer than a quorum."""
    draft = json.loads((file := stage.rig.folder / name).read_text())
    bank = draft["amendment"]
    encoded = stage.session.network.id + b"\0\1\1" + bytes.fromhex(bank["key"]) + sized(bank["name"].encode())
    encoded += optional(bank["http"] and sized(bank["http"].encode()))
    for keys, consent in zip(keys_of(stage, 0), draft.pop("consents"), strict=True):
        hashed = digest(b"tl/consent", encoded + integer(consent["until"]))
        is_good = holds(keys.signing.public, b"tl/consent", hashed, bytes.fromhex(consent["by"]["signature"]))
        verdict(is_good, "a consent is signed as the protocol says")
        signature = keys.signing.sign(b"tl/amendment", digest(b"tl/amendment", encoded))
        draft["signatures"].append({"validator": keys.validator, "signature": signature.hex()})
    file.write_text(json.dumps(draft))


@story("D33", **BOTH)
async def a_request_ends_though_its_payers_bank_is_suspended(stage: Stage, variant: str) -> str:
    """Its payment has four votes by then. The other two validators are back only after the expiry."""
    rig, shop, absent = stage.rig, Shop(stage, variant), stage.named("validator")[4:]
    amending.command(rig, "amendment", "propose", "--network", rig.network, "--suspend", 0, "--out", "draft.json")
    amending.sign(rig, "draft.json")
    ratify_suspension(stage, "draft.json")
    _, timely = await shop.sign(request := await shop.open("tea", 12))
    rig.kill(absent)
    casts = await Direct(stage.session).offer((index, timely) for index in range(4))
    await need(lambda: sum(cast.is_yes for cast in casts) == 4, "it has four votes", 0)
    amending.command(rig, "amendment", "publish", "--network", rig.network, "draft.json", must_succeed=False)
    await asyncio.sleep((request["expires_at"] - now()) / SECOND + 2)
    rig.start(absent)
    done = await shop.attempt(*shop.orders["tea"], "--wait", timeout_s=120)
    states = [line["state"] for line in done["lines"][-1:]]

    async def fate() -> str | None:
        page = await stage.get(stage.named("archive")[0], f"payments/{timely.id}")
        return {"confirmed": "paid", "dead": "expired"}.get(page.body.get("state"))

    await expect(fate, "a later round confirms the payment or kills it")
    return verdict(states == [await fate()], f"it ends as {states}, as its payment did")


@story("D33 D34", **BOTH)
async def a_late_payment_is_refunded_by_hand(stage: Stage, variant: str) -> str:
    """A timely one has four votes, and then its bank is suspended. The late one must go back once."""
    rig, shop, archives = stage.rig, Shop(stage, variant), stage.named("archive")
    latecomer = await Customer(stage.session, bank=1).open(PRICE)
    amending.command(rig, "amendment", "propose", "--network", rig.network, "--suspend", 0, "--out", "draft.json")
    amending.sign(rig, "draft.json")
    _, timely = await shop.sign(request := await shop.open("tea", 8))
    # Archives would send it on to the other validators.
    rig.kill(archives)
    casts = await Direct(stage.session).offer((index, timely) for index in range(4))
    await need(lambda: sum(cast.is_yes for cast in casts) == 4, "it has four votes", 0)
    amending.command(rig, "amendment", "publish", "--network", rig.network, "draft.json", must_succeed=False)
    rig.start(archives)
    await asyncio.sleep((request["expires_at"] - now()) / SECOND + 2)
    await stage.session.deliver(late := latecomer.sign(timely.payee, 0, PRICE, reference=timely.reference))
    await need(lambda: stage.has_balance(latecomer, 0), "its bank has counted it")
    await shop.run("refund", "--payment", late.id, "--amount", PRICE, "--number", 1)
    await expect(lambda: stage.has_balance(latecomer, PRICE), "the refund arrives")
    async with shop.till():
        await asyncio.sleep(5)
    return verdict(await stage.has_balance(latecomer, PRICE), "it goes back once")


@story("D33 D44", **BOTH)
async def the_only_archive_has_missed_a_suspension(stage: Stage, variant: str) -> str:
    """The till owes a pay-back that the suspension bars. The shop must still pay within its bank."""
    rig, shop, (first, *others) = stage.rig, Shop(stage, variant), stage.named("archive")
    clerk = await Customer(stage.session, bank=1).open()
    wages = "pay", "--to", clerk.account, "--amount", 1, "--reference"
    rig.kill([first])
    amending.propose(rig, "--suspend", 1)
    rig.kill(others)
    rig.start([first])
    await stage.ready(first)
    await shop.run(*wages, "may")
    muddler, _ = await shop.pay(await shop.open("tea", 60), 99)
    async with shop.till():
        await asyncio.sleep(5)
    await shop.run(*wages, "june", "--timeout-s", 5)
    rig.start(others)
    await stage.ready(*others)
    amending.propose(rig, "--resume", 1)
    await shop.pays_back([muddler], 99)
    return "the shop pays within its bank, and pays back after the resumption"


@story("D14 D33", **BOTH)
async def a_request_ends_though_clocks_differ(stage: Stage, variant: str) -> str:
    """Half of the validators are 2 s fast, and half 2 s slow. Two customers pay at the expiry, with the till off."""
    shop, validators = Shop(stage, variant), stage.named("validator")
    for half, shift_s in ((validators[:3], 2), (validators[3:], -2)):
        await restart_with_a_clock(stage, half, shift_s)
    await stage.ready()
    request = await shop.open("tea", 8)
    (racer, racing), (latecomer, late) = await shop.sign(request), await shop.sign(request, is_late=True)
    await asyncio.sleep((request["expires_at"] - now()) / SECOND)
    has_paid, _ = await asyncio.gather(stage.session.see_out(racing), stage.session.deliver(late))
    await need(lambda: stage.has_balance(latecomer, 0), "its bank has counted the late one")
    await shop.ends_as("tea", state := "paid" if has_paid else "expired")
    await shop.pays_back([latecomer])
    await expect(lambda: stage.has_balance(racer, 0 if has_paid else PRICE), "only a sale's money stays")
    return f"the request is {state}, and the late payment goes back"


@story("D17 D33", is_in_ci=False)
async def a_tills_disk_fills_before_a_sale(stage: Stage) -> str:
    """The till is killed before the expiry, and started after it while the archives are down."""
    rig, shop, archives = stage.rig, Shop(stage, "cli"), stage.named("archive")
    argv = [rig.tallyline, "wallet", "watch", "--network", rig.network, "--wallet", shop.folder, "--json"]
    _, first = await shop.pay(await shop.open("cake", 60))
    request = await shop.open("tea", 12)
    disk = SmallDisk(rig, till := Node("till", 0, Pid(0), list(map(str, argv)), str(shop.folder / "till"), ""))
    running = rig.spawn("till", till.argv)
    await need(lambda: first in (rig.folder / "logs" / "till.log").read_text(), "the till runs")
    disk.fill()
    buyer, _ = await shop.pay(request)
    await comes_true(running.poll, 2)
    running.kill()
    running.wait()
    await stage.stop(*archives)
    disk.make_room()
    disk.leave()
    await asyncio.sleep((request["expires_at"] - now()) / SECOND + 0.2)
    async with shop.till():
        await asyncio.sleep(3)
        rig.start(archives)
        await stage.ready(*archives)
        await shop.ends_as("tea", "paid")
        await asyncio.sleep(5)
    return verdict(await stage.has_balance(buyer, 0), "the request is paid, and the money stays")
