"""While the archives are slow, a gateway refuses a confirmed payment that is sent again, and says not to retry.

Validators that have forgotten the payment say that it overlaps. The gateway gives the archives a second, and takes their silence for an answer:
409 `overlaps` with `retry: false`, which means that the answer is final. The same bytes get their receipt once an archive answers.
With `--control` the archives are not paused.
"""

import base64
import signal
import sys

from rig import ARCHIVES, Bug, Customer, call, need, run


def main(net):
    net.shorten_retention()
    sale = Customer(net, 0).open(1000).pay(Customer(net, 1).open(), 1)
    net.prune()
    send = lambda: call("POST", f"{net.http('gateway-0')}/v1/payments", {"payment": base64.b64encode(sale.encode()).decode()})
    need(lambda: send()[0] == 200, "the old payment gets its receipt")

    def signal_archives(number):
        for archive in ARCHIVES:
            net._signal(net.nodes[archive], number)

    if "--control" not in sys.argv:
        signal_archives(signal.SIGSTOP)
    status, answer = send()
    signal_archives(signal.SIGCONT)
    need(lambda: send()[0] == 200, "it gets its receipt again")
    if status != 200 and answer.get("retry") is False:
        raise Bug(f"a confirmed payment got {answer}, and then the same bytes got their receipt")
    return f"it was answered {status} {answer.get('code', '')}"


run(main)
