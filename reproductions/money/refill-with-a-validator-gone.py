"""D20. History is skipped, and a validator is later lost for good. An archive whose disk is then replaced never gets that log from the others,
even with the option, which names that validator as the guide says. With --control the validator stays.
"""

import random
import sys
import threading

from rig.network import Bug, Net, begin, call, empty, main, until
from rig.people import Operator, Passer


def need(holds, what: str) -> None:
    if not until(holds, 120):
        raise RuntimeError(what)


def is_whole(archive) -> bool:
    return archive.is_ready() and archive.metric("archive_peers_not_copied") == 0


def replace(archives, leave=True) -> None:
    for archive in archives:
        archive.stop()
    for archive in archives:
        empty(archive.data)
        archive.configure(skip_lost_history=leave)
        archive.start()


def story() -> str:
    net, rng, is_over = Net().shorten_retention(3).start(), random.Random(1), threading.Event()
    operator, away, is_control = Operator(net.banks[0]), net.validators[5], "--control" in sys.argv
    payer, busy = (Passer(net, operator) for _ in range(2))

    def keep_logs_moving() -> None:
        while not is_over.wait(0.01):
            busy.pay(rng, payer.account)

    begin(keep_logs_moving)
    net.outlast_retention()
    replace(net.archives)
    need(lambda: all(map(is_whole, net.archives)), "the archives do not skip")
    need(lambda: all(it["whole_since"] for it in call("GET", f"{net.archives[0].http}/v1/status")[1]["validators"]), "no hole")
    is_control or away.stop()
    replace(archives := net.archives[:1], is_control or [5])
    if not until(lambda: is_whole(archives[0]), 30):
        logs = [call("GET", f"{it.http}/v1/status")[1]["validators"][5] for it in net.archives[:2]]
        raise Bug(f"after 30 s the new archive has not copied the others (ready: {archives[0].is_ready()}): {logs}")
    return "the new archive has copied the others"


main(story)
