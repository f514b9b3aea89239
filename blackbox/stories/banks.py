"""Banks whose two copies disagree or are both damaged, and disks that hang."""

import shutil
from pathlib import Path

from ..rig import Node, mirrors
from .registry import story
from .stage import Stage, comes_true, expect, flip, verdict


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
        await refuses(stage, bank, "the books are damaged")
        (data / "books").rename(rig.folder / "data" / "books-aside")
        rig.start([bank])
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
