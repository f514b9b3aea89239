"""Lines that lose packets, which no proxy can, or are narrow. `tc` makes them on a loopback of the story's own."""

import asyncio
import re
import signal
import time
from pathlib import Path

from ..journal import read
from ..rig import Node
from ..rig.packets import DISCARD, shell
from .registry import story
from .stage import Stage, comes_true, need, verdict

FAR = "127.0.9.1"


async def lose_packets(nodes: list[Node], seconds: float) -> None:
    """All to or from their links' ports."""
    ports = [node.settings()["listen"].rpartition(":")[2] for node in nodes]
    for port in ports:
        for end in ("dport", "sport"):
            match = f"protocol ip prio {port} u32 match ip {end} {port} 0xffff"
            shell(f"tc filter add dev lo ingress {match} {DISCARD}")
    await asyncio.sleep(seconds)
    for port in ports:
        shell(f"tc filter del dev lo ingress prio {port}")


def narrow(mbits: int) -> None:
    """All that comes from `FAR` shares a line of this width, whose queue holds 50 ms."""
    shell("tc qdisc del dev lo root || true; tc qdisc add dev lo root handle 1: htb")
    shell(f"tc class add dev lo parent 1: classid 1:1 htb rate {mbits}mbit quantum 60000")
    shell(f"tc qdisc add dev lo parent 1:1 bfifo limit {max(mbits * 6250, 131072)}")
    shell(f"tc filter add dev lo parent 1: protocol ip u32 match ip src {FAR} flowid 1:1")


def carried() -> int:
    """The bytes that the narrow line has carried."""
    return int(re.findall(r"Sent (\d+) bytes", shell("tc -s class show dev lo"))[0])


@story("B6", variants=("validator", "two-validators", "witness"), is_timed=True, shapes_packets=True)
async def payment_after_a_cut_of(stage: Stage, variant: str) -> str:
    """TCP has backed off. A payment that is sent 0.1 s after the line is mended needs that validator's vote."""
    away = stage.named("witness" if variant == "witness" else "validator")[: 2 if "two" in variant else 1]
    (payer, shop), took, paused = await stage.customers(), [], stage.named("validator", 1) * (len(away) == 1)

    async def timed() -> float:
        began = time.monotonic()
        await stage.pay(payer, shop)
        return round(time.monotonic() - began, 2)

    async def is_prompt() -> bool:
        return await timed() < 0.2

    for seconds in (1.7, 3.4, 3.6):
        await need(is_prompt, "payments are prompt", 20)
        cut, meanwhile = asyncio.create_task(lose_packets(away, seconds)), []
        while not (await asyncio.wait([cut], timeout=0.1))[0]:
            meanwhile.append(asyncio.create_task(stage.pay(payer, shop)))
        await asyncio.gather(cut, asyncio.sleep(0.1))
        stage.rig.signal(paused, signal.SIGSTOP)
        took.append(await timed())
        stage.rig.signal(paused, signal.SIGCONT)
        await asyncio.gather(*meanwhile, asyncio.sleep(4))
    return verdict(sum(it > 1 for it in took) < 2, f"after cuts of 1.7, 3.4 and 3.6 s, it took {took} s")


@story("D29", variants=("one", "all"), is_timed=True, shapes_packets=True, options=("--deliveries=0",))
async def credit_after_a_cut_of(stage: Stage, variant: str) -> str:
    """The same for the links that carry a validator's log to the archives, from which alone the banks hear here."""
    away, paused = stage.named("validator")[: 1 if variant == "one" else None], stage.named("validator", 1)
    (payer, shop), took = await stage.customers(), []

    async def timed() -> float:
        await stage.pay(payer, shop)
        began = time.monotonic()
        await need(lambda: stage.has_balance(shop, payer.offset), "the shop is credited")
        return round(time.monotonic() - began, 2)

    async def is_prompt() -> bool:
        return await timed() < 0.5

    for seconds in (3.2, 3.3, 3.4):
        await need(is_prompt, "credits are prompt", 20)
        await lose_packets(away, seconds)
        await asyncio.sleep(0.5)
        stage.rig.signal(paused, signal.SIGSTOP)
        took.append(await timed())
        stage.rig.signal(paused, signal.SIGCONT)
        await asyncio.sleep(4)
    return verdict(
        sum(it > 1 for it in took) < 2, f"after cuts of 3.2, 3.3 and 3.4 s, it came {took} s after the receipt"
    )


@story("B14 D9 D20", variants=("reader", "archive", "audit"), is_timed=True, shapes_packets=True)
async def narrow_line_to_the(stage: Stage, variant: str) -> str:
    """It must get through 60,000 payments at 4 Mbit/s, in three times the history's bytes."""
    rig, servers, far = stage.rig, stage.named("validator") + stage.named("archive"), stage.rig.folder / "far.toml"
    await stage.stop(*servers, *stage.named("bank"), *stage.named("delivery"))
    for config in (Path(node.argv[-1]) for node in servers):
        config.write_text(config.read_text().replace('listen = "127.0.0.1', 'listen = "0.0.0.0'))
    rig.start(servers)
    await stage.ready(*servers, *stage.named("gateway"))
    far.write_text(rig.network.read_text().replace("127.0.0.1", FAR))
    await stage.load(10_000, 6, "--wallets", 20_000)
    narrow(10_000)
    payments, history = (await stage.command("audit", network=far))["confirmed"], carried()
    await need(lambda: payments > 50_000, "the history is made", 0)
    narrow(4)
    began, archive, output = time.monotonic(), stage.named("archive")[1], rig.folder / "follow.jsonl"

    async def confirmed() -> int:
        if variant == "archive":
            return int((await stage.get(archive, "status")).body.get("confirmed", 0))
        return sum(line.get("confirmed", 0) for line in read(output))

    async def is_over() -> bool:
        return await asyncio.sleep(0.5) or await confirmed() >= payments or carried() > 3 * history

    if variant == "archive":
        rig.kill([archive])
        rig.wipe([archive])
        rig.start([archive], rig.edited_config(archive, {}, {"127.0.0.1": FAR}))
    else:
        argv = ["follow", "--summary"] if variant == "reader" else ["audit"]
        with output.open("w") as out:
            rig.spawn(variant, [rig.tallyline, *argv, "--network", far, "--json"], stdout=out)
    await comes_true(is_over, 300)
    seen = f"{await confirmed()} of {payments} were confirmed in {time.monotonic() - began:.0f} s"
    return verdict(
        await confirmed() >= payments, f"{seen}, with {carried() >> 20} MiB for a history of {history >> 20}"
    )
