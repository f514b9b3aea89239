"""Banks that are moved or added, or whose two copies disagree or are damaged, and disks that hang."""

import asyncio
import itertools
import json
import shutil
from pathlib import Path

from ..record.customer import Customer, ask_bank, change, deposit, insist
from ..record.http import fetch, gauge
from ..record.purse import Purse
from ..rig import Node, amending, mirrors
from ..rig.lying_archive import lying_archive
from .registry import story
from .stage import FUNDS, Stage, comes_true, expect, flip, need, verdict


async def refuses(stage: Stage, bank: Node, saying: str = "") -> None:
    await stage.start(bank, saying)
    await expect(lambda: not bank.is_alive(), f"{bank} refuses to start")


@story("B20 D18 D27 D28")
async def banks_are_mended_as_documented(stage: Stage) -> str:
    """The rows of "A lost disk" that need an operator."""
    rig, bank = stage.rig, stage.named("bank")[1]
    data, mirror = mirrors.folder(bank, "orders"), mirrors.folder(bank, "mirror")
    async with stage.trading():
        # One copy comes from before both were lost.
        rig.kill([bank])
        old = shutil.copytree(mirror, rig.folder / "data" / "old-mirror")
        for folder in (data, mirror):
            mirrors.empty(folder)
        rig.start([bank])
        await stage.ready(bank)
        await stage.let_payments_pass()
        rig.kill([bank])
        shutil.rmtree(mirror)
        old.rename(mirror)
        await refuses(stage, bank, "the two copies have gone different ways")
        mirrors.empty(mirror)
        rig.start([bank])
        await stage.ready(bank)

        await stage.stop(bank)
        for file in (file for file in (data / "books").rglob("*") if file.is_file() and file.stat().st_size):
            flip(file, file.stat().st_size // 2)
        rig.start([bank])
        await expect((data / "books-damaged").exists, f"{bank} sets its books aside")
        await stage.ready(bank)

        # The same record rots in both copies of the newest file. The backup is older than the file, as backups are.
        file = max(mirror.glob("*.log"))
        backup = file.read_bytes()
        await stage.let_payments_pass()
        await stage.stop(bank)
        for folder in (mirror, data / "orders"):
            flip(folder / file.name, len(backup.rstrip(b"\0")) // 2)
        await refuses(stage, bank)
        file.write_bytes(backup)
        rig.start([bank])
        await stage.ready(bank)
    return f"{len(stage.sales)} sales were each credited once"


@story("D46", variants=("validator", "witness", "bank", "archive"))
async def hung_disk_of_a(stage: Stage, variant: str) -> str:
    """It must stop being ready, or stop answering `/metrics`, so that an alert fires."""
    rig, node, (payer, shop) = stage.rig, stage.named(variant)[1], await stage.customers()
    switch = rig.folder / "hung"
    await stage.stop(node)
    rig.start([node], env=stage.preloading("hung_disk", HUNG_WHILE=switch))
    await stage.ready()
    switch.touch()
    await stage.pay(payer, shop)

    async def shows_it() -> bool:
        """For some seconds, since a busy machine may fail one question."""
        return not await comes_true(lambda: stage.metric_is(node, "ready", 1), 5)

    await expect(shows_it, f"a {variant} whose disk hangs shows it", 90)
    switch.unlink()
    await stage.ready()
    return "it shows it, and recovers"


@story("B21 D10 D28", variants=("validator", "witness", "bank"), is_in_ci=False)
async def folder_is_replaced_under_a(stage: Stage, variant: str) -> str:
    """An empty one takes its place, as when a disk is unmounted. It must stop, and not go on with one copy."""
    node = stage.named(variant)[1]
    folder = mirrors.folder(node, "mirror") if variant == "bank" else Path(node.data)
    away = folder.rename(stage.rig.folder / "data" / "away")
    folder.mkdir()
    await expect(lambda: not node.is_alive(), f"{node} stops", 90)
    verdict(not list(folder.glob("*.log")), "it has written its log to the bare folder")
    shutil.rmtree(folder)
    away.rename(folder)
    stage.rig.start([node])
    await stage.ready()
    return "it stops, and starts again on its own disk"


@story("B18 D27 D30", is_in_ci=False)
async def a_moved_bank_is_lied_to(stage: Stage) -> str:
    """Both its folders are copied while a sale and a stray payment arrive. One archive then lies, and one is down."""
    rig, bank, (payer, shop) = stage.rig, stage.named("bank")[1], await stage.customers()
    liar, absent, _ = stage.named("archive")
    await stage.stop(bank, *stage.named("delivery"))
    for folder in (mirrors.folder(bank, copy) for copy in ("orders", "mirror")):
        shutil.copytree(folder.rename(f"{folder}.old"), folder)
    await stage.pay(payer, shop, 7)
    await stage.pay(payer, Customer(stage.session, bank=1), 50)
    await need(lambda: stage.has_balance(payer, FUNDS - 57), "the payer's bank has counted both")
    rig.kill([absent])
    stage.configure(bank, "pay_back", None)
    rig.start([bank], rig.edited_config(bank, {}, {liar.http: lying_archive(liar.http)}))
    await stage.pay(payer, shop, 100)
    await expect(lambda: stage.has_balance(shop, 107), "both sales are credited")
    await expect(lambda: stage.has_balance(payer, FUNDS - 107), "the stray payment goes back")
    return "it credits both sales, and pays the stray payment back"


@story("B21 D18 D28", is_in_ci=False)
async def a_busy_banks_mirror_loses_two_files(stage: Stage) -> str:
    """The bank must repair them while it takes ten deposits a second, and then come back from that mirror alone."""
    bank, customer, names = stage.named("bank")[0], await Customer(stage.session, bank=0).open(), itertools.count()
    mirror, account = mirrors.folder(bank, "mirror"), str(customer.account)

    async def has_three_files() -> bool:
        lines = (json.dumps({"deposit": account, "name": str(next(names)), "amount": "1"}) for _ in range(10_000))
        await fetch("POST", f"{bank.http}/v1/orders", "\n".join(lines).encode(), stage.session.tokens[0], 120)
        return len(list(mirror.glob("*.log"))) >= 3

    async def is_repaired() -> bool:
        await asyncio.gather(deposit(stage.session, account, str(next(names)), 1), asyncio.sleep(0.07))
        return all(file.exists() for file in lost)

    await need(has_three_files, "the journal has three files", 400)
    await stage.stop(bank)
    stage.rig.start([bank])
    await stage.ready(bank)
    # The round that began with the bank has read the old files by then.
    await asyncio.sleep(5)
    for file in (lost := sorted(mirror.glob("*.log"))[:2]):
        file.unlink()
    await expect(is_repaired, "both files are repaired", 90)
    verdict(await gauge(bank.http, "tallyline_bank_lost_files") == 0, "a file counts as lost from both copies")
    balance = await stage.balance(customer)
    await stage.stop(bank)
    stage.rig.wipe([bank])
    stage.rig.start([bank])
    await expect(lambda: stage.has_balance(customer, balance or -1), "the bank comes back from its mirror")
    return f"both files were repaired, and all {balance} deposits came back"


@story("D16 D44", is_in_ci=False)
async def a_banks_old_draft_is_completed(stage: Stage) -> str:
    """It has joined at another index meanwhile, and must start there again with a network file that has both."""
    rig, session, west = stage.rig, stage.session, stage.rig.folder / "west"
    amending.sign(rig, abandoned := amending.draft_a_bank(rig, "west"))
    amending.propose(rig, "--add", west / "public.toml", "--index", 3)
    amending.propose(rig, "--resume", 3)
    bank = amending.start_added(rig, "bank", 3, west)
    session.network.banks += [None, bank.http]
    session.tokens[3] = (west / "bank.token").read_text().strip()
    await stage.ready(bank)
    customer = await Customer(session, bank=3).open(500)
    amending.complete(rig, abandoned)
    await stage.stop(bank)
    amending.start_added(rig, "bank", 3, west)
    await expect(lambda: stage.has_balance(customer, 500), "the bank starts with its books")
    return "it starts at the index that it uses"


@story("D65 D28", is_in_ci=False)
async def limits_and_closings_outlast_a_banks_disks(stage: Stage) -> str:
    """Both go back to before the orders. Then come late copies of earlier orders, and payments by old allowances."""
    session, bank, shop = stage.session, stage.named("bank")[0], await Customer(stage.session, bank=1).open()
    purses = limited, closed = [await Purse(session, name, False, bank=0).open() for name in ("limited", "closed")]
    folders = [mirrors.folder(bank, copy) for copy in ("orders", "mirror")]
    async with stage.trading():
        verdict(all([await it.pay(shop.account, 30, "first", 60) for it in purses]), "an open account cannot pay")
        stage.rig.copy_at_one_instant([bank], folders)
        generation = (await insist(session, limited.account))["generation"]
        generous = "PUT", f"/daily-limit?replaces={generation}", {"amount": "9000"}
        await insist(session, limited.account, *generous)
        await change(session, limited.account, "PUT", "/daily-limit", {"amount": "100"})
        await insist(session, closed.account, "DELETE")
        stage.rig.kill([bank])
        for folder in folders:
            shutil.rmtree(folder)
            Path(f"{folder}.old").rename(folder)
        stage.rig.start([bank])
        await stage.ready(bank)
        await ask_bank(session, limited.account, *generous)
        closing = (await insist(session, closed.account))["generation"]
        for reopening in (("PUT", ""), ("DELETE", f"/frozen?replaces={closing}")):
            await ask_bank(session, closed.account, *reopening)
        for purse, amount in ((limited, 71), (closed, 1)):
            await session.submit(purse.owner.sign(shop.account, 5000, 500), 0)
            verdict(not await purse.pay(shop.account, amount, "too much", 3), f"{purse.name} pays {amount}")
        verdict(await limited.pay(shop.account, 70, "the rest", 60), "the rest of the limit cannot be paid")
    await expect(lambda: stage.has_balance(shop, 130), "the shop has just what was allowed")
    return "one account pays just its limit, and the closed one nothing"
