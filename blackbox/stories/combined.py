"""Handovers, limits, returns, cold storage and outages, with liars, under the lab's load and real clients."""

import asyncio
import contextlib
import itertools
import json
import signal
import tomllib
from collections.abc import AsyncIterator
from pathlib import Path
from typing import Any

from ..journal import OVERTIME_S, SECOND, now
from ..nowhere import nowhere
from ..record.customer import Customer, change, insist
from ..record.http import call
from ..record.impostors.holder import TRICKS, Holder
from ..record.impostors.turncoat import Turncoat
from ..rig import Node, amending, free_ports, mirrors
from ..rig.handover import Handover
from .market import Market
from .outflow import amend, is_confirmed
from .registry import story
from .returns import linked_to
from .stage import FUNDS, Stage, expect, need, verdict
from .tokens import order

CLOSED = ("--private",)
TURN_S = 4
LIES: dict[str, list[dict[str, Any]]] = {
    "hides": [{"kind": "withhold"}, {"kind": "deny"}],
    "forks": [{"kind": "withhold"}, {"kind": "equivocate"}, {"kind": "deny"}, {"kind": "backdate", "offset_ms": 5000}],
}


async def turn_liars(stage: Stage, lies: list[dict[str, Any]], *indexes: int) -> None:
    """From now on the lab runs them, and they tell these lies in turn."""
    rig, nodes = stage.rig, stage.named("validator", *indexes)
    turns = zip(range(0, 1500, TURN_S), itertools.cycle(lies))
    schedule = [{"at_s": at_s, "for_s": TURN_S, "validators": indexes, **lie} for at_s, lie in turns]
    (rig.folder / "lab-faults.json").write_text(json.dumps(schedule))
    (rig.folder / "lab-start.json").write_text(str(now()))
    rig.journal.write("schedule", zero=now(), faults=schedule)
    for node in (it for it in nodes if it.argv[0] != str(rig.lab)):
        rig.kill([node])
        node.argv = [str(rig.lab), "faulty-node", "--dir", str(rig.folder), "--config", node.argv[-1]]
        rig.start([node])
        await stage.ready(node)


@contextlib.asynccontextmanager
async def loaded(stage: Stage, rate: int, *options: object) -> AsyncIterator[list[dict[str, Any]]]:
    """The lab's load, 20 s at a time. Each of its honest payments must be confirmed."""
    reports, is_over = list[dict[str, Any]](), asyncio.Event()

    async def load() -> None:
        while not is_over.is_set():
            reports.append(await stage.load(rate, 20, "--seed", len(reports) + 1, "--patience-s", 240, *options))

    loading = asyncio.create_task(load())
    yield reports
    is_over.set()
    await loading
    unconfirmed = sum(it["honest"] - it["honest_confirmed"] for it in reports)
    verdict(not unconfirmed, f"{unconfirmed} of the lab's payments were never confirmed")


async def accused(stage: Stage) -> set[tuple[int, str | None]]:
    """The seats and holders that the archives' evidence names."""
    found, file = set(), stage.rig.folder / "found.evidence"
    amended = await asyncio.to_thread(amending.fetch, stage.rig)
    for archive in (it for it in stage.named("archive") if it.is_alive()):
        answer = await stage.get(archive, "evidence")
        for it in answer.body if answer.status == 200 else answer.body.get("held", []):
            file.write_text(it["proof"])
            said = await stage.command("verify", file, "--kind", "evidence", network=amended)
            found.add((said["validator"], said["holder"]))
    return found


async def restart(stage: Stage, node: Node, *emptied: Path | str) -> None:
    start = now()
    stage.rig.kill([node])
    for folder in emptied:
        mirrors.empty(Path(folder))
    stage.rig.start([node])
    stage.rig.note_fault("empty_disk" if emptied else "restart", [node], start, now())

    async def serves() -> bool:
        """An archive that has lost its disk is not ready while another is dead, and answers all the same."""
        return bool((await stage.get(node, "status")).body.get("ready"))

    await (expect(serves, f"{node} answers questions") if node.role == "archive" else stage.ready(node))


@story("B9 B18 D3 D12 D24 D25 D32 D33 D36 D54 D66 E2", tuple(LIES), validators=11, options=CLOSED, is_in_ci=False)
async def seats_pass_while_a_liar(stage: Stage, variant: str) -> str:
    """An honest seat passes on beside it. Then a second lies too, and that one's seat passes to an honest operator."""
    rig, market = stage.rig, Market(stage)
    names = [it["name"] for it in tomllib.loads(rig.network.read_text())["validators"]]

    async def prepare_in_secret(liar: Node) -> None:
        """A validator that is shown its own fork halts, so the liar has its folder prepared where nobody reaches it."""
        unreachable = {it.settings()["listen"]: nowhere(it.index) for it in stage.named("archive")}
        elsewhere = {liar.settings()["listen"]: f"127.0.0.1:{free_ports(1)}"}
        liar.argv = [str(rig.tallyline), "validator", "--config", liar.argv[-1]]
        rig.start([liar], rig.edited_config(liar, elsewhere, unreachable))
        await need(lambda: not liar.is_alive(), "the liar halts")

    async def hand_over(seat: int) -> None:
        handover = await asyncio.to_thread(Handover, rig, seat, f"newcomer-{seat}")
        await asyncio.to_thread(amending.complete, rig, await asyncio.to_thread(handover.draft))
        await asyncio.to_thread(handover.await_halt)
        if (leaver := handover.nodes[0]).argv[0] == str(rig.lab):
            await prepare_in_secret(leaver)
        await market.let_sales_pass(5)
        taken = await asyncio.to_thread(handover.take_over, handover.leaver.data)
        verdict(not taken.returncode, f"{handover.name} cannot take over: {taken.stderr}")
        await asyncio.to_thread(handover.start, copies_for_witness=seat % 2 == 0)
        await stage.ready(*handover.nodes)
        await market.let_sales_pass()

    rig.may_lack_a_quorum = True
    await turn_liars(stage, LIES[variant], 9)
    async with market.trading(), stage.trading(20), loaded(stage, 500, "--mischief-percent", 2):
        async with stage.upset("gateway", "archive", "bank", "delivery"):
            await hand_over(2)
            await turn_liars(stage, LIES[variant], 9, 10)
            await asyncio.sleep(2 * TURN_S * len(LIES[variant]))
            await hand_over(10)
        await restart(stage, emptied := stage.named("archive", 0)[0], emptied.data)
        # The seat that has lied is still one of the f, but its new holder votes truly, and every quorum now needs it.
        rig.kill(stage.named("validator", 0, 9))
        await market.let_sales_pass()
        rig.start(stage.named("validator", 0))
    seen, named = await market.close_the_books(), await accused(stage)
    await stage.command("settle", "--statements", "books")
    await stage.command("settle", "--statements", "books", "--check")
    guilty = {(9, names[9]), (10, names[10]), (10, None)}
    verdict(all(it.is_alive() for it in stage.named("validator", 2, 10)), "a newcomer has stopped")
    return verdict(named <= guilty and bool(named or variant == "hides"), f"{seen}; evidence names {named}")


async def go_cold(stage: Stage) -> list[Path]:
    """Every period moves to cold storage as soon as it is packed."""
    folders = [stage.rig.folder / "data" / f"cold-{archive.index}" for archive in stage.named("archive")]
    for archive, folder in zip(stage.named("archive"), folders):
        folder.mkdir()
        (folder / "mounted").touch()
        for key, value in {"cold": f'"{folder}"', "local_periods_mib": "0", "period_kib": "128"}.items():
            stage.configure(archive, key, value)
        await restart(stage, archive)
    return folders


@story("B18 B19 D3 D20 D24 D28 D34 D36 D50 D54 D67 D68 E2", ("dead", "lying"), options=CLOSED, is_in_ci=False)
async def a_cold_payment_is_returned_at_the_limit_with_an_archive(stage: Stage, variant: str) -> str:
    """A validator lies. Only cold storage has the payment when its return waits for the limit, and disks are lost."""
    rig, session, market, limit = stage.rig, stage.session, Market(stage), 10**7
    (first, second, last), banks = sorted(stage.named("archive"), key=str), sorted(stage.named("bank"), key=str)
    cold = dict(zip(map(str, stage.named("archive")), await go_cold(stage)))
    await turn_liars(stage, LIES["hides"], 5)
    victim, mule = await Customer(session, bank=0).open(FUNDS), await Customer(session, bank=1).open()
    rich, account, price = await Customer(session, bank=1).open(FUNDS), str(mule.account), limit // 2

    async def give_order(amount: int = price) -> Any:
        url = f"{banks[1].http}/v1/accounts/{account}/returns/{fraud.id}"
        answer = await call("PUT", url, {"amount": str(amount)}, session.tokens[1])
        session.journal.write("return", amount=amount, **vars(answer))
        return answer

    def stored() -> int:
        return min(sum(it.is_file() for it in cold[str(node)].rglob("*")) for node in (first, second))

    async with market.trading():
        async with loaded(stage, 500, "--mischief-percent", 2):
            fraud, before = await stage.pay(victim, mule, price), stored()
            await need(lambda: stored() > before + 20, "the payment has moved to cold storage")
            rig.kill([last])
            if variant == "lying":
                await Turncoat(session).open()
            await restart(stage, first, first.data)
        await amend(stage, "--limit", 1, "--outflow-an-hour", limit)
        drained = 0
        while await is_confirmed(stage, refused := rich.sign(victim.account, rich.claim(limit // 4), limit // 4)):
            verdict((drained := drained + refused.amount) <= 2.6 * limit, f"{drained} is paid under {limit}")
        await insist(session, account, "PUT", "/frozen")
        answers = [await give_order() for _ in range(2)]
        await restart(stage, banks[1], *(mirrors.folder(banks[1], copy) for copy in ("orders", "mirror")))
        answers += [await give_order()]
        verdict(all(it.status in (0, 503) for it in answers), f"a return over the limit gets {answers}")
        verdict(await stage.balance(victim) in (None, *range(FUNDS - price + drained + 1)), "it has passed the limit")
        # The second archive's storage is not mounted for a while, so only the first can show old history.
        away = cold[str(second)].rename(f"{cold[str(second)]}.away")
        await amend(stage, "--limit", 1, "--outflow-an-hour", "none")
        await session.deliver(refused)
        await asyncio.gather(give_order(), asyncio.sleep(10))
        away.rename(cold[str(second)])
        for amount, code in ((price, None), (price - 1, "return_conflict"), (price, None)):
            path, body = f"accounts/{account}/returns/{fraud.id}", {"amount": str(amount)}
            answer = await order(banks[1], session.tokens[1], "PUT", path, body)
            verdict(answer.body.get("code") == code and (answer.status == 200) != bool(code), f"{answer}")
            await restart(stage, second, second.data)
            await restart(stage, banks[1], *(mirrors.folder(banks[1], copy) for copy in ("orders", "mirror")))
        await change(session, account, "DELETE", "/frozen")
    due = [("pay_back", price)]
    await expect(lambda: stage.has_balance(victim, FUNDS + drained + refused.amount), "the victim has its money once")
    await expect(lambda: stage.has_balance(mule, 0), "the mule has nothing")
    for bank, customer in zip(banks, (victim, mule)):

        async def shows_it() -> bool:
            return await linked_to(stage, bank, str(customer.account), fraud.id) == [due, due]

        await expect(shows_it, f"the events and the statement of {bank} have the return once")
    return f"{await market.close_the_books()}; {drained} passed a limit of {limit}, and the return came once"


async def lie_in_place_of_the_first_gateway(stage: Stage) -> Holder:
    (gateway,), port = stage.named("gateway", 0), free_ports(2)
    settings, config = gateway.settings(), Path(gateway.argv[-1])
    stage.rig.kill([gateway])
    text = config.read_text()
    for spare, address in enumerate((settings["listen"], settings["http"]["listen"])):
        text = text.replace(address, f"127.0.0.1:{port + spare}")
    config.write_text(text)
    gateway.http = f"http://127.0.0.1:{port + 1}"
    stage.rig.start([gateway])
    await stage.ready(gateway)
    await (holder := Holder(stage.session, gateway.http)).open(settings["listen"])
    return holder


@story("B6 B7 B18 D3 D6 D32 D33 D39 D54 E2", options=CLOSED, is_timed=True)
async def a_gateway_lies_about_outages(stage: Stage) -> str:
    """Before, in and after true outages, in which the honest gateway holds payments too, and once is restarted."""
    rig, market, silent = stage.rig, Market(stage), stage.named("validator", 0, 1)
    holder, outages = await lie_in_place_of_the_first_gateway(stage), list[tuple[int, int]]()

    async def meet_every_trick() -> None:
        enough = len(holder.seen) + 3 * len(TRICKS)
        await need(lambda: len(holder.seen) > enough, "wallets try the liar", 2 * OVERTIME_S)

    async with market.trading():
        for turn, seconds in enumerate((3, 12, 6, 1.5, 6)):
            await meet_every_trick()
            start = now()
            rig.kill(silent) if turn % 2 else rig.signal(silent, signal.SIGSTOP)
            await asyncio.sleep(seconds / 2)
            if turn == 2:
                rig.kill(stage.named("gateway", 1))
                rig.start(stage.named("gateway", 1))
            await asyncio.sleep(seconds / 2)
            rig.start(silent) if turn % 2 else rig.signal(silent, signal.SIGCONT)
            await stage.ready()
            rig.note_fault("outage", silent, start, now())
            outages.append((start, now()))
        await need(lambda: holder.notices, "the archives have signed notices", 0)
    seen, late, waits = await market.close_the_books(), [], []
    for id, sdk, written in (it for it in market.receipts if it[0] in holder.seen):
        came, trick = holder.seen[id]
        # The limits of docs/promises.md for a gateway that holds a payment, and then the promised second.
        ends = [end + (end - came) + 4 * SECOND for start, end in outages if start - SECOND < came < end]
        waits += [written - came] * (not ends)
        if (over := written - max([came, *ends]) - SECOND) > 0:
            late.append((id[:8], trick, "sdk" * sdk, "in an outage" * bool(ends), over // 1000))
    seen += f"; outside outages the slowest of {len(waits)} that met the liar took {max(waits) // 1000} ms"
    return verdict(not late, f"{seen}; these came so many ms late: {late}")
