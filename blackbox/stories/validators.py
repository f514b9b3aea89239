"""A validator and its witness, whose disks fill up, lose a file or rot."""

import asyncio
import shutil
from pathlib import Path

from ..record.http import call
from ..rig import Node, amending
from ..rig.disks import SmallDisk
from .registry import story
from .stage import Stage, expect, flip, need, verdict


async def votes(stage: Stage, validator: Node) -> None:
    """In a quorum that needs it."""
    stage.rig.kill(other := stage.named("validator", validator.index + 1))
    await stage.let_payments_pass()
    stage.rig.start(other)


@story("D16 D17 D19", variants=("validator", "witness"), is_in_ci=False)
async def full_disk_is_pruned_by_a(stage: Stage, variant: str) -> str:
    """Another program fills it while the validator restarts, after it has signed a draft. Most archives are away."""
    rig, (validator,), (node,) = stage.rig, stage.named("validator", 0), stage.named(variant, 0)
    await stage.stop(node)
    for key, value in {"segment_kib": "4", "reserve_mib": "1"}.items() if variant == "witness" else ():
        stage.configure(node, key, value)
    disk = SmallDisk(rig, node)
    rig.start([node])
    stage.prune_soon(3600, reserve_mib=1)
    amending.command(rig, "amendment", "propose", "--network", rig.network, "--suspend", 1, "--out", "draft.json")
    amending.sign(rig, "draft.json")
    await stage.stop(*(away := stage.named("archive", 1, 2)))
    await stage.load(4000, 5)
    async with stage.trading():
        rig.kill([validator])
        if node is validator:  # Its log has set aside more than the reserve, and would give that back.
            disk.release_what_is_reserved()
        disk.fill()
        rig.start([validator])
        await expect(lambda: stage.metric_is(validator, "validator_first_sequence", 0), "it starts, and prunes nothing")
        await stage.let_payments_pass()
        verdict(not validator.is_ready(), "it is ready with a full disk")
        rig.start(away)
        await stage.ready()
        await votes(stage, validator)
    await stage.audit(away[0])
    return "it starts, prunes once the archives are back, and votes again"


@story("B21 D10 D18", is_in_ci=False)
async def a_witness_loses_its_oldest_file(stage: Stage) -> str:
    """Then its validator is put back from a backup which has that file, and then loses its disk."""
    rig, (validator,), (witness,) = stage.rig, stage.named("validator", 0), stage.named("witness", 0)
    await stage.stop(witness)
    stage.configure(witness, "segment_kib", "4")
    rig.start([witness])
    rig.reconfigure([validator], "tuning", {"segment_kib": 4}, {"retention_s = 60": "retention_s = 3600"})
    async with stage.trading():
        await stage.stop(validator)
        shutil.copytree(validator.data, f"{validator.data}.old")
        rig.start([validator])
        await stage.ready(validator)
        await stage.let_payments_pass()
        await stage.stop(witness)
        min(Path(witness.data).glob("*.log")).unlink()
        rig.start([witness])
        for replace in (rig.roll_back, rig.wipe):
            await stage.ready(witness, validator, witness)
            await stage.stop(validator)
            replace([validator])
            rig.start([validator])
        await stage.ready(validator)
        verdict(await stage.metric_is(validator, "validator_first_sequence", 0), "its log has lost its start")
        await votes(stage, validator)
    return "it comes back both times with its whole log"


@story("D10 D18 D44", is_in_ci=False)
async def the_record_of_drafts_rots(stage: Stage) -> str:
    """At the witness. Twenty seconds later the validator loses its disk, and is asked to sign a rival draft."""
    rig, (validator,), (witness,) = stage.rig, stage.named("validator", 5), stage.named("witness", 5)

    def signs(draft: Path) -> bool:
        sign = "amendment", "sign", "--config", validator.argv[-1], draft
        return not amending.command(rig, *sign, must_succeed=False).returncode

    west, east = (amending.draft_a_bank(rig, name) for name in ("west", "east"))
    await need(lambda: signs(west), "it signs the first", 0)
    flip(file := Path(witness.data, "amendments", "signed"), file.stat().st_size - 1)
    await asyncio.sleep(20)
    await stage.ready(validator, witness)
    await stage.stop(validator)
    rig.wipe([validator])
    rig.start([validator])
    await stage.ready(validator, witness)
    return verdict(not signs(east) and signs(west), "it signs only the first draft")


@story("B20 D22 D25 D31", is_in_ci=False)
async def every_copy_of_a_sales_bundle_rots(stage: Stage) -> str:
    """Before any archive has read it, and behind the checkpoints. Its payee then posts the receipt."""
    rig, (payer, shop), (filler, sink) = stage.rig, await stage.customers(), await stage.customers()
    stage.prune_soon(3600)
    await stage.stop(*stage.named("bank"), *stage.named("delivery"), *stage.named("archive"))
    sale = await stage.pay(payer, shop, 100)
    for _ in range(600):
        await stage.pay(filler, sink)
    await stage.stop(*(pairs := stage.named("validator") + stage.named("witness")), *stage.named("gateway"))
    for file in (file for node in pairs for file in Path(node.data).glob("*.log")):
        if (at := file.read_bytes().find(sale.signature)) >= 0:
            flip(file, at)
    rig.start(list(rig.nodes.values()))
    await need(lambda: stage.has_balance(sink, filler.offset), "the later payments are credited", 30)
    await need(lambda: stage.has_balance(shop, 0), "the sale is not", 0)

    async def is_taken() -> bool:
        url = f"{stage.session.network.archives[0]}/v1/receipts"
        return (await call("POST", url, {"proof": stage.session.receipts[sale]})).status == 200

    await expect(is_taken, "an archive takes the receipt")
    await expect(lambda: stage.has_balance(shop, 100), "the sale is credited")
    return "the sale is credited"
