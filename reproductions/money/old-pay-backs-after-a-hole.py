"""D30. A payer has had 64 payments to no account paid back. Every archive then loses its disk and skips, and later the bank loses `data`, with
its mirror whole. The rebuilt books owe those pay-backs again, and nobody has their receipts any more. They fill every round for that payer,
so its next such payment is neither credited nor paid back. With --control the bank keeps its disk.
"""

import random
import signal
import sys
import threading

from rig.network import Bug, Net, begin, call, empty, main, until
from rig.people import Account, Operator, Passer, SecretKey


def need(holds, what: str) -> None:
    if not until(holds, 200):
        raise RuntimeError(what)


def story() -> str:
    net, rng, is_over = Net().shorten_retention(3).start(), random.Random(1), threading.Event()
    bank, operator = net.banks[0], Operator(net.banks[1])
    payer, busy, shop = (Passer(net, operator) for _ in range(3))
    nobody, received = Account(0, SecretKey().public), lambda: int((operator.look(str(payer.account)) or {"received": -1})["received"])

    def keep_logs_moving() -> None:
        while not is_over.wait(0.01):
            busy.pay(rng, shop.account)

    begin(keep_logs_moving)
    for _ in range(64):
        payer.pay(rng, nobody)
    need(lambda: received() == payer.spent, "the first payments do not come back")
    net.outlast_retention()
    for archive in net.archives:
        archive.stop()
    for archive in net.archives:
        empty(archive.data)
        archive.configure(skip_lost_history=True)
        archive.start()
    need(lambda: all(it.is_ready() for it in net.archives), "the archives do not skip")
    # They give a recent vote again from memory.
    for node in net.validators + net.gateways:
        node.stop(signal.SIGTERM)
        need(node.start().is_ready, "a node does not restart")

    bank.stop(signal.SIGTERM)
    "--control" in sys.argv or empty(bank.data)
    need(bank.start().is_ready, "the bank does not start")
    payment = payer.pay(rng, nobody)
    need(lambda: payment.id in payer.receipts, "no receipt")
    if not until(lambda: received() == payer.spent, 60):
        counts = {name: bank.metric(f"bank_{name}_total") for name in ("pay_backs", "failed_pay_backs")}
        raise Bug(f"with every node up, {payer.spent - received()} paid to no account has not come back after 60 s; the bank counts {counts}")
    if (failed := bank.metric("bank_failed_pay_backs_total")) >= 64:
        raise Bug(f"the rebuilt books send the old pay-backs again, which has failed {failed:.0f} times")
    return "the new payment comes back"


main(story)
