"""Follows each procedure of docs/operations.md that should lose nothing, to the letter, on a network under load. Then it counts the money.

    python3 reproductions/money/recovery.py [PROCEDURE...]

Each function below is a row or a section of that page, and expects what the page says. Validators prune after a few seconds, so the archives
soon have the only copies. lost-history.py has the procedures for when those are gone too.
"""

import json
import random
import shutil
import signal
import subprocess
import sys
import time

from rig.judge import reconcile
from rig.network import FOLDER, Bug, Net, Node, Snapshot, empty, expect, flip, frozen, main, must, note, tallyline
from rig.people import Town

PROCEDURES = {}


def procedure(follow):
    PROCEDURES[follow.__name__] = follow
    return follow


def old_copy(town: Town, node: Node, *folders) -> Snapshot:
    with frozen([node.process]):
        snapshot = Snapshot(*folders)
    let_payments_pass(town)
    return snapshot


def let_payments_pass(town: Town) -> None:
    count = lambda: sum(len(it.receipts) for it in town.crowd)
    enough = count() + 100
    expect(lambda: count() > enough, "payments go on")


def audit(net: Net, source: str) -> None:
    if (done := tallyline("audit", "--network", net.file, "--from", source, "--json")).returncode or json.loads(done.stdout)["evidence"]:
        raise Bug(f"an audit of {source} fails, or finds evidence: {done.stderr[-300:]} {done.stdout[:300]}")


def damage_a_payment(town: Town, archives: list[Node]) -> None:
    """One that no validator has any more."""
    payment = town.crowd[0].last
    town.net.outlast_retention()
    for archive in archives:
        file = max((archive.data / "journal").glob("*.journal"))
        flip(file, file.read_bytes().index(payment.signature))


@procedure
def a_tills_takings(town: Town, net: Net):
    shop = town.shops[0]
    expect(lambda: any(it.stat().st_size > 2000 for it in shop.folder.glob("till/*/takings/log/*.log")), "the till has takings")
    with shop.killed():
        for file in shop.folder.glob("till/*/takings/log/*.log"):
            flip(file, file.stat().st_size // 3)
        takings, done = next(shop.folder.glob("till/*/takings")), tallyline("wallet", "watch", *shop.place())
        if "the till is damaged" not in done.stderr or str(takings) not in done.stderr:
            raise Bug(f"a damaged till says {done.stderr}")
        takings.rename(FOLDER / "takings-aside")


@procedure
def a_tills_requests(town: Town, net: Net):
    for shop in town.shops[2:]:
        for folder in (shop.folder, shop.mirror):
            for is_put_back in (False, True):
                snapshot = shop.snapshot(folder)
                let_payments_pass(town)
                with shop.killed():
                    mirrors = [it for it in shop.mirror.iterdir() if it.is_dir()]
                    snapshot.put_back(silently=False) if is_put_back else shop.lose_all_but_the_key() if folder == shop.folder else empty(
                        folder
                    )
                    # A till never makes its mirror again by itself.
                    for mirror in mirrors:
                        mirror.mkdir(exist_ok=True)
                if folder == shop.folder:
                    expect(lambda: "error" not in shop.ask("restore", 30), f"{shop.name} is restored")
                expect(lambda: shop.wake() or shop.has_run_till, "the till has started")


@procedure
def a_wallets_folder(town: Town, net: Net):
    for payer in town.payers[:2]:
        for how in ("key", "backup", "snapshot"):
            snapshot = payer.snapshot(payer.folder)
            let_payments_pass(town)
            with payer.killed():
                payer.lose_all_but_the_key() if how == "key" else snapshot.put_back(silently=how == "snapshot")
            if how != "backup":
                expect(lambda: "error" not in payer.ask("restore", 30), f"{payer.name} is restored")
            bill = {"to": town.payers[3].account, "amount": 5, "reference": f"after-{how}"}
            expect(lambda: payer.ask("pay", 30, **bill).get("state") == "confirmed", f"{payer.name} pays")


@procedure
def upgrade(town: Town, net: Net):
    for node in net.archives + net.banks + net.gateways + [it for pair in zip(net.witnesses, net.validators) for it in pair]:
        if node.role == "witness":
            must("status", "--network", net.file)
        if code := node.stop(signal.SIGTERM):
            raise Bug(f"{node.name} exits with {code} on SIGTERM")
        node.start().expect_ready()


@procedure
def validators_and_witnesses_disks(town: Town, net: Net):
    pair = net.validators[0], net.witnesses[0]
    for is_rolled_back in (False, True):
        for node in pair:
            snapshot = old_copy(town, node, node.data)
            node.stop()
            snapshot.put_back() if is_rolled_back else empty(node.data)
            node.start()
            expect(lambda: all(it.is_ready() for it in pair), "both are ready")


@procedure
def some_entries(town: Town, net: Net):
    # With an archive majority away nothing is pruned, so the damage stays until it is found.
    for archive in net.archives[1:]:
        archive.stop()
    for node in (net.validators[1], net.witnesses[2]):
        let_payments_pass(town)
        file = sorted(node.data.glob("*.log"))[-2]
        flip(file, file.stat().st_size // 2)
        node.expect_to_say("damaged or missing")
    for archive in net.archives[1:]:
        archive.start().expect_ready()


@procedure
def archives_index(town: Town, net: Net):
    archive = net.archives[1]
    archive.stop(signal.SIGTERM)
    file = max((archive.data / "index").iterdir(), key=lambda it: it.stat().st_size)
    for at in range(0, file.stat().st_size, 512):
        flip(file, at)
    archive.start().expect_to_say("building the index from the journal")
    archive.expect_ready()
    archive.stop()
    shutil.rmtree(archive.data / "index")
    archive.start().expect_ready()


@procedure
def part_of_an_archives_journal(town: Town, net: Net):
    archive = net.archives[1]
    damage_a_payment(town, [archive])
    archive.expect_to_say("mended the journal")
    expect(lambda: archive.metric("archive_damaged") == 0, "the alarm ends")
    damage_a_payment(town, [archive])
    archive.stop()
    shutil.rmtree(archive.data / "index")
    archive.start().expect_to_say("the journal is damaged; salvaging it")
    archive.expect_to_say("salvaged")
    archive.expect_ready()
    audit(net, archive.name)
    shutil.rmtree(archive.data / "salvaged-1")


@procedure
def the_same_entry_in_every_archive(town: Town, net: Net):
    payment = town.crowd[0].last
    net.outlast_retention()
    with frozen([net.archives[2].process]):
        shutil.copytree(net.archives[2].data / "journal", backup := FOLDER / "backup-of-a-journal")
    with frozen([it.process for it in net.archives]):
        for archive in net.archives:
            file = max((archive.data / "journal").glob("*.journal"))
            flip(file, file.read_bytes().index(payment.signature))
    archive = net.archives[0]
    expect(lambda: archive.metric("archive_damaged"), "the alarm is raised")
    archive.stop()
    shutil.rmtree(archive.data / "index")
    archive.start().expect_to_say("damage holds up a log")
    shutil.copytree(backup, archive.data / "damaged-9")
    archive.stop(signal.SIGTERM)
    archive.start().expect_ready()
    audit(net, archive.name)
    for other in net.archives[1:]:
        other.expect_to_say("mended the journal")


@procedure
def each_archives_disk(town: Town, net: Net):
    net.outlast_retention()
    for archive in net.archives:
        archive.stop()
        empty(archive.data)
        archive.start()
        expect(lambda: archive.is_ready() and archive.metric("archive_peers_not_copied") == 0, f"{archive.name} has refilled")
    audit(net, "archive-0")


@procedure
def every_archives_disk_with_a_copy(town: Town, net: Net):
    """The copy is old, and the validators have what came after it."""
    net.outlast_retention()
    for archive in net.archives[1:]:
        archive.stop()
    snapshot = old_copy(town, net.archives[0], net.archives[0].data)
    net.archives[0].stop()
    for archive in net.archives:
        empty(archive.data)
        archive.start()
    let_payments_pass(town)
    if any(archive.is_ready() for archive in net.archives):
        raise Bug("an archive is ready without the history")
    net.archives[0].stop()
    snapshot.put_back(silently=False)
    net.archives[0].start()
    for archive in net.archives:
        archive.expect_ready()
    audit(net, "archive-2")


@procedure
def one_of_a_banks_disks(town: Town, net: Net):
    bank = net.banks[0]
    for is_rolled_back in (False, True):
        for folder in (bank.data, bank.mirror):
            snapshot = old_copy(town, bank, folder)
            bank.stop()
            snapshot.put_back() if is_rolled_back else empty(folder)
            bank.start().expect_ready()
            if bank.metric("bank_incomplete"):
                raise Bug(f"{bank.name} waits for its operator, with one disk whole")


@procedure
def both_of_a_banks_disks(town: Town, net: Net):
    for operator, how in zip(town.operators * 2, ("empty", "snapshot", "backup")):
        bank = operator.bank
        snapshot = old_copy(town, bank, bank.data, bank.mirror)
        operator.order(town.payers[2 * bank.index].account, f"wire-{next(town.numbers)}", 77)
        operator.repeat_all(60)
        bank.stop()
        empty(bank.data, bank.mirror) if how == "empty" else snapshot.put_back(silently=how == "snapshot")
        bank.start().expect_to_say("the journal lacks orders")
        expect(lambda: bank.metric("bank_incomplete"), "BankIncomplete is raised")
        let_payments_pass(town)
        expect(lambda: operator.restore(60), "the bank takes every order, and `complete`")
        expect(lambda: bank.is_ready() and bank.metric("bank_incomplete") == 0, "the bank is whole")


@procedure
def one_copy_from_before_both_were_lost(town: Town, net: Net):
    bank = net.banks[1]
    snapshot = old_copy(town, bank, bank.mirror)
    bank.stop()
    empty(bank.data, bank.mirror)
    bank.start()
    expect(lambda: town.operators[1].restore(60), "the bank is restored")
    bank.stop()
    snapshot.put_back()
    bank.start().expect_to_say("the two copies have gone different ways")
    expect(bank.has_ended, "the bank stops")
    empty(bank.mirror)
    bank.start().expect_ready()


@procedure
def a_banks_books(town: Town, net: Net):
    bank = net.banks[1]
    bank.stop(signal.SIGTERM)
    for file in (bank.data / "books").rglob("*"):
        if file.is_file() and file.stat().st_size:
            flip(file, file.stat().st_size // 2)
    bank.start().expect_to_say("the books are damaged")
    expect(bank.has_ended, "the bank stops")
    (bank.data / "books").rename(FOLDER / "books-aside")
    bank.start().expect_ready()


@procedure
def a_banks_journal(town: Town, net: Net):
    bank = net.banks[0]
    for folder in (bank.mirror, bank.data / "orders"):
        bank.stop(signal.SIGTERM)
        flip(file := max(folder.glob("*.log")), file.stat().st_size // 2)
        bank.start().expect_to_say("repaired one copy of the journal")
        bank.expect_ready()
    # The same record in both copies of the newest file. The backup is older than the file, as backups are.
    file = max(bank.mirror.glob("*.log"))
    backup = file.read_bytes()
    let_payments_pass(town)
    bank.stop(signal.SIGTERM)
    for folder in (bank.mirror, bank.data / "orders"):
        flip(folder / file.name, len(backup) // 2)
    expect(bank.start().has_ended, "the bank refuses to start")
    file.write_bytes(backup)
    bank.start().expect_ready()


@procedure
def a_wrong_clock(town: Town, net: Net):
    validator, library, shift = net.validators[3], FOLDER / "clock.so", FOLDER / "shift"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "reproductions/validator/clock.c"], check=True)
    validator.stop(signal.SIGTERM)
    validator.start(LD_PRELOAD=str(library), CLOCK_SHIFT=str(shift)).expect_ready()
    for seconds in (3600, -60):
        shift.write_text(str(seconds))
        if seconds > 0:
            expect(lambda: not validator.is_ready(), "a validator whose clock has leapt is not ready")
        let_payments_pass(town)
        shift.write_text("0")
        validator.expect_ready()
    # Payments now need its vote.
    net.validators[4].stop()
    let_payments_pass(town)
    net.validators[4].start().expect_ready()


@procedure
def a_validator_stops_itself(town: Town, net: Net):
    validator, witness = net.validators[5], net.witnesses[5]

    def expect_stop(words: str):
        validator.start().expect_to_say(words)
        expect(validator.has_ended, "the validator stops")

    validator.stop()
    validator.configure(data=str(shutil.copytree(net.witnesses[4].data, FOLDER / "anothers-log", ignore_dangling_symlinks=True)))
    expect_stop("the data folder belongs to")
    validator.configure(data=str(validator.data))
    validator.start().expect_ready()
    # Both disks go back, and then both are lost. That key must not sign again, so this procedure comes last.
    with frozen([validator.process, witness.process]):
        snapshot = Snapshot(validator.data, witness.data)
    let_payments_pass(town)
    validator.stop(), witness.stop()
    snapshot.put_back()
    witness.start()
    expect_stop("shown its own signature")
    expect((validator.data / "HALTED").exists, "it leaves a file HALTED")
    expect_stop("stopped for good")
    witness.stop()
    empty(validator.data, witness.data)
    witness.start()
    expect_stop("neither this validator nor its witness has a log")


def story(names: list[str]) -> str:
    net = Net().shorten_retention(3).start()
    town = Town(net, random.randrange(10**6))
    town.add_crowd(per_second=80)
    town.open(pace=0.25)
    for name in names:
        let_payments_pass(town)
        note(f"PROCEDURE {name}")
        began = time.monotonic()
        try:
            PROCEDURES[name](town, net)
        except Bug as bug:
            raise Bug(f"in {name}, {bug}") from None
        print(f"{name}: followed in {time.monotonic() - began:.0f} s", flush=True)
    let_payments_pass(town)
    town.close()
    for operator in town.operators:
        expect(lambda: operator.repeat_unanswered(60), "the bank takes the orders that were sent while it was down")
    return reconcile(town)


main(lambda: story(sys.argv[1:] or list(PROCEDURES)))
