"""B20, D20. A sale's bundle has rotted at one archive, every validator has pruned it, and the other archive refills with `skip_lost_history = true`.
It must wait while a validator is down, and no longer: it must become ready, and confirm the sales before and after, once that validator is back.
With `--gone` the validator stays down and is named as gone. With `--absent` it was down during the sale, so its log never stands at the bundle.
With `--salvage` the bundle has rotted at both archives, and one salvages.
"""

import shutil
import signal
import sys
import time

from rig import ARCHIVES, VALIDATORS, Bug, Customer, call, fetch, flip, need, run, wait

AWAY = VALIDATORS[5]


def main(net):
    net.shorten_retention()
    payer, shop = Customer(net, 0).open(1000), Customer(net, 1).open()
    before = payer.pay(shop, 1)
    time.sleep(2)
    if "--absent" in sys.argv:
        net.stop(AWAY)
        net.stop("gateway-0")
        net.start("gateway-0")
    sale = payer.pay(shop, 700)
    time.sleep(2)
    if "--absent" in sys.argv:
        net.stop("gateway-0")
        net.start(AWAY, "gateway-0")
    after = payer.pay(shop, 2)
    need(lambda: all(net.has_receipt(it, after) for it in ARCHIVES), "both archives have the sales")
    net.prune()
    net.stop(AWAY, number=signal.SIGKILL)
    net.stop(*ARCHIVES)
    for name in ARCHIVES if "--salvage" in sys.argv else ARCHIVES[1:]:
        flip(journal := net.journal(name), journal.read_bytes().index(sale.signature))
    net.start("archive-1")
    shutil.rmtree(net.data("archive-0") / ("index" if "--salvage" in sys.argv else ""))
    net.skip_lost_history("archive-0", True)
    net.start("archive-0", ready=False)
    says = lambda: fetch("GET", f"{net.http('archive-0')}/ready")[1]
    print("names the validator:", bool(wait(lambda: "validator 5 says" in says(), 15)), says())
    if "skipping records" in net.log("archive-0"):
        raise Bug("it skipped records while a validator was only away")
    if "--gone" in sys.argv:
        net.stop("archive-0")
        net.configure("archive-0", lambda text: text.replace("skip_lost_history = true", "skip_lost_history = [5]"))
        net.start("archive-0", ready=False)
    else:
        net.start(AWAY)
    is_ready = wait(lambda: net.is_ready("archive-0"), 40)
    new = payer.pay(shop, 3)
    has_all = is_ready and wait(lambda: all(net.has_receipt("archive-0", it) for it in (before, after, new)), 15)
    print(*(line for line in net.log("archive-0").splitlines() if "skipping records" in line), sep="\n")
    if not has_all:
        states = [call("GET", f"{net.http('archive-0')}/v1/payments/{it.id}")[1].get("state") for it in (before, after, new)]
        raise Bug(f"the archive says {says()!r}, and the sales are {states}")
    return "it waited, skipped, and confirms the sales before and after"


run(main)
