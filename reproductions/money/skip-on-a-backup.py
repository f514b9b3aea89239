"""D27, D2. Every archive has lost its history, and a bank's two disks come from a backup. Its operator follows "Restoring a bank": it starts
the bank "on what there is", skips, and deposits each payment "that is held or lost, under its id as the name". The backup had credited
some of the lost ones already, and the bank takes them again. With --control it starts on empty folders.
"""

import csv
import random
import sys
import threading
import time

from rig.network import FOLDER, Bug, Net, Snapshot, begin, call, empty, frozen, main, must, until
from rig.people import FUNDS, Operator, Passer


def need(holds, what: str) -> None:
    if not until(holds, 120):
        raise RuntimeError(what)


def story() -> str:
    net, rng, is_over = Net().shorten_retention(3).start(), random.Random(1), threading.Event()
    bank, operator, other = net.banks[0], Operator(net.banks[0]), Operator(net.banks[1])
    shop, payer, busy = Passer(net, operator), Passer(net, other), Passer(net, other)
    account = str(shop.account)

    def keep_logs_moving() -> None:
        while not is_over.wait(0.01):
            busy.pay(rng, payer.account)

    begin(keep_logs_moving)
    sales = [payer.pay(rng, shop.account) for _ in range(10)]
    need(lambda: int(operator.look(account)["received"]) == sum(it.amount for it in sales), "the sales are not credited")
    with frozen([bank.process]):
        backup = Snapshot(bank.data, bank.mirror)
    sales += [payer.pay(rng, shop.account) for _ in range(10)]
    operator.order(account, "wire", 77)
    operator.repeat_all(60)
    owned = FUNDS + 77 + sum(it.amount for it in sales)
    need(lambda: int(operator.look(account)["limit"]) == owned, "the limit is not what the shop owns")
    must("settle", "--network", net.file, "--statements", books := FOLDER / "books")

    net.outlast_retention()
    for node in [bank, *net.archives]:
        node.stop()
    for archive in net.archives:
        empty(archive.data)
        archive.configure(skip_lost_history=True)
        archive.start()
    need(lambda: all(it.is_ready() for it in net.archives), "the archives do not skip")
    is_over.set()
    empty(bank.data, bank.mirror) if "--control" in sys.argv else backup.put_back(silently=False)
    bank.start()
    need(lambda: "a marker has neither a receipt nor a proof of death" in bank.said(), "the bank has its markers")
    need(lambda: operator.say("skip") == 200, "no skip")
    need(lambda: operator.restore(60), "no restore")
    time.sleep(31)

    must("audit", "--network", net.file, "--from", books / "log", "--skip-lost-history", "--csv", listed := FOLDER / "payments.csv")
    rows = [it for it in csv.DictReader(listed.open()) if it["payee"] == account and it["state"] == "confirmed"]
    is_lost = lambda id: all(call("GET", f"{it.http}/v1/payments/{id}/receipt")[0] == 404 for it in net.archives)
    made_good = [it for it in rows if it["id"] in bank.said() or is_lost(it["id"])]
    for row in made_good:
        operator.order(account, row["id"], int(row["amount"]))
    state = operator.look(account)
    if (limit := int(state["limit"])) > owned:
        raise Bug(f"money was made: the shop owns {owned}, and after {len(made_good)} deposits its bank signs a limit of {limit}")
    if limit < owned:
        raise RuntimeError(f"the shop owns {owned}, and has {state}")
    return f"the limit is {owned} again, after {len(made_good)} deposits"


main(story)
