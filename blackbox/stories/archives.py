"""Archives that lose their disks, or parts of them."""

import asyncio
import shutil
import signal
from collections import Counter
from pathlib import Path

from ..nowhere import nowhere
from ..protocol.account import Account
from ..protocol.payment import Payment
from ..protocol.wire import sized
from ..record.customer import Customer
from ..record.direct import greet
from ..record.impostors.validator import bundle_of
from ..rig import Node
from .registry import story
from .stage import Stage, expect, flip, need, verdict


def rot(archive: Node, payment: Payment) -> None:
    """One bit of its first copy in the journal."""
    file = max(Path(archive.data).glob("journal/*.journal"))
    flip(file, file.read_bytes().index(payment.signature))


def remove_index(archive: Node) -> None:
    shutil.rmtree(Path(archive.data) / "index")


async def pruned_sale(stage: Stage) -> Payment:
    sale = stage.sales[-1]
    for archive in stage.named("archive"):
        await need(lambda: stage.confirms(archive, sale), "every archive has the sale")
    await stage.outlast_retention()
    return sale


async def replace_disk(stage: Stage, archive: Node) -> None:
    stage.rig.kill([archive])
    stage.rig.wipe([archive])
    stage.rig.start([archive])


async def lose_history(stage: Stage) -> None:
    """After `prune_soon`. Validators prune all there is so far, and each archive loses its disk and skips that."""
    async with stage.trading():
        await stage.outlast_retention()
    await stage.stop(*(archives := stage.named("archive")))
    stage.rig.wipe(archives)
    for archive in archives:
        stage.configure(archive, "skip_lost_history", "true")
    stage.rig.start(archives)
    await stage.ready(*archives)


async def give(stage: Stage, validator: Node, bundle: list[Payment]) -> None:
    link = await greet(stage.session.network, validator.settings()["listen"])
    root, body = bundle_of(bundle)
    link.send(b"\1" + root + sized(body))
    await link.receive()
    link.close()


@story("B20 D18 D20")
async def archives_are_mended_as_documented(stage: Stage) -> str:
    """Each row of "A lost disk" that should lose nothing, while only the archives have the history."""
    rig, (first, second, third) = stage.rig, stage.named("archive")
    stage.prune_soon(3)
    async with stage.trading():
        await stage.stop(second)
        file = max((Path(second.data) / "index").iterdir(), key=lambda it: it.stat().st_size)
        for at in range(0, file.stat().st_size, 512):
            flip(file, at)
        await stage.start(second, "building the index from the journal")
        await stage.ready(second)

        has_mended = stage.hears(second, "mended the journal")
        rot(second, await pruned_sale(stage))
        await expect(has_mended, "a running archive mends its journal")
        await expect(lambda: stage.metric_is(second, "archive_damaged", 0), "the alarm ends")

        sale = await pruned_sale(stage)
        rig.kill([second])
        rot(second, sale)
        remove_index(second)
        await stage.start(second, "salvaged")
        await stage.ready(second)
        await stage.audit(second)

        sale = await pruned_sale(stage)
        rig.signal([first, second, third], signal.SIGSTOP)
        await need(lambda: all(archive.is_frozen() for archive in stage.named("archive")), "they stand still")
        backup = shutil.copytree(Path(third.data) / "journal", rig.folder / "data" / "backup")
        others_mend = [stage.hears(other, "mended the journal") for other in (second, third)]
        for archive in (first, second, third):
            rot(archive, sale)
        rig.signal([first, second, third], signal.SIGCONT)
        await expect(lambda: stage.metric_is(first, "archive_damaged", 1), "the alarm is raised")
        rig.kill([first])
        remove_index(first)
        await stage.start(first, "damage holds up a log")
        shutil.copytree(backup, Path(first.data) / "damaged-9")
        await stage.stop(first)
        rig.start([first])
        await stage.ready(first)
        await stage.audit(first)
        await expect(lambda: all(mends() for mends in others_mend), "the others mend their journals from it")

        for archive in (first, second, third):
            await replace_disk(stage, archive)
            await stage.ready(archive)
            await expect(lambda: stage.metric_is(archive, "archive_peers_not_copied", 0), f"{archive} has refilled")
        await stage.audit(first)

        # Every disk is lost. There is one old copy, and the validators have what came after it.
        await stage.outlast_retention()
        rig.kill([second, third])
        rig.snapshot([first])
        await stage.let_payments_pass()
        rig.kill([first])
        rig.wipe([first, second, third])
        rig.start([first, second, third])
        await stage.let_payments_pass()
        verdict(not any(archive.is_ready() for archive in stage.named("archive")), "one is ready with no history")
        rig.kill([first])
        rig.roll_back([first])
        rig.start([first])
        await stage.ready()
    await stage.audit(third)
    return f"{len(stage.sales)} sales were each credited once, and are all in the archives"


@story("D20 D21 D26 D27")
async def history_is_skipped_as_documented(stage: Stage) -> str:
    """One entry rots in every archive, and later every archive loses its disk. Payments and settlement go on."""
    rig, archives = stage.rig, stage.named("archive")

    async def settle() -> None:
        """With most archives stopped, nothing more is pruned."""
        await stage.stop(*archives[::2])
        sources = "--from", "validators", "--from", archives[1]
        await stage.command("settle", "--statements", "books", "--skip-lost-history", *sources)
        await stage.stop(archives[1])

    async def skip() -> None:
        for value in ("true", None):
            for archive in archives:
                await stage.stop(archive)
                stage.configure(archive, "skip_lost_history", value)
                rig.start([archive])
            await stage.ready(*archives)

    stage.prune_soon(5)
    async with stage.trading(25):
        sale = await pruned_sale(stage)
        await settle()
        for archive in archives:
            rot(archive, sale)
            remove_index(archive)
        rig.start(archives[1:])
        await stage.start(archives[0], "damage holds up a log")
        await skip()
        await stage.outlast_retention()
        await settle()
        rig.wipe(archives)
        rig.start(archives)
        await skip()
        for archive in archives:
            logs = (await stage.get(archive, "status")).body["validators"]
            verdict(all(log["whole_since"] for log in logs), f"{archive} does not show each hole")
    for archive in archives:
        await expect(lambda: stage.confirms(archive, *stage.sales[-100:]), f"{archive} has the later sales")
    await stage.command("settle", "--statements", "books", "--skip-lost-history")
    await stage.command("settle", "--statements", "books", "--check")
    return f"{len(stage.sales)} sales were each credited once"


@story("B20 D19 D20", variants=("refill", "salvage"))
async def scattered_bundles(stage: Stage, variant: str) -> str:
    """Sales' bundles have rotted. Some are lost for good, some are only at validator 5, and some only at validator 4.

    An archive that may skip, and is killed and paused by chance like those two, must get all that anyone still has.
    """
    rig, validators, (own, *others) = stage.rig, stage.named("validator"), stage.named("archive")
    (payer, shop), (filler, sink), rotten, whole = await stage.customers(), await stage.customers(), [], []

    async def sell(count: int) -> list[Payment]:
        """Each is in records of its own, so that no skip takes another sale with it."""
        sales = [await asyncio.sleep(0.3) or await stage.pay(payer, shop) for _ in range(2 * count)]
        for archive in (own, *others):
            await need(lambda: stage.confirms(archive, *sales), "every archive has the sales")
        rotten.extend(sales[::2])
        whole.extend(sales[1::2])
        return sales[::2]

    async def fill(until: asyncio.Future[None]) -> list[Payment]:
        paid = []
        while not (await asyncio.wait([until], timeout=0.02))[0]:
            paid.append(await stage.pay(filler, sink))
        await until
        return paid

    async def retain(validator: Node) -> None:
        await stage.stop(validator)
        stage.configure(validator, "retention_s", "3600")
        rig.start([validator])
        await stage.ready(validator)

    async def strike() -> None:
        for _ in range(7):
            await asyncio.sleep(stage.chance.uniform(0, 4))
            rig.signal([node := stage.chance.choice([*validators[4:], *validators[4:], own])], signal.SIGSTOP)
            await asyncio.sleep(stage.chance.uniform(0, 3))
            if stage.chance.random() < 0.5:
                rig.signal([node], signal.SIGCONT)
            else:
                rig.kill([node])
                rig.start([node])
                await stage.ready(*validators[4:])

    stage.prune_soon(1)
    await sell(3)
    await fill(asyncio.create_task(stage.outlast_retention()))
    await retain(validators[5])
    whole += await sell(4)
    await fill(asyncio.create_task(stage.outlast_retention(validators[:5])))
    await retain(validators[4])
    await stage.stop(validators[5])
    whole += await sell(4)
    await fill(asyncio.create_task(stage.outlast_retention(validators[:4])))
    # These would serve some from memory.
    await stage.stop(own, *others, *validators[:4], *stage.named("gateway"))
    for archive in others + [own] * (variant == "salvage"):
        for sale in rotten:
            rot(archive, sale)
    rig.start([*validators[:4], validators[5], *stage.named("gateway"), *others])
    await stage.ready(*validators)
    remove_index(own) if variant == "salvage" else rig.wipe([own])
    stage.configure(own, "skip_lost_history", "true")
    rig.start([own])
    later = await fill(asyncio.create_task(strike()))
    await stage.ready(own)
    await expect(lambda: stage.confirms(own, *whole, *later[-5:]), "it confirms every sale that somebody still had")
    return f"it confirms all {len(whole)} sales that somebody still had"


@story("B2 B19 D21 D23")
async def an_archive_keeps_coming_back(stage: Stage) -> str:
    """Empty, on a backup or with no index, while a validator and the other archives are up, down, paused or late.

    Each sale has its votes in five bundles, and a dead rival. No answer may be less than before without a `horizon`.
    """
    rig, chance, validators, (own, *others) = stage.rig, stage.chance, stage.named("validator"), stage.named("archive")
    (payer, shop), fates, answers = await stage.customers(), {}, Counter()

    async def pay(count: int) -> None:
        offsets, odd = [payer.claim(1) for _ in range(count)], chance.choice(validators)
        sales, rivals = ([payer.sign(shop.account, at, 1, reference=it) for at in offsets] for it in (b"sale", b"no"))
        await asyncio.gather(*(give(stage, v, chance.sample(rivals if v is odd else sales, count)) for v in validators))
        fates.update({sale.id: "confirmed" for sale in sales} | {rival.id: "dead" for rival in rivals})

    async def listing(path: str) -> list[str] | None:
        ids, cursor = [], ""
        while cursor is not None:
            page = await stage.get(own, f"{path}&limit=500&cursor={cursor}")
            if page.status != 200 or page.body["horizon"]:
                return None
            ids += [row["id"] for row in page.body["payments"] if row["state"] == "confirmed" and row["id"] in fates]
            cursor = page.body["next"]
        return sorted(ids)

    async def position() -> int | None:
        page = await stage.get(own, "positions")
        return int(page.body["banks"][1]["received"]) if page.status == 200 and not page.body["horizon"] else None

    async def state(id: str) -> str | None:
        page = await stage.get(own, f"payments/{id}")
        return page.body.get("state", "unknown") if page.status in (200, 404) and not page.body.get("horizon") else None

    def questions() -> list[tuple]:
        """Each with its right answer."""
        sales = sorted(id for id, fate in fates.items() if fate == "confirmed")
        lists = {"incoming": f"accounts/{shop.account}/payments?direction=incoming"}
        lists["outgoing"] = f"accounts/{payer.account}/payments?direction=outgoing"
        lists["search"] = f"payments?reference={b'sale'.hex()}"
        asked = [(kind, lambda path=path: listing(path), sales) for kind, path in lists.items()]
        asked += [("status", lambda id=id: state(id), fates[id]) for id in chance.sample(sorted(fates), 4)]
        return [*asked, ("position", position, len(sales))]

    async def has_caught_up() -> bool:
        page = await stage.get(own, "status")
        return page.status == 200 and page.body["ready"]

    async def has_everything() -> bool:
        return all([await ask() == right for _, ask, right in questions()])

    async def watch(kind: str, ask, right, wrong: list[str]) -> None:
        while True:
            answers[kind] += (answer := await ask()) is not None
            if answer not in (None, right):
                wrong.append(f"{kind}: {len(answer) if isinstance(answer, list) else answer}")
            await asyncio.sleep(0.005)

    backup, disks = rig.folder / "data" / "backup", ["empty", "backup", "index", "kept"] * 3
    for disk in disks:
        for _ in range(2):
            await pay(chance.choice([1, 20, 150]))
        await need(has_everything, "the archive has everything")
        fault, theirs = chance.choice(["up", "down", "paused", "late"]), chance.choice(["up", "down", "paused"])
        validator, wrong = chance.choice(validators), []
        down = others * (theirs == "down") + [validator] * (fault in ("down", "late"))
        paused = others * (theirs == "paused") + [validator] * (fault == "paused")
        rig.kill([own, *down])
        rig.signal(paused, signal.SIGSTOP)
        if not backup.exists():
            shutil.copytree(own.data, backup)
        if disk != "kept":
            shutil.rmtree(Path(own.data) / ("index" if disk == "index" else ""))
        if disk == "backup":
            shutil.copytree(backup, own.data)
        rig.start([own])
        watchers = [asyncio.create_task(watch(*question, wrong)) for question in questions()]
        if fault == "late":
            await asyncio.sleep(chance.uniform(0, 3))
            rig.start([down.pop()])
        await expect(has_caught_up, f"{own} answers every kind of question")
        await asyncio.sleep(0.5)
        rig.signal(paused, signal.SIGCONT)
        rig.start(down)
        await stage.ready(own, validator, *others)
        for watcher in watchers:
            watcher.cancel()
        verdict(not wrong, f"disk {disk}, validator {fault}, others {theirs}: {Counter(wrong).most_common(5)}")
    return f"{len(disks)} starts with up to {len(fates)} payments took nothing back in {dict(answers)} answers"


@story("B19 D20 D27 D30 D33 D36", variants=("killed", "frozen", "cut-from-one", "cut-from-all"))
async def restart_with_a_validator(stage: Stage, variant: str) -> str:
    """It stays out while every archive and bank starts again, one archive on an empty folder. All must go on."""
    rig, command, out = stage.rig, stage.command, stage.named("validator")[5]
    archives, banks, alice, bob = (
        stage.named("archive"),
        stage.named("bank"),
        stage.wallet("alice"),
        stage.wallet("bob"),
    )
    payee = (await command("wallet", "balance", *bob))["account"]

    async def pay(amount: int, reference: str, to: str = payee) -> str:
        return (await command("pay", *alice, "--to", to, "--amount", amount, "--reference", reference))["id"]

    async def has(wallet: tuple[str, Path], amount: int) -> None:
        async def holds() -> bool:
            return int((await command("wallet", "balance", *wallet))["spendable"]) == 1_000_000 + amount

        await expect(holds, f"{wallet[1].name} has {amount} more than at first")

    first = await pay(100, "first")
    await has(bob, 100)
    rig.signal([out], {"killed": signal.SIGKILL, "frozen": signal.SIGSTOP}.get(variant, 0))
    rig.kill(archives + banks)
    rig.wipe(archives[:1])
    for archive in {"cut-from-one": archives[:1], "cut-from-all": archives}.get(variant, []):
        archive.argv[-1] = str(rig.edited_config(archive, {}, {out.settings()["listen"]: nowhere()}))
    for bank in banks:
        stage.configure(bank, "pay_back", None)
    rig.start(archives + banks)
    await stage.ready(*archives, *banks)
    await pay(10, "second")
    await has(bob, 110)

    sale = "request", *bob, "--amount", 50, "--reference", "sale"
    await command("pay", *alice, "--request", (await command(*sale))["uri"])
    await command(*sale, "--wait")
    late = "request", *bob, "--amount", 60, "--reference", "late", "--expires-in-s", 2
    reference = (await command(*late))["reference"]
    ended = await stage.session.command(*late, "--wait", timeout_s=120)
    verdict([line["state"] for line in ended["lines"][-1:]] == ["expired"], f"an unpaid request ends with {ended}")
    latecomer = await Customer(stage.session, bank=0).open(60)
    stray = latecomer.sign(Account.parse(payee), 0, 60, reference=reference.encode())
    await stage.session.deliver(stray)
    await expect(lambda: stage.has_balance(latecomer, 0), "the late payment is counted")
    till = rig.spawn("till", [rig.tallyline, "wallet", "watch", *bob, "--network", rig.network])
    await expect(lambda: stage.has_balance(latecomer, 60), "the till pays it back")
    till.terminate()

    shutil.rmtree(alice[1] / "log")
    await command("wallet", "restore", *alice)
    verdict(await pay(100, "first") == first, "a restored wallet pays a bill again")
    await pay(7, "astray", str(Customer(stage.session, bank=1).account))
    await has(alice, -160)
    await command("settle", "--statements", "books")
    await command("settle", "--statements", "books", "--check")
    rig.kill(banks[1:])
    rig.wipe(banks[1:])
    rig.start(banks[1:])
    await stage.ready(*banks)
    await has(bob, 160)
    return "everything goes on"
