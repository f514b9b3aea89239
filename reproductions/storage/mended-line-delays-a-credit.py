"""D29. After a line that lost packets is mended, the archives do not hear its validator for seconds, and a payee cannot spend its money.

No more than one validator of six is out at any time. Validator 0's packets are lost for a while. Its line is mended, and half a second later
validator 1 is paused. A payment then has its receipt at once, but on the links that carry validator 0's log, TCP has backed off.
With `--all` every validator is cut off. With `--control` nothing is cut.
It needs `tc` and a network namespace, and gives no verdict without them.
"""

import signal
import sys
import time

from lines import cut, in_own_network, link_port, mend
from rig import VALIDATORS, Bug, Customer, need, run


def main(net):
    shop, payer, took = Customer(net, 1).open(), Customer(net, 0).open(1_000_000), []
    away = (
        []
        if "--control" in sys.argv
        else VALIDATORS
        if "--all" in sys.argv
        else VALIDATORS[:1]
    )

    def timed():
        """From the receipt to the credit."""
        payer.pay(shop, 1)
        began = time.monotonic()
        need(lambda: shop.limit() == payer.spent, "the shop is credited")
        return time.monotonic() - began

    for seconds in [3.2, 3.3, 3.4]:
        need(lambda: timed() < 0.5, "credits are prompt")
        for name in away:
            cut(link_port(net, name))
        time.sleep(seconds)
        for name in away:
            mend(link_port(net, name))
        time.sleep(0.5)
        net._signal(net.nodes["validator-1"], signal.SIGSTOP)
        took.append(round(timed(), 2))
        net._signal(net.nodes["validator-1"], signal.SIGCONT)
        time.sleep(4)
    seen = f"after cuts of 3.2, 3.3 and 3.4 s, a payment that was sent 0.5 s after the return was credited {took} s after its receipt"
    if sum(it > 1 for it in took) >= 2:
        raise Bug(seen)
    return seen


in_own_network()
run(main)
