"""D16, D18, B18. The same bundle is damaged in every archive, after the validators have pruned it, and there is no backup. The operator follows
that row of docs/operations.md: a salvage is begun at one archive, which is then started once with `skip_lost_history`. The other two go on
serving, and their indexes still offer the records that stamp the bundle. So the first skips nothing, and never serves again.
With --control all three are salvaged at once, which the page forbids.
"""

import random
import shutil
import signal
import sys
import threading

from rig.network import Bug, Net, begin, call, flip, frozen, main, until
from rig.people import Operator, Passer


def need(holds, what: str) -> None:
    if not until(holds, 200):
        raise RuntimeError(what)


def story() -> str:
    net, rng, is_over = Net().shorten_retention(3).start(), random.Random(1), threading.Event()
    operator = Operator(net.banks[0])
    shop, payer, busy = (Passer(net, operator) for _ in range(3))

    def keep_logs_moving() -> None:
        while not is_over.wait(0.01):
            busy.pay(rng, payer.account)

    begin(keep_logs_moving)
    payment = payer.pay(rng, shop.account)
    net.outlast_retention()
    with frozen([it.process for it in net.archives]):
        for archive in net.archives:
            file = max((archive.data / "journal").glob("*.journal"))
            flip(file, file.read_bytes().index(payment.signature))
    need(lambda: all(it.metric("archive_damaged") for it in net.archives), "not every archive raises the alarm")

    salvaged = net.archives if "--control" in sys.argv else net.archives[:1]
    for archive in salvaged:
        archive.stop(signal.SIGTERM)
        shutil.rmtree(archive.data / "index")
        archive.start()
        need(lambda: "damage holds up a log" in archive.said(), "no salvage begins")
    for archive in salvaged:
        archive.stop(signal.SIGTERM)
        archive.configure(skip_lost_history=True)
        archive.start()
    if not until(lambda: all(it.is_ready() for it in salvaged), 60):
        why = call("GET", f"{salvaged[0].http}/ready")[1].get("detail")
        raise Bug(f"with the option and every node up, the archive has skipped nothing after 60 s, and says: {why}")
    return "the salvage ends, and the archive is ready"


main(story)
