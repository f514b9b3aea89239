"""Commands beside nodes that are down or behind. The end-to-end tests may repeat a command, and these may not."""

import asyncio
import itertools
import os
import shutil
import signal
import tomllib
from typing import Any

from ..journal import SECOND, now
from ..record.impostors import server
from ..rig.lines import BACK, OUT, Line
from .registry import story
from .stage import Stage, need, verdict

BILLS = itertools.count()


async def ms_to_pay(stage: Stage, payee: str, *options: Any) -> int:
    """Until the command has exited."""
    bill = "--to", payee, "--amount", 1, "--reference", next(BILLS), "--timeout-s", 3
    asked = now()
    await stage.command("pay", *stage.wallet("alice"), *bill, *options)
    return (now() - asked) // 1000


@story("B6", is_timed=True)
async def pay_needs_no_archive_or_gateway(stage: Stage) -> str:
    rig, payee, gateways, archive = (
        stage.rig,
        await stage.account("bob"),
        stage.named("gateway"),
        stage.named("archive", 0),
    )
    await ms_to_pay(stage, payee)
    usual, took = await ms_to_pay(stage, payee), {"a gateway freezes meanwhile": 0}
    await need(lambda: usual < 500, "it is prompt with no fault", 0)
    rig.signal(archive, signal.SIGSTOP)
    for gateway in gateways * 3:
        asyncio.get_running_loop().call_later(0.3, rig.signal, [gateway], signal.SIGSTOP)
        took["a gateway freezes meanwhile"] = max(await ms_to_pay(stage, payee), *took.values())
        await asyncio.sleep(0.4)
        rig.signal([gateway], signal.SIGCONT)
    rig.signal(gateways, signal.SIGSTOP)
    took["every gateway is frozen"] = max([await ms_to_pay(stage, payee) for _ in range(9)])
    rig.signal(archive, signal.SIGCONT)
    rig.kill(gateways)
    took["none is up, with --direct"] = await ms_to_pay(stage, payee, "--direct")
    took["none is up"] = await ms_to_pay(stage, payee)
    return verdict(max(took.values()) <= 1000, f"the slowest `pay` took these ms: {took}")


@story("D46", is_timed=True)
async def first_answers(stage: Stage) -> str:
    """A new wallet's first `pay` gets its allowance, and the first answer of `status` is right."""
    text, changed = stage.rig.network.read_text(), stage.rig.folder / "changed.toml"
    file = tomllib.loads(text)

    async def status(edits: dict[str, str]) -> tuple[int, list[dict[str, Any]]]:
        changed.write_text(text)
        for old, new in edits.items():
            changed.write_text(changed.read_text().replace(old, new))
        done = await stage.session.command("status", network=changed)
        return done["code"], done["lines"][0]["nodes"]

    await stage.command("pay", *stage.wallet("alice"), "--to", await stage.account("bob"), "--amount", 1)
    code, rows = await status({f'http = "{validator["http"]}"\n': "" for validator in file["validators"]})
    witnesses = [row["witness"] or {} for row in rows if row["role"] == "validator"]
    shows_all = all(it.get("version") for it in rows + witnesses) and all(it["connected"] for it in witnesses)
    verdict(code == 0 and shows_all, f"with no validator's HTTP: {rows}")
    code, rows = await status(
        {f'"{it["address"]}"': f'"{file["validators"][0]["address"]}"' for it in file["gateways"]}
    )
    blames = all("no link to" in (row["reason"] or "") for row in rows if row["role"] == "gateway")
    verdict(code == 1 and blames, f"with the gateways' links astray: {rows}")
    stage.rig.kill(stage.named("gateway", 0) + stage.named("bank", 0))
    await asyncio.sleep(0.2)
    code, rows = await status({})
    verdict(code == 0, f"with one gateway and one bank: {rows}")
    return "each first answer was right"


@story("B6", is_timed=True, options=("--gateways=4",))
async def cut_off_gateways(stage: Stage) -> str:
    """One gateway of four, and then two, lose their path to the validators. They still answer lone wallets."""
    rig, slowest = stage.rig, {}
    lines = {address: Line(address) for address in (node.settings()["listen"] for node in stage.named("validator"))}
    for cut, gateway in enumerate(stage.named("gateway", 0, 1), 1):
        rig.kill([gateway])
        rig.start([gateway], rig.edited_config(gateway, {}, {f'"{a}"': f'"{it.address}"' for a, it in lines.items()}))
        await stage.ready()
        zero = now() // SECOND + 2
        load = asyncio.create_task(stage.load(20, 6, "--start-at", zero, "--standalone-percent=100"))
        await asyncio.sleep(zero + 1.2 - now() / SECOND)
        for line in lines.values():
            line.harm = dict.fromkeys([OUT, BACK], "stalls")
        seconds = (await load)["seconds"]
        for line in lines.values():
            line.harm = {}
        await need(lambda: seconds[0]["max_ms"] < 500, "payments are prompt before the cut", 0)
        # The first second after the cut is left out, since the gateway cannot know yet.
        slowest[cut] = [round(second["max_ms"] or 10**6) for second in seconds[3:6]]
    return verdict(max(map(max, slowest.values())) <= 1000, f"by gateways cut off, each second's slowest ms: {slowest}")


@story("B19 D21")
async def commands_say_what_they_may_lack(stage: Stage) -> str:
    rig, run, alice, archives = stage.rig, stage.session.command, stage.wallet("alice"), stage.named("archive")
    paid = await stage.command(
        "pay", *alice, "--to", await stage.account("bob"), "--amount", 200, "--reference", "rent"
    )
    shutil.rmtree(alice[1] / "log")
    listed = await run("wallet", "list", *alice)
    is_listed = any(line["id"] == paid["id"] for line in listed["lines"])
    verdict(is_listed or listed["code"] or "catching up" in listed["error"], f"with only its key, a wallet: {listed}")

    copy = shutil.copy(rig.network, rig.folder / "copy.toml")
    await stage.command("amendment", "propose", "--suspend", 1, "--out", draft := rig.folder / "draft.json")
    for validator in stage.named("validator")[:5]:
        rig.spawn("sign", [rig.tallyline, "amendment", "sign", "--config", validator.argv[-1], draft]).wait()
    await stage.command("amendment", "publish", draft)
    # Nodes that hold the amendment would give it to the archive.
    rig.kill(archives + stage.named("gateway") + stage.named("bank") + stage.named("delivery"))
    rig.wipe(archives[:1])
    rig.kill(stage.named("validator"))
    rig.start(archives[:1])

    async def is_catching_up() -> bool:
        return (await stage.get(archives[0], "amendments")).status == 503

    await need(is_catching_up, "the empty archive answers")
    fetched = await run("amendment", "fetch", network=copy)
    verdict(fetched["code"] or "may lack" in fetched["error"], f"`fetch` takes an empty list for whole: {fetched}")
    return "both say so"


@story("D35 D41 D46")
async def commands_outlast_a_closed_pipe_and_a_long_answer(stage: Stage) -> str:
    rig, (gone, pipe), receipt = stage.rig, os.pipe(), stage.rig.folder / "paid.receipt"
    os.close(gone)
    await stage.stop(*(gateways := stage.named("gateway")))
    rig.start(gateways, stdout=pipe, stderr=pipe)
    await stage.ready(*gateways)
    bill = "--to", await stage.account("bob"), "--amount", 1, "--receipt", receipt
    argv = [rig.tallyline, "pay", "--network", rig.network, *stage.wallet("alice"), *bill]
    code = await asyncio.to_thread(rig.spawn("pay", argv, stdout=pipe, stderr=pipe).wait)
    verdict(code in (0, 1) and receipt.exists(), f"with a closed pipe, `pay` ends with {code} or has no receipt")
    stage.receipt(receipt.read_bytes())

    async def ramble(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
        await server.raw_request(reader)
        server.respond(writer, 503, {"code": "not_ready", "retry": True, "detail": "x" * 70_000})

    file = stage.session.network_with("rambling", gateways=[{"http": f"http://{await server.listen(ramble)}"}])
    code = await asyncio.to_thread(rig.spawn("status", [rig.tallyline, "status", "--network", file]).wait)
    said = (rig.folder / "logs" / "status.log").read_text()
    return verdict(
        code == 0 and "xxx" in said and len(said) < 70_000, f"`status` ends with {code}, in {len(said)} bytes"
    )
