"""Edges whose bundlers fail, and payments that a gateway parks."""

import asyncio
import signal
import time
from collections import Counter
from collections.abc import Callable, Coroutine
from typing import Any, TypeVar

from ..protocol.payment import Payment
from ..record.http import gauge
from .registry import story
from .stage import Stage, expect, need, verdict

BUNDLERS, EDGES = 16, 4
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
    """The quorum falls silent, briefly and then for long. What comes over half a second into that cannot pass."""
    (payer, shop), silent, answers = await stage.customers(), stage.named("validator", 0, 1), []

    async def post() -> tuple[Payment, str, float]:
        payment, began = payer.sign(shop.account, payer.claim(1), 1), time.monotonic()
        answer = await stage.session.submit(payment, 0)
        verdict(answer.status == 200 or answer.body.get("retry", False), f"a good payment gets {answer}")
        return payment, answer.body.get("code", "confirmed"), time.monotonic() - began

    for seconds in (1, 5):
        await (await steadily(2, post))
        stage.rig.signal(silent, signal.SIGSTOP)
        passed, parked = await steadily(0.5, post), await steadily(seconds, post)
        stage.rig.signal(silent, signal.SIGCONT)
        await passed
        answers += await parked
    codes, slowest = Counter(code for _, code, _ in answers), max(took for *_, took in answers)
    await need(lambda: codes["busy"] and codes["confirmed"], f"some are refused and some pass: {codes}", 0)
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
