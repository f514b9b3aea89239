"""The limit on what a bank's customers pay to other banks in an hour."""

import asyncio
import itertools
import re
import time
import tomllib

from ..protocol.payment import Payment
from ..protocol.signatures import SecretKey
from ..record.customer import Customer, change, insist
from ..record.http import gauge, text
from ..record.purse import Purse
from ..rig import Node, amending
from .registry import story
from .stage import FUNDS, Stage, expect, verdict

LIMIT = 10_000
LIMITED = "--outflow-an-hour", str(LIMIT)
# The alert fires when this is above 0.
HIGH_BANKS = "tallyline_validator_banks_with_high_outflow"


async def amend(stage: Stage, *options: object) -> None:
    await asyncio.to_thread(amending.propose, stage.rig, *options)


async def is_confirmed(stage: Stage, payment: Payment) -> bool:
    """Sends it until it has a receipt, or a gateway says that its bank is at its limit. It must not die."""
    turns, answers = itertools.count(), []

    async def is_answered() -> bool:
        answers.append(answer := await stage.session.submit(payment, next(turns)))
        verdict(answer.body.get("code") != "dead", f"{payment.id} has died of its bank's limit")
        return answer.status == 200 or answer.body.get("reason") == "over_limit"

    await expect(is_answered, "a payment is confirmed, or is refused for its bank's limit")
    return bool(answers[-1].status == 200)


async def used_percent(validator: Node, bank: int) -> float:
    name, seen = re.escape(f'tallyline_validator_outflow_used_percent{{bank="{bank}"}}'), []

    async def is_shown() -> bool:
        seen.append(await gauge(validator.http, name))
        return seen[-1] is not None

    await expect(is_shown, f"{validator} shows what bank {bank} has used")
    return float(seen[-1] or 0)


async def add_a_bad_bank(stage: Stage) -> int:
    """It runs no service, and signs whatever allowance the story wants."""
    rig, session = stage.rig, stage.session
    draft = await asyncio.to_thread(amending.draft_a_bank, rig, "bad")
    await asyncio.to_thread(amending.complete, rig, draft)
    key = SecretKey(bytes.fromhex(tomllib.loads((rig.folder / "bad" / "bank.key").read_text())["signing"]))
    session.bank_keys[bank := session.network.add_bank(key.public)] = key
    if "outflow" not in tomllib.loads(rig.network.read_text()):
        await amend(stage, "--limit", bank, *LIMITED)
    await amend(stage, "--resume", bank)
    return bank


@story("D67", options=LIMITED)
async def a_bad_banks_debt_has_a_bound(stage: Stage) -> str:
    """A bank that has joined later makes money without end. Every validator restarts, and then its limit is raised."""
    bank, validators = await add_a_bad_bank(stage), stage.named("validator")
    shop = await Customer(stage.session, bank=1).open()

    async def payment(amount: int, payee: Customer = shop) -> Payment:
        return (await Customer(stage.session, bank=bank).open(10**12)).sign(payee.account, 0, amount)

    def refilled() -> float:
        return (time.monotonic() - began) / 3600

    for validator in validators:
        await used_percent(validator, bank)
    verdict(not await is_confirmed(stage, await payment(10**12)), "a trillion is paid")
    began, paid, quorum = time.monotonic(), 0, stage.session.network.quorum
    bound = (quorum.n - quorum.beta) / (quorum.n - quorum.alpha + 1) * LIMIT
    while await is_confirmed(stage, refused := await payment(LIMIT // 5)):
        paid += refused.amount
        verdict(paid <= bound * (1 + refilled()), f"{paid} is paid under a limit of {LIMIT}")
    verdict(paid >= LIMIT, f"only {paid} is paid under a limit of {LIMIT}")
    within = await payment(10**9, await Customer(stage.session, bank=bank).open())
    verdict(await is_confirmed(stage, within), "its customers cannot pay each other")

    async def would_alert() -> bool:
        return any([await used_percent(it, bank) >= 50 and await gauge(it.http, HIGH_BANKS) == 1 for it in validators])

    await expect(would_alert, "a validator's metric would raise the alert")
    for validator in validators:
        before = await used_percent(validator, bank)
        stage.rig.kill([validator])
        stage.rig.start([validator])
        await stage.ready(validator)
        after = await used_percent(validator, bank)
        verdict(after >= before - 1 - 100 * refilled(), f"a restart takes {validator} from {before}% to {after}%")
    verdict(not await is_confirmed(stage, whole := await payment(LIMIT)), "the restarts have filled the buckets")

    await amend(stage, "--limit", bank, "--outflow-an-hour", 10 * LIMIT)
    await asyncio.gather(stage.session.deliver(refused), stage.session.deliver(whole))
    total = paid + refused.amount + whole.amount
    await expect(lambda: stage.has_balance(shop, total), f"the shop has {total}, and no trillion")
    return f"a bad bank paid {paid} under a limit of {LIMIT}, and what was refused went through under a higher one"


@story("D67", options=LIMITED)
async def one_customer_cannot_stop_its_bank(stage: Stage) -> str:
    """Under daily limits, one has its points released again and again, and another sends money out and back."""
    session, daily = stage.session, LIMIT // 10
    splitter, tripper, neighbour = [await Customer(session, bank=0).open(FUNDS) for _ in range(3)]
    abroad = await Customer(session, bank=1).open(FUNDS)
    for customer in (splitter, tripper):
        await change(session, str(customer.account), "PUT", "/daily-limit", {"amount": str(daily)})
    began = time.monotonic()
    for _ in range(12):
        await splitter.refresh()
        if amount := splitter.limit - splitter.offset:
            # A transfer on the same points could have had a yes from any validator that this reaches second.
            await session.deliver(splitter.sign(splitter.account, splitter.claim(amount), amount))

        async def is_released() -> bool:
            return int((await insist(session, str(splitter.account)))["released"]) == splitter.offset

        await expect(is_released, "the bank releases what was cancelled")
        await tripper.refresh()
        if amount := tripper.limit - tripper.offset:
            await stage.pay(tripper, abroad, amount)
            await stage.pay(abroad, tripper, amount)
            await expect(lambda: stage.has_balance(tripper, FUNDS), "the money is back")
    most = 2 * daily * (1 + (time.monotonic() - began) / 3600)
    verdict(2 * daily <= splitter.offset <= most, f"a daily limit of {daily} gave {splitter.offset} points to split")
    # A day may have ended meanwhile.
    verdict(daily <= tripper.offset <= most, f"a daily limit of {daily} let {tripper.offset} go out and back")
    rest = neighbour.sign(abroad.account, 0, LIMIT // 2)
    verdict(await is_confirmed(stage, rest), "their neighbour cannot pay")
    return f"splits got {splitter.offset} points and round trips {tripper.offset}, of {LIMIT}"


@story("E5", options=(*LIMITED, "--private"))
async def a_stranger_sees_no_banks_outflow(stage: Stage) -> str:
    """On a closed network the alert fires all the same, and a validator's own log names the bank."""
    validators = stage.named("validator")
    payer, shop = await Customer(stage.session, bank=1).open(FUNDS), await Customer(stage.session, bank=0).open()

    async def showing(high_banks: int) -> list[Node]:
        found = []
        for validator in validators:
            lines = (await text(f"{validator.http}/metrics")).splitlines()
            shown = [it for it in lines if it.startswith("tallyline_") and ("outflow" in it or "bank=" in it)]
            verdict(all(it.startswith(f"{HIGH_BANKS} ") for it in shown), f"{validator} shows a stranger {shown}")
            found += [validator] * (shown == [f"{HIGH_BANKS} {high_banks}"])
        return found

    async def is_quiet() -> bool:
        return await showing(0) == validators

    async def would_alert() -> bool:
        logs = [(stage.rig.folder / "logs" / f"{it}.log").read_text() for it in await showing(1)]
        return any(re.search(r"limit on outflow.*bank\W+1\b", log) for log in logs)

    await stage.pay(payer, shop, 4 * LIMIT // 10)
    await expect(is_quiet, "no validator would raise the alert below half of the limit")
    await stage.pay(payer, shop, 4 * LIMIT // 10)
    await expect(would_alert, "a validator would raise the alert, and its log names the bank")
    return "a stranger saw only that one bank was past half of its limit"


async def is_told_why(stage: Stage, sdk: bool) -> str:
    """It is never told that the bill is unpaid, and the same bill is paid once when the limit is lifted."""
    purse = await Purse(stage.session, "refused", sdk, bank=0).open()
    shop, said = await Customer(stage.session, bank=1).open(), []
    bill: tuple[object, ...] = "--to", shop.account, "--amount", LIMIT + 1, "--reference", "car"

    async def is_told() -> bool:
        said.append(done := await purse.command("pay", *bill, "--abort-s" if purse.sdk else "--timeout-s", 3))
        verdict(done["code"] == 1, f"a payment over the limit ends with {done}")
        return "may pay to other banks in an hour" in done["error"]

    await expect(is_told, "the payer is told of its bank's limit")
    verdict("may still go through" in said[-1]["error"], f"the payer is told: {said[-1]['error']}")
    if not sdk:
        (file := stage.session.folder / "wages.csv").write_text(
            f"address,amount_minor,reference\n{shop.account},{LIMIT + 1},car\n"
        )
        bill = "--batch", file, "--report", file.with_name("paid.csv")
        await expect(is_told, "a batch's payer is told of its bank's limit")
    await amend(stage, "--limit", 0, "--outflow-an-hour", "none")
    await purse.insist(shop.account, LIMIT + 1, "car")
    await expect(lambda: stage.has_balance(shop, LIMIT + 1), "the shop has the price once")
    return "the payer was told why, and paid once"


@story("D67 D36", options=LIMITED)
async def a_refused_payer_is_told_why(stage: Stage) -> str:
    return await is_told_why(stage, sdk=False)


@story("D67 D36", options=LIMITED, is_in_ci=False)
async def a_refused_sdk_payer_is_told_why(stage: Stage) -> str:
    return await is_told_why(stage, sdk=True)
