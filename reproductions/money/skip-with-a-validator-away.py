"""B2, D20, D29. Every archive has lost its disk, and each is started once with `skip_lost_history`, as documented. One validator of six is away
meanwhile, so its log is not skipped. The archives turn ready, and the option is taken out. The validator returns, and no archive ever
reads its log. When another validator is then down, payments get receipts, and no archive confirms them and no bank credits them.
With --control the validator is back before the skip.
"""

import random
import signal
import sys
import threading
import time

from rig.network import Bug, Net, begin, call, empty, main, until
from rig.people import Operator, Passer


def need(holds, what: str) -> None:
    if not until(holds, 120):
        raise RuntimeError(what)


def is_whole(archive) -> bool:
    return archive.is_ready() and archive.metric("archive_peers_not_copied") == 0


def replace(archives) -> None:
    for archive in archives:
        archive.stop()
    for archive in archives:
        empty(archive.data)
        archive.configure(skip_lost_history=True)
        archive.start()


def story() -> str:
    net, rng, is_over = Net().shorten_retention(3).start(), random.Random(1), threading.Event()
    operator, away, is_control = Operator(net.banks[0]), net.validators[5], "--control" in sys.argv
    shop, payer, busy = (Passer(net, operator) for _ in range(3))

    def keep_logs_moving() -> None:
        while not is_over.wait(0.01):
            busy.pay(rng, payer.account)

    begin(keep_logs_moving)
    net.outlast_retention()
    if not is_control:
        away.stop()
    replace(net.archives)
    need(lambda: all(map(is_whole, net.archives)), "the archives do not skip")
    if is_control:
        need(lambda: all(it["whole_since"] for it in call("GET", f"{net.archives[0].http}/v1/status")[1]["validators"]), "no hole")
    for archive in net.archives:
        archive.stop(signal.SIGTERM)
        archive.configure(skip_lost_history=None)
        archive.start()
        need(lambda: is_whole(archive), "an archive does not restart")

    away.process or away.start()
    need(away.is_ready, "the validator does not return")
    time.sleep(10)
    is_over.set()
    net.validators[0].stop()
    sales = [payer.pay(rng, shop.account) for _ in range(5)]
    need(lambda: len(payer.receipts) == 5, "no receipts")
    states = lambda: [call("GET", f"{it.http}/v1/payments/{sales[-1].id}")[1].get("state") for it in net.archives]
    received, paid = lambda: int(operator.look(str(shop.account))["received"]), sum(it.amount for it in sales)
    is_sound = until(lambda: received() == paid, 60)
    ready = sum(it.is_ready() for it in net.archives)
    saw = f"with one validator down, {ready} ready archives call a payment with a receipt {states()}, and the bank has credited {received()} of {paid}"
    if not is_sound:
        raise Bug(f"after 60 s {saw}")
    return saw


main(story)
