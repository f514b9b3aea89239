"""D10, D18, B21. A witness starts without the oldest file of its log. It knows that as it opens, but it and its validator are ready before the file is copied again.
An operator who waits for both to be ready, and then replaces the validator's disk, ends that key for good.

With `--control` the operator waits 10 s more.
"""

import shutil
import sys
import time

from rig import Bug, Customer, need, run, wait

PAIR = VALIDATOR, WITNESS = "validator-0", "witness-0"


def main(net):
    files = lambda: sorted(net.data(WITNESS).glob("*.log"))
    are_ready = lambda: all(map(net.is_ready, PAIR))
    payer, shop = Customer(net, 0).open(1000), Customer(net, 1).open()
    net.stop(*PAIR)
    net.configure(WITNESS, lambda text: "segment_kib = 8\n" + text)
    net.start(*PAIR)
    need(lambda: payer.pay(shop, 1) and len(files()) >= 6, "the witness has six files", 40)

    net.stop(WITNESS)
    files()[0].unlink()
    net.start(WITNESS)
    need(are_ready, "both are ready")
    time.sleep(10 * ("--control" in sys.argv))

    net.stop(VALIDATOR)
    shutil.rmtree(net.data(VALIDATOR))
    net.start(VALIDATOR, ready=False)
    wait(lambda: are_ready() or not net.is_alive(VALIDATOR), 20)
    if not are_ready():
        raise Bug(f"both were ready, and after its disk was replaced the validator says: {net.log(VALIDATOR).splitlines()[-1][:200]}")
    return "the witness had the whole log, and the validator came back from it"


run(main)
