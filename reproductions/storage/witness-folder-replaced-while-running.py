"""D10, D18, B21. The folder of a running witness is replaced by an empty one. It must stop. It once went on acknowledging entries into a file that had no name,
and it and its validator stayed ready. When both were stopped and the validator's disk was replaced, the key could never sign again.

With `--validator` the two change places. With `--files` the folder stays, and only its log files go. With `--control` the node is restarted after the loss.
"""

import shutil
import sys

from rig import Bug, Customer, need, run, wait

PAIR = VALIDATOR, WITNESS = "validator-0", "witness-0"


def main(net):
    victim, other = PAIR if "--validator" in sys.argv else reversed(PAIR)
    are_ready = lambda: all(map(net.is_ready, PAIR))
    payer, shop = Customer(net, 0).open(1_000_000), Customer(net, 1).open()
    payer.pay(shop, 1)
    need(are_ready, "both are ready")

    if "--files" in sys.argv:
        for file in net.data(victim).glob("*.log"):
            file.unlink()
    else:
        shutil.rmtree(net.data(victim))
        net.data(victim).mkdir()
    is_noticed = "--control" in sys.argv or wait(lambda: payer.pay(shop, 1) and not net.is_alive(victim), 20)
    if is_noticed:
        net.stop(victim)
        net.start(victim)
    need(are_ready, "both are ready")

    net.stop(*PAIR)
    shutil.rmtree(net.data(other))
    net.start(*PAIR, ready=False)
    wait(lambda: are_ready() or not net.is_alive(VALIDATOR), 20)
    if not are_ready():
        last_words = net.log(VALIDATOR).splitlines()[-1][:200]
        raise Bug(f"{victim} was ready with no log in its folder, after {payer.spent} payments; without the other disk the validator says: {last_words}")
    return f"{victim} was refilled, and the other disk could be replaced"


run(main)
