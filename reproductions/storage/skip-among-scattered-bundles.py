"""B20, D19, D20. Many sales' bundles have rotted at one archive. Some are lost for good, some are only at validator 5, and some only at validator 4.
The other archive refills with `skip_lost_history = true` under load, while those validators and the archive itself are killed and paused by chance.
It must end up with every sale that any validator still had. With `--salvage` they have rotted at both archives, and one salvages.
"""

import random
import re
import shutil
import signal
import sys
import threading
import time

from rig import ARCHIVES, VALIDATORS, Bug, Customer, call, fetch, flip, need, run, wait

SALVAGE = "--salvage" in sys.argv


def main(net):
    def metric(name: str, figure: str) -> float:
        return float(re.search(rf"^tallyline_validator_{figure} (\S+)", fetch("GET", f"{net.http(name)}/metrics")[1], re.M)[1])

    def sell(count: int) -> list:
        """Each is in records of its own, so that no skip takes another sale with it."""
        sales = [time.sleep(0.3) or payer.pay(shop, 1) for _ in range(2 * count)]
        need(lambda: all(net.has_receipt(it, sales[-1]) for it in ARCHIVES), "both archives have the sales")
        rotten.extend(sales[::2])
        whole.extend(sales[1::2])
        return sales[::2]

    def prune(names: list[str]) -> None:
        ends = {name: metric(name, "next_sequence") for name in names}
        is_pruned = lambda name: metric(name, "first_sequence") > ends[name]
        need(lambda: net.filler.pay(net.sink, 1) and all(map(is_pruned, names)), "the validators have pruned", 90)

    def retain(name: str) -> None:
        net.stop(name)
        net.configure(name, lambda text: text.replace("retention_s = 1\n", "retention_s = 3600\n"))
        net.start(name)

    net.shorten_retention()
    payer, shop, rotten, whole = Customer(net, 0).open(1000), Customer(net, 1).open(), [], []
    sell(3)
    prune(VALIDATORS)
    retain("validator-5")
    whole += sell(4)
    prune(VALIDATORS[:5])
    retain("validator-4")
    net.stop("validator-5")
    whole += sell(4)
    prune(VALIDATORS[:4])
    net.stop(*ARCHIVES, *VALIDATORS[:4], "gateway-0")
    for name in ARCHIVES if SALVAGE else ARCHIVES[1:]:
        for sale in rotten:
            flip(journal := net.journal(name), journal.read_bytes().index(sale.signature))
    net.start(*VALIDATORS[:4], "validator-5", "gateway-0", "archive-1")
    shutil.rmtree(net.data("archive-0") / ("index" if SALVAGE else ""))
    net.skip_lost_history("archive-0", True)
    net.start("archive-0", ready=False)

    def load() -> None:
        while not is_over.wait(0.02):
            later.append(net.filler.pay(net.sink, 1))

    is_over, later, began = threading.Event(), [], time.monotonic()
    (loader := threading.Thread(target=load, daemon=True)).start()
    while time.monotonic() < began + 25:
        time.sleep(random.uniform(0, 4))
        name = random.choice(["validator-4", "validator-5", "validator-4", "validator-5", "archive-0"])
        net._signal(net.nodes[name], signal.SIGSTOP)
        time.sleep(random.uniform(0, 3))
        if random.random() < 0.5:
            net._signal(net.nodes[name], signal.SIGCONT)
        else:
            net.stop(name, number=signal.SIGKILL)
            net.start(name, ready=name != "archive-0")
    is_over.set()
    loader.join()
    lacking = lambda: [it for it in whole + later[-5:] if not net.has_receipt("archive-0", it)]
    is_ready = wait(lambda: net.is_ready("archive-0"), 60)
    print(f"{net.log('archive-0').count('skipping records')} skips, {len(later)} later payments, {time.monotonic() - began:.0f} s")
    if not is_ready or not wait(lambda: not lacking(), 15):
        states = [(it.offset, call("GET", f"{net.http('archive-0')}/v1/payments/{it.id}")[1].get("votes")) for it in lacking()]
        raise Bug(f"the archive says {fetch('GET', net.http('archive-0') + '/ready')[1]!r}, and lacks (offset, votes) {states}")
    return f"it confirms all {len(whole)} sales that somebody still had"


run(main)
