"""Edges whose bundlers fail, payments that a gateway parks, and wallets that reach no gateway."""

import asyncio
import signal
import time
from collections import Counter
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from ..protocol.payment import Payment
from ..record.http import call, gauge
from ..record.purse import Purse
from ..record.session import encoded
from .registry import story
from .stage import Stage, expect, need, verdict

BUNDLERS, EDGES = 32, 4
T = TypeVar("T")


async def steadily(seconds: float, work: Callable[[], Coroutine[Any, Any, T]]) -> "asyncio.Future[list[T]]":
    """Starts it 50 times a second, and returns what will have the results."""
    started = []
    for _ in range(int(50 * seconds)):
        started.append(asyncio.create_task(work()))
        await asyncio.sleep(0.02)
    return asyncio.gather(*started)


@story("D56", is_timed=True, options=(f"--gateways={BUNDLERS + EDGES}",))
async def edges_lose_their_bundlers(stage: Stage) -> str:
    """A wallet that reaches only edges sends one copy, and a second after 500 ms. One validator is down."""
    rig, gateways, (payer, shop), slowest = stage.rig, stage.named("gateway"), await stage.customers(), {}

    async def pay() -> float:
        payment, began = payer.sign(shop.account, payer.claim(1), 1), time.monotonic()

        async def copy(edge: int, attempt: str, delay_s: float) -> float:
            await asyncio.sleep(delay_s)
            if (
                payment not in stage.session.receipts
                and (await stage.session.submit(payment, edge, attempt)).status == 200
            ):
                return time.monotonic() - began
            return 99

        first, second = stage.chance.sample(range(BUNDLERS, BUNDLERS + EDGES), 2)
        return min(await asyncio.gather(copy(first, "first", 0), copy(second, "retry", 0.5)))

    async def measure(name: str) -> None:
        slowest[name] = round(max(await (await steadily(3, pay))), 2)

    rig.kill(stage.named("validator", 0))
    await measure("no fault")
    forwarded = await gauge(gateways[-1].http, "tallyline_gateway_forwarded_payments_total")
    await need(lambda: forwarded and slowest["no fault"] < 0.5, "edges forward payments, promptly", 0)
    for name, bundlers in (("half hang", gateways[:BUNDLERS:2]), ("all hang", gateways[:BUNDLERS])):
        rig.signal(bundlers, signal.SIGSTOP)
        await measure(name)
        rig.signal(bundlers, signal.SIGCONT)
        await measure(f"after {name}")
    asyncio.get_running_loop().call_later(1, rig.signal, gateways[:BUNDLERS], signal.SIGKILL)
    await measure("all die")
    seen = verdict(max(slowest.values()) <= 1, f"the slowest payments took these seconds: {slowest}")
    await expect(lambda: stage.has_balance(shop, payer.offset), "each is credited once")
    return seen


@story("D57 D43", is_timed=True)
async def a_parked_payment_is_answered(stage: Stage) -> str:
    """The quorum falls silent, briefly and then for long. What comes over half a second into that cannot pass.

    A gateway with no quorum says so. Only a backlog that is wider than its window gets `busy`.
    """
    (payer, shop), silent, answers = await stage.customers(), stage.named("validator", 0, 1), []

    async def post(attempt: str = "first") -> tuple[Payment, str, float]:
        payment, began = payer.sign(shop.account, payer.claim(1), 1), time.monotonic()
        answer = await stage.session.submit(payment, 0, attempt)
        verdict(answer.status == 200 or answer.body.get("retry", False), f"a good payment gets {answer}")
        return payment, answer.body.get("code", "confirmed"), time.monotonic() - began

    for seconds, backlog in ((1, 0), (5, 100)):
        await (await steadily(2, post))
        stage.rig.signal(silent, signal.SIGSTOP)
        passed = await steadily(0.5, post)
        crowd = asyncio.gather(*(post("backlog") for _ in range(backlog)))
        parked = await steadily(seconds, post)
        stage.rig.signal(silent, signal.SIGCONT)
        await passed
        answers += await parked + await crowd
    codes, slowest = Counter(code for _, code, _ in answers), max(took for *_, took in answers)
    await need(lambda: codes.keys() >= {"busy", "no_quorum", "confirmed"}, f"each answer is given: {codes}", 0)
    await asyncio.sleep(2)
    paid = {it.id for it in await stage.paid_by(str(payer.account), {(await stage.pay(payer, shop)).id})}
    verdict(not any(it.id in paid for it, code, _ in answers if code == "busy"), "one that got `busy` has been paid")
    return verdict(slowest <= 3, f"the answers were {dict(codes)}, and the slowest took {slowest:.2f} s")


@story("D4 D43", is_in_ci=False)
async def a_forgotten_payment_is_sent_again(stage: Stage) -> str:
    """The validators have pruned it, and the archives are paused. No answer may be final but its receipt."""
    stage.prune_soon(1)
    async with stage.trading():
        sale = stage.sales[0]
        await stage.outlast_retention()
    await stage.stop(*(forgetful := stage.named("validator") + stage.named("gateway")))
    stage.rig.start(forgetful)
    await stage.ready()
    stage.rig.signal(stage.named("archive"), signal.SIGSTOP)
    answer = await stage.session.submit(sale, 0)
    stage.rig.signal(stage.named("archive"), signal.SIGCONT)
    await need(lambda: answer.status != 200, "the validators have forgotten it", 0)
    verdict(answer.body.get("retry", False), f"a confirmed payment gets {answer}")
    await expect(asyncio.create_task(stage.session.deliver(sale)).done, "it gets its receipt")
    return f"it got {answer.body['code']}, and then its receipt"


@story("D63 B6 D3", variants=("dead", "frozen"), is_timed=True, options=("--private",))
async def the_sdk_pays_while_gateways_are(stage: Stage, variant: str) -> str:
    """One validator is down, and then each archive in turn. Others pay through the archives meanwhile."""
    rig, (payer, shop), purse = stage.rig, await stage.customers(), await Purse(stage.session, "payer", True).open()
    archives, bills = stage.named("archive"), dict[str, tuple[str, int]]()

    async def pay() -> None:
        body = {"payment": encoded(payer.sign(shop.account, payer.claim(1), 1))}
        while (await call("POST", f"{stage.chance.choice(archives).http}/v1/payments", body)).status != 200:
            await asyncio.sleep(0.25)

    rig.kill(stage.named("validator", 0))
    rig.signal(stage.named("gateway"), signal.SIGKILL if variant == "dead" else signal.SIGSTOP)
    for down in ([], *([archive] for archive in archives)):
        rig.kill(down)
        others = asyncio.create_task(steadily(2, pay))
        for _ in range(4):
            bill = f"bill-{len(bills)}"
            bills[bill] = await stage.pay_bill(purse, str(shop.account), bill)
        await expect((await others).done, "the others' payments confirm")
        rig.start(down)
        await stage.ready(*archives)
    again, _ = await stage.pay_bill(purse, str(shop.account), "bill-0")
    verdict(again == bills["bill-0"][0], "a bill is paid again")
    await expect(lambda: stage.has_balance(shop, payer.offset + len(bills)), "each is credited once")
    took_ms = [ms for _, ms in bills.values()]
    return verdict(max(took_ms) <= 1000, f"its payments took these ms: {took_ms}")
