"""Wrong clocks at archives and witnesses, and at both of a pair, which the lab's host cannot set."""

import asyncio
import base64
import signal
from pathlib import Path

from ..journal import SECOND, now
from ..protocol.log import Record
from ..protocol.wire import decode
from ..rig import Node
from .registry import story
from .stage import Stage, comes_true, expect, need, verdict

DAY_S = 86_400


async def restart_with_a_clock(stage: Stage, nodes: list[Node], shift_s: int) -> Path:
    """Returns the file that says by how many seconds it is wrong."""
    (shift := stage.rig.folder / f"shift-of-{nodes[0]}").write_text(str(shift_s))
    await stage.stop(*nodes)
    stage.rig.start(nodes, env=stage.preloading("wrong_clock", CLOCK_SHIFT=shift))
    return shift


@story("B10 D46", is_in_ci=False)
async def a_witness_is_a_minute_slow(stage: Stage) -> str:
    """Its validator is down for 35 s, and must then neither claim that time nor say that it is ready."""
    validator, archive, records = stage.named("validator", 0), stage.named("archive")[0], list[str]()
    shift = await restart_with_a_clock(stage, stage.named("witness", 0), 0)
    await stage.ready()
    shift.write_text("-60")
    await asyncio.sleep(2)
    stage.rig.kill(validator)
    away = now()
    await asyncio.sleep(35)
    back = now()
    await stage.start(validator[0], "validator has caught up")
    await asyncio.sleep(4)
    is_ready = validator[0].is_ready()
    while page := (await stage.get(archive, f"validators/0/log?limit=2000&from={len(records)}")).body["records"]:
        records += page
    seals = [decode(base64.b64decode(record), Record.decode).seal for record in records]
    false = sum(away + SECOND < seal.timestamp < back and not seal.gap for seal in seals)
    return verdict(not false and not is_ready, f"{false} seals claim a part of the outage; it is ready: {is_ready}")


@story("D46")
async def two_witnesses_clocks_step(stage: Stage) -> str:
    """Their validators are not ready, and vote all the same, so `status` must not say that nobody can pay."""
    witnesses, validators = (stage.named(role)[:2] for role in ("witness", "validator"))
    shift = await restart_with_a_clock(stage, witnesses, 0)
    await stage.ready()
    shift.write_text("8")
    await expect(lambda: not any(it.is_ready() for it in validators), "both raise the alarm", 60)

    async def counts_both() -> bool:
        done = await stage.session.command("status")
        return done["code"] == 0 and all(it.get("serving") for it in done["lines"][0]["nodes"][:2])

    await expect(counts_both, "`status` counts both", 60)
    return "`status` counts both"


@story("D46")
async def two_pairs_clocks_are_hours_fast(stage: Stage) -> str:
    """Each validator agrees with its witness, and so is ready. But it takes every payment for expired."""
    pairs = stage.named("witness", 0, 1) + stage.named("validator", 0, 1)
    await restart_with_a_clock(stage, pairs, 45)

    async def passes() -> bool:
        return bool((await stage.session.command("status"))["code"] == 0)

    await expect(passes, "`status` counts validators that are a little fast, since they still vote", 60)
    await restart_with_a_clock(stage, pairs, 7200)

    async def blames_both() -> bool:
        done = await stage.session.command("status")
        reasons = [it.get("reason") or "" for line in done["lines"] for it in line["nodes"][:2]]
        return done["code"] == 1 and sum("so far ahead" in it for it in reasons) == 2

    await expect(blames_both, "`status` fails, and blames both clocks", 60)
    return "`status` fails, and blames both clocks"


@story("D14 D17", is_in_ci=False)
async def a_pairs_clocks_leap(stage: Stage) -> str:
    """Both go a day ahead and are corrected. The validator must go on pruning, or its disk would fill."""
    stage.prune_soon(2)
    pair = stage.named("witness", 0) + stage.named("validator", 0)
    shift = await restart_with_a_clock(stage, pair, 0)
    await stage.ready()
    async with stage.trading():
        shift.write_text(str(DAY_S))
        await asyncio.sleep(3)
        shift.write_text("0")
        await stage.let_payments_pass()
        await expect(asyncio.create_task(stage.outlast_retention(pair[1:])).done, "it prunes", 60)
    return "it goes on pruning"


@story("D16 D46", is_in_ci=False)
async def an_archive_starts_a_day_ahead(stage: Stage) -> str:
    shift = await restart_with_a_clock(stage, stage.named("archive", 0), DAY_S)
    await asyncio.sleep(2)
    shift.write_text("0")
    await stage.ready()
    return "it is ready once its clock is right"


@story("B19 D21", variants=("pruned", "paused"), is_in_ci=False)
async def an_old_archive_is_ten_minutes_slow(stage: Stage, variant: str) -> str:
    """It starts on a backup while the others are down, and the validators have pruned or are paused."""
    rig, (own, *others) = stage.rig, stage.named("archive")
    if variant == "pruned":
        stage.prune_soon(1)
    rig.snapshot([own])
    async with stage.trading():
        sale = stage.sales[0]
        await need(lambda: stage.confirms(own, sale), "it has the sale")
        if variant == "pruned":
            await stage.outlast_retention()
    rig.kill([own, *others])
    rig.roll_back([own])
    rig.signal(stage.named("validator") * (variant == "paused"), signal.SIGSTOP)
    await restart_with_a_clock(stage, [own], -600)

    async def denies_it() -> bool:
        it = await stage.get(own, f"payments/{sale.id}")
        return it.status in (200, 404) and it.body.get("state") != "confirmed" and not it.body.get("horizon")

    verdict(not await comes_true(denies_it, 15), "it denies a sale that it had confirmed, with no horizon")
    rig.signal(stage.named("validator"), signal.SIGCONT)
    rig.start(others)
    await expect(lambda: stage.confirms(own, sale), "it has the sale again")
    return "it denies nothing, and catches up"
