"""B6. After a line that lost packets is mended, its validator stays out for up to 2 s, and a payment takes over a second.

No more than one validator of six is out at any time, and there are ten payments a second. Validator 0's packets are lost for a while. Its
line is mended, and 0.1 s later validator 1 is paused. TCP has backed off, and a gateway waits for its next retransmission, or for 5 s of silence.
With `--both`, validators 0 and 1 are cut off together, and none is out when the payment is sent.
With `--witness` it is the line between validator 0 and its witness.
With `--control` they are paused instead of cut off.
It needs `tc` and a network namespace, and gives no verdict without them.
"""

import signal
import sys
import threading
import time

from lines import cut, in_own_network, link_port, mend
from rig import Bug, Customer, need, run


def main(net):
    shop, payer = Customer(net, 1).open(), Customer(net, 0).open(1_000_000)
    crowd, took = [Customer(net, 0).open(1_000_000) for _ in range(40)], []
    away = ["witness-0"] if "--witness" in sys.argv else ["validator-0", "validator-1"] if "--both" in sys.argv else ["validator-0"]

    def timed():
        began = time.monotonic()
        payer.pay(shop, 1)
        return time.monotonic() - began

    def set_out(name, is_out, by_pause):
        if by_pause:
            net._signal(net.nodes[name], signal.SIGSTOP if is_out else signal.SIGCONT)
        else:
            (cut if is_out else mend)(link_port(net, name))

    for seconds in [1.7, 3.4, 3.6]:
        need(lambda: timed() < 0.2, "payments are prompt")
        for name in away:
            set_out(name, True, "--control" in sys.argv)
        end, threads = time.monotonic() + seconds, []
        while time.monotonic() < end:
            threads.append(threading.Thread(target=crowd[len(threads)].pay, args=(shop, 1)))
            threads[-1].start()
            time.sleep(0.1)
        for name in away:
            set_out(name, False, "--control" in sys.argv)
        time.sleep(0.1)
        set_out("validator-1", len(away) == 1, True)
        took.append(round(timed(), 2))
        set_out("validator-1", False, True)
        for thread in threads:
            thread.join()
        time.sleep(4)
    seen = f"after 1.7, 3.4 and 3.6 s away, a payment that was sent 0.1 s after the return took {took} s"
    if sum(it > 1 for it in took) >= 2:
        raise Bug(seen)
    return seen


in_own_network()
run(main)
