"""Validators' seats pass to new operators. No network file is updated, but for the newcomers' own."""

import asyncio
import base64
import contextlib
import shutil
import tomllib
from collections.abc import Callable
from pathlib import Path

from ..journal import SECOND, now
from ..protocol.log import Record
from ..protocol.payment import Payment
from ..protocol.signatures import SecretKey
from ..protocol.wire import Decoder, decode, integer
from ..record.auditor import key_in
from ..record.customer import Customer
from ..record.direct import bundle, greet, place, vote_in
from ..record.http import gauge
from ..record.impostors.forgery import signed_yes
from ..record.purse import Purse
from ..rig import Node, amending
from ..rig.handover import Handover
from .keys import Keys, keys_of
from .nodes import open_doors
from .registry import story
from .stage import Stage, expect, need, verdict

LIAR = 5
FOLLOW, RECORD, OVERLAPPING_VOTES = b"\2", 3, b"\2\4"


async def answer_of(stage: Stage, validator: Node, payment: Payment) -> bytes:
    with contextlib.closing(await greet(stage.session.network, validator.settings()["listen"])) as link:
        link.send(b"\1" + bundle(payment))
        return await link.receive()


async def says_yes(stage: Stage, validator: Node, payment: Payment) -> bool:
    stage.session.learn_keys()
    cast = vote_in(stage.session.network, payment, await answer_of(stage, validator, payment))
    return bool(cast and cast.is_yes)


async def terms_served(stage: Stage, validator: Node, end: int) -> set[int]:
    """The terms of the keys that have signed the log before `end`, as the validator serves it."""
    network, terms, sequence = stage.session.network, set[int](), -1
    with contextlib.closing(await greet(network, validator.settings()["listen"])) as link:
        link.send(FOLLOW + b"\0" + integer(max(0, end - 100)))
        while sequence + 1 < end:
            message = Decoder(await link.receive())
            verdict(message.integer() == RECORD, f"{validator} does not serve the log that it has inherited")
            verdict((record := Record.decode(message)).holds(network), f"{validator} serves a false record")
            terms, sequence = terms | {record.seal.term}, record.seal.sequence
    return terms


async def has_new_holders_seal(stage: Stage, archive: Node, seat: int, end: int) -> bool:
    records = (await stage.get(archive, f"validators/{seat}/log?from={end}&limit=1")).body.get("records")
    return bool(records) and decode(base64.b64decode(records[0]), Record.decode).seal.term > 0


async def blamed(stage: Stage, signers: list[Keys], rivals: list[Payment]) -> str | None:
    """Whom `verify` names, if these keys give each of the rivals a yes."""
    network, file = stage.session.network, stage.rig.folder / "rivals.evidence"
    yeses = (
        it.encode() + place(it) + signed_yes(network, keys.signing, keys.signer, 2**30, it)
        for keys, it in zip(signers, rivals)
    )
    file.write_bytes(b"TLY1" + network.id + OVERLAPPING_VOTES + b"".join(yeses))
    amended = await asyncio.to_thread(amending.fetch, stage.rig)
    holder: str | None = (await stage.command("verify", file, "--kind", "evidence", network=amended))["holder"]
    return holder


def copy_both(stage: Stage, handover: Handover) -> list[Path]:
    """The holder's two disks as they are now, while it votes."""
    folders = [Path(node.data) for node in handover.nodes]
    stage.rig.copy_at_one_instant(handover.nodes, folders)
    return [Path(f"{folder}.old") for folder in folders]


def spoilt(halted: Path) -> dict[str, list[Path]]:
    """Copies whose seals are all as they were handed over."""
    undrafted, rotten = (Path(shutil.copytree(halted, f"{halted}.{it}")) for it in ("undrafted", "rotten"))
    for name in ("signed-drafts", "amendments/signed"):
        (undrafted / name).unlink()
    damage_a_bundle(rotten, -1)
    return {"without its drafts": [undrafted], "with a damaged bundle": [rotten]}


def damage_a_bundle(folder: Path, which: int) -> bytes:
    """Flips a byte in one of the log's bundles, and returns the bytes that are thereby gone."""
    file = min(folder.glob("*.log"))
    data, at, ends = bytearray(file.read_bytes()), 0, list[int]()
    while any(sizes := [int.from_bytes(data[at + 20 + 8 * it : at + 24 + 8 * it], "little") for it in range(3)]):
        at += 48 + sum(sizes)
        ends += [at] if sizes[2] > 100 and at <= len(data) else []
    gone = bytes(data[ends[which] - 64 : ends[which]])
    data[ends[which] - 10] ^= 255
    file.write_bytes(data)
    return gone


async def refuses_stale_copies(handover: Handover, stale: Path) -> None:
    halted, spliced = Path(handover.leaver.data), Path(shutil.copytree(stale, f"{stale}.spliced"))
    shutil.copy(f"{halted}/handover", spliced)
    copies = {"from before the halt": [stale], "with an old log": [spliced], "half put back": [halted, stale]}
    for what, layers in (copies | spoilt(halted)).items():
        taken = await asyncio.to_thread(handover.take_over, *layers)
        verdict(taken.returncode == 2 and "copy its whole data folder" in taken.stderr, f"a copy {what}: {taken}")
        started = amending.command(
            handover.rig, "validator", "--config", handover.member / "validator.toml", must_succeed=False
        )
        verdict(started.returncode != 0, f"the newcomer starts on a copy {what}")


async def take_the_seat(stage: Stage, handover: Handover, stale: Path, copies_for_witness: bool) -> None:
    await expect(lambda: not handover.nodes[0].is_alive(), f"{handover.leaver} halts")
    said = stage.rig.last_words(str(handover.leaver))
    verdict("its seat has passed" in said, f"{handover.leaver} ends with {said}")
    await refuses_stale_copies(handover, stale)
    taken = await asyncio.to_thread(handover.take_over, handover.leaver.data)
    verdict(not taken.returncode, f"{handover.name} cannot take over: {taken.stderr}")
    await asyncio.to_thread(handover.start, copies_for_witness)
    await stage.ready(*handover.nodes)


async def stays_halted(stage: Stage, handover: Handover) -> None:
    """The old operator starts it as it is, and then with both disks from before it left."""
    nodes, bequest = [handover.leaver, handover.leavers_witness], Path(handover.leaver.data, "handover")
    for is_put_back in (False, True):
        if is_put_back:
            stage.rig.roll_back(nodes)
            bequest.unlink(missing_ok=True)
        stage.rig.start(nodes)
        await expect(lambda: not handover.leaver.is_alive(), "the old validator stops again")
        stage.rig.kill(nodes)
        verdict(Path(handover.leaver.data, "HALTED").exists(), "the old validator has not halted for good")
    verdict(not bequest.exists(), "it has made an old copy fit to take over")


@story("D66 D60", options=("--private",))
async def a_seat_passes_from_a_holder_that_hears_nothing(stage: Stage) -> str:
    """It runs on as if it meant to stay, so it must be shut out, and no archive gets the end of its log from it."""
    rig, (payer, shop), (validator,) = stage.rig, await stage.customers(), stage.named("validator", 2)
    founder, handover = keys_of(stage, 0)[2], Handover(rig, 2, "east")
    name = tomllib.loads(rig.network.read_text())["validators"][2]["name"]
    others = stage.named("archive") + stage.named("validator", 0, 1)
    unreachable = {url: "http://127.0.0.1:1" for url in stage.session.network.archives + stage.session.network.gateways}
    await stage.stop(validator)
    rig.start([validator], rig.edited_config(validator, {}, unreachable))
    (ignoring := rig.folder / "ignoring.toml").write_text(
        rig.network.read_text().replace(validator.settings()["listen"], "127.0.0.1:1")
    )
    await stage.ready(validator)

    async def is_admitted(key: SecretKey) -> set[bool]:
        return set((await open_doors(stage, key, others)).values())

    async with stage.trading():
        verdict(await is_admitted(founder.link) == {True}, "a member cannot read the network")
        await asyncio.to_thread(amending.sign, rig, draft := await asyncio.to_thread(handover.draft))
        stale, _ = copy_both(stage, handover)
        rivals = [payer.sign(shop.account, 0, amount) for amount in (1, 2)]
        await need(lambda: says_yes(stage, validator, rivals[0]), "the holder votes until the seat has passed", 0)
        await stage.session.deliver(rivals[0])
        await asyncio.to_thread(amending.command, rig, "amendment", "publish", "--network", ignoring, draft)
        await expect(
            lambda: stage.metric_is(validator, "validator_clients", 0), "every node hangs up on the old holder"
        )
        await stage.let_payments_pass()
        verdict(await is_admitted(founder.link) == {False}, "the old holder can still read the network")
        end = int(await gauge(validator.http, "tallyline_validator_next_sequence") or 0)
        rig.kill([validator])
        rotten = damage_a_bundle(Path(validator.data), 0)
        rig.start([validator])
        await take_the_seat(stage, handover, stale, copies_for_witness=False)
        left = (file.read_bytes() for file in Path(handover.leaver.data).glob("*.log*"))
        verdict(any(rotten in it for it in left), "the holder hands over damage that its witness could have mended")

        heir = Keys(2, 1, *(key_in(handover.member / "validator.key", it) for it in ("signing", "link")))
        verdict(await is_admitted(heir.link) == {True}, "the newcomer cannot read the network")
        verdict(not await says_yes(stage, validator, rivals[1]), "the newcomer has forgotten the founder's vote")
        again = await answer_of(stage, validator, rivals[0])
        verdict(len(again) < 64, f"the newcomer signs a vote that it has inherited: {again.hex()}")
        verdict(await says_yes(stage, validator, payer.sign(shop.account, 5, 1)), "the newcomer does not vote")
        verdict(await terms_served(stage, validator, end) == {0}, "the newcomer signs the log that it has inherited")
        for lost in (validator, handover.nodes[1], validator):
            rig.kill([lost])
            rig.wipe([lost])
            rig.start([lost])
            await stage.ready(*handover.nodes)
        verdict(await terms_served(stage, validator, end) == {0}, "the inherited log is lost with one disk")
        now_at = int(await gauge(validator.http, "tallyline_validator_next_sequence") or 0)
        for archive in stage.named("archive"):
            await expect(lambda: has_new_holders_seal(stage, archive, 2, now_at), f"{archive} follows the newcomer")
        await stays_halted(stage, handover)
    await stage.audit(*stage.named("archive", 0))
    names = [await blamed(stage, signers, rivals) for signers in ([founder] * 2, [founder, heir], [heir] * 2)]
    return verdict(names == [name, None, "east"], f"evidence by the founder, by both and by the newcomer names {names}")


async def replace_the_founders(stage: Stage) -> str:
    """Before each handover a cheat pays, and afterwards spends the same money again. One holder says yes to both."""
    rig, session, (cheat, shop) = stage.rig, stage.session, await stage.customers()
    liar, name = keys_of(stage, 0)[LIAR], tomllib.loads(rig.network.read_text())["validators"][LIAR]["name"]
    purses = [await Purse(session, "customer", sdk, bank=1).open() for sdk in (False, True)]
    bob, receipts, away_s, reports = await stage.account("bob"), list[Path](), list[float](), []

    def load_is_heard() -> Callable[[], bool]:
        (log := rig.folder / "logs" / "load.log").write_text("")
        return lambda: "confirmed" in log.read_text()

    async def pay_bills(bill: str) -> None:
        for purse in purses:
            await stage.pay_bill(purse, bob, bill)
            receipts.append((rig.folder / "bill.receipt").rename(rig.folder / f"{len(receipts)}.receipt"))

    async def hand_over(seat: int, payer: Customer, is_loaded: Callable[[], bool]) -> None:
        handover = await asyncio.to_thread(Handover, rig, seat, f"newcomer-{len(away_s)}")
        stale, _ = copy_both(stage, handover)
        await asyncio.to_thread(amending.sign, rig, draft := await asyncio.to_thread(handover.draft))
        await need(is_loaded, "the load has begun")
        paid, began = await stage.pay(payer, shop, 10), now()
        await asyncio.to_thread(amending.command, rig, "amendment", "publish", "--network", rig.network, draft)
        await take_the_seat(stage, handover, stale, copies_for_witness=seat % 2 == 0)
        away_s.append(round((now() - began) / SECOND, 1))
        rival = payer.sign(shop.account, paid.offset, 9)
        yeses = [str(it) for it in stage.named("validator") if await says_yes(stage, it, rival)]
        verdict(not yeses, f"{yeses} would join the liar in spending money twice")
        accused = await blamed(stage, [liar] * 2, [paid, rival])
        verdict(accused == name, f"the liar's two yeses are blamed on {accused}")
        await pay_bills(f"after-{handover.name}")
        await stays_halted(stage, handover)

    async with stage.trading():
        await pay_bills("before")
        # The last newcomer passes its seat on too, while it still has the founder's entries.
        for seed, seat in enumerate((*range(6), 5), 1):
            load = stage.load(2000, 20, "--seed", seed)
            reports.append((await asyncio.gather(load, hand_over(seat, cheat, load_is_heard())))[0])
    for receipt in receipts:
        await stage.command("verify", receipt)
    rig.kill(emptied := stage.named("archive", 0))
    rig.wipe(emptied)
    rig.start(emptied)
    await stage.ready(*emptied)
    for archive in stage.named("archive"):
        await stage.audit(archive)
    await stage.command("settle", "--statements", "books")
    paid, slowest = sum(it["honest_confirmed"] for it in reports), [round(it["max_ms"] or 1e9) for it in reports]
    verdict(paid == sum(it["honest"] for it in reports), f"only {paid} payments were confirmed")
    seen = (
        f"of {paid} payments, the slowest at each handover took {slowest} ms, and the seats were empty for {away_s} s"
    )
    return verdict(max(slowest) <= 1000, seen)


@story("D66 B6", is_timed=True)
async def all_founders_leave_an_open_network(stage: Stage) -> str:
    return await replace_the_founders(stage)


@story("D66 B6", is_timed=True, options=("--private",))
async def all_founders_leave_a_closed_network(stage: Stage) -> str:
    return await replace_the_founders(stage)
