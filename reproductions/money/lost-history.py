"""Follows the procedures of docs/operations.md for history that is gone for good, to the letter and under load. Then it counts the money.

    python3 reproductions/money/lost-history.py [one-entry] [every-disk] [markers]

One entry is damaged in every archive. Then every archive loses its disk, after the validators have pruned. Then a bank loses both of its own,
and its markers with them. Whoever counts the money has kept a list of what was lost.
"""

import random
import re
import shutil
import signal
import sys
import time

from rig.judge import Log, reconcile
from rig.network import FOLDER, Net, call, empty, expect, flip, main, must, note, tallyline
from rig.people import Town


def skip_lost_history(net: Net) -> None:
    for archive in net.archives:
        archive.stop(signal.SIGTERM)
        archive.configure(skip_lost_history=True)
        archive.start()
    for archive in net.archives:
        archive.expect_ready()
    for archive in net.archives:
        archive.stop(signal.SIGTERM)
        archive.configure(skip_lost_history=None)
        archive.start().expect_ready()


def remember(town: Town, earlier: Log | None) -> Log:
    """The banks settle as they always do, and the list is brought up to date. With two archives stopped, nothing more is pruned."""
    for archive in town.net.archives[::2]:
        archive.stop()
    time.sleep(2)
    must(
        "settle",
        "--network",
        town.net.file,
        "--statements",
        FOLDER / "statements",
        "--skip-lost-history",
        "--from",
        "validators",
        "--from",
        "archive-1",
    )
    return Log(town, earlier)


def one_entry(town: Town, net: Net, earlier: Log | None) -> Log:
    payment = town.crowd[0].last
    net.outlast_retention()
    log = remember(town, earlier)
    for archive in net.archives:
        archive.stop(signal.SIGTERM)
    for archive in net.archives:
        file = max((archive.data / "journal").glob("*.journal"))
        flip(file, file.read_bytes().index(payment.signature))
        shutil.rmtree(archive.data / "index")
        archive.start()
    net.archives[0].expect_to_say("damage holds up a log")
    skip_lost_history(net)
    return log


def amend(net: Net, change: str) -> None:
    draft, copies = FOLDER / f"{change}.json", [FOLDER / f"{change}-{it.name}.json" for it in net.validators]
    must("amendment", "propose", "--network", net.file, f"--{change}", 1, "--out", draft)
    for validator, copy in zip(net.validators, copies):
        expect(
            lambda: not tallyline("amendment", "sign", "--config", validator.config, draft, "--out", copy).returncode, "a draft is signed"
        )
    must("amendment", "publish", "--network", net.file, *copies)


def every_disk(town: Town, net: Net, earlier: Log | None) -> Log:
    amend(net, "suspend")
    amend(net, "resume")
    net.outlast_retention()
    log = remember(town, earlier)
    for archive in net.archives:
        archive.stop()
    for archive in net.archives:
        empty(archive.data)
        archive.start()
    skip_lost_history(net)
    for archive in net.archives:
        expect(lambda: all(it["whole_since"] for it in call("GET", f"{archive.http}/v1/status")[1]["validators"]), "each hole is shown")
    must("amendment", "publish", "--network", net.file, net.validators[0].data / "amendments" / "bank-1.json")
    expect(lambda: all(call("GET", f"{it.http}/v1/amendments/1")[0] == 200 for it in net.archives), "the archives have the amendment")
    return log


def markers(town: Town, net: Net, earlier: Log) -> Log:
    bank, operator = net.banks[0], town.operators[0]
    bank.stop()
    empty(bank.data, bank.mirror)
    bank.start().expect_to_say("a marker has neither a receipt nor a proof of death")
    expect(lambda: operator.say("skip") == 200, "the bank takes `skip`")
    expect(lambda: operator.restore(60), "the bank takes every order, and `complete`")
    # The bank holds what is issued up to 30 s after the skip. What is paid to an account that is not open now waits for it.
    for latecomer in (it for it in town.latecomers if it.bank == bank.index):
        operator.order(latecomer.account)
    time.sleep(35)
    town.close()
    log, logged = Log(town, earlier), set(re.findall(r"\b[0-9a-f]{64}\b", bank.said()))
    is_missing = lambda it: call("GET", f"{bank.http}/v1/accounts/{it.payee}/credits/{it.id}?issued_at={it.issued_at}")[0] == 404
    for payment in log.paid:
        if str(payment.payee) in operator.accounts() and not log.is_returned_by_the_bank(payment):
            if payment.id in logged or payment.id in earlier.payments and is_missing(payment):
                operator.orders.append((str(payment.payee), payment.id, payment.amount))
    expect(lambda: operator.repeat_all(60), "each payment that is held or lost is deposited")
    return log


def story(names: list[str]) -> str:
    net = Net().shorten_retention(15).start()
    town, log = Town(net, random.randrange(10**6)), None
    town.cancels = 0
    town.add_crowd(per_second=25)
    town.open(pace=0.25)
    # So that some of what is lost is a release.
    expect(lambda: len(town.crowd[0].receipts) > 5 and "error" not in town.payers[0].ask("restore", 30), "a wallet is restored")
    for name in names:
        note(f"PROCEDURE {name}")
        log = globals()[name.replace("-", "_")](town, net, log)
        print(f"{name}: followed", flush=True)
    town.close()
    return reconcile(town, earlier=log)


main(lambda: story(sys.argv[1:] or ["one-entry", "every-disk", "markers"]))
