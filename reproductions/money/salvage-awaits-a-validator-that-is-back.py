"""B18, D46. One bundle is damaged in every archive, and the validators have pruned it lately. The archives are salvaged with
`skip_lost_history`, one after another, while a validator restarts. The first reads that validator's next records from the others, so when
the validator is back it never takes note of what that has pruned. It skips nothing, stays unready, and advises naming the running
validator as gone for good. With --control all the archives are stopped before the first starts, so it has nobody to read ahead from.
"""

import random
import shutil
import signal
import sys
import threading
import time

from rig.network import Bug, Net, begin, call, flip, main, until
from rig.people import Operator, Passer


def need(holds, what: str) -> None:
    if not until(holds, 120):
        raise RuntimeError(what)


def salvage(archives) -> None:
    for archive in archives:
        archive.stop(signal.SIGTERM)
    for archive in archives:
        shutil.rmtree(archive.data / "index")
        archive.configure(skip_lost_history=True)
        archive.start()


def story() -> str:
    net, rng, is_over = Net().shorten_retention(3).start(), random.Random(1), threading.Event()
    operator, away, first = Operator(net.banks[0]), net.validators[0], net.archives[0]
    shop, payer, busy = (Passer(net, operator) for _ in range(3))
    reason = lambda: call("GET", f"{first.http}/ready")[1].get("detail", "")

    def keep_logs_moving() -> None:
        while not is_over.wait(0.1):
            busy.pay(rng, payer.account)

    begin(keep_logs_moving)
    sale = payer.pay(rng, shop.account)
    time.sleep(1)
    net.outlast_retention()
    for archive in net.archives:
        journal = archive.data / "journal/0000000000000000.journal"
        flip(journal, journal.read_bytes().index(sale.signature))
    need(lambda: all(it.metric("archive_damaged") for it in net.archives), "the damage is not noticed")

    away.stop()
    together = net.archives if "--control" in sys.argv else [first]
    salvage(together)
    need(lambda: "until validator 0 says" in reason(), "the archive does not wait for the validator")
    time.sleep(5)
    salvage([it for it in net.archives if it not in together])
    need(away.start().is_ready, "the validator does not return")
    if not until(first.is_ready, 60):
        raise Bug(f"60 s after validator 0 was ready again, the archive says: {reason()}")
    return "the archive skipped the damage once the validator was back"


main(story)
