"""A bank's disks are copied while it owes a pay-back, which is then confirmed. Every archive loses that history, and the bank's disks are put
back. It sends the pay-back again every second for ever: validators refuse it as spent, and nobody has its receipt. Nothing is paid twice.
With --control the receipt is posted to an archive, which ends it.
"""

import random
import signal
import sys
import threading

from rig.network import Bug, Net, Snapshot, begin, call, empty, frozen, main, until
from rig.people import Account, Operator, Passer, SecretKey


def need(holds, what: str):
    if not (found := until(holds, 200)):
        raise RuntimeError(what)
    return found


def story() -> str:
    net, rng, is_over = (
        Net().shorten_retention(3).start(),
        random.Random(1),
        threading.Event(),
    )
    bank, operator = net.banks[0], Operator(net.banks[1])
    payer, busy, shop = (Passer(net, operator) for _ in range(3))
    received = lambda: int(
        (operator.look(str(payer.account)) or {"received": -1})["received"]
    )
    done, failed = (
        lambda name=name: bank.metric(f"bank_{name}_total") or 0
        for name in ("pay_backs", "failed_pay_backs")
    )

    def keep_logs_moving() -> None:
        while not is_over.wait(0.01):
            busy.pay(rng, shop.account)

    # With no gateway, the bank can have its marker confirmed, but not the pay-back.
    with frozen([bank.process]):
        payer.pay(rng, Account(0, SecretKey().public))
        for gateway in net.gateways:
            gateway.stop()
    need(failed, "the bank does not try the pay-back")
    with frozen([bank.process]):
        snapshot = Snapshot(bank.data, bank.mirror)
    for gateway in net.gateways:
        gateway.start()
    need(lambda: done() and received() == payer.spent, "the payment does not come back")
    pages = (
        f"{net.archives[0].http}/v1/accounts/{payer.account}/payments?direction={it}"
        for it in ("outgoing", "incoming")
    )
    history = [it for page in pages for it in call("GET", page)[1]["payments"]]
    receipts = [
        call("GET", f"{net.archives[0].http}/v1/payments/{it['id']}/receipt")[1]
        for it in history
    ]

    begin(keep_logs_moving)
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

    bank.stop()
    snapshot.put_back()
    need(bank.start().is_ready, "the bank does not start")
    if "--control" in sys.argv:
        need(failed, "the bank does not try the pay-back again")
        for receipt in receipts:
            need(
                lambda it=receipt: (
                    call("POST", f"{net.archives[0].http}/v1/receipts", it)[0] == 200
                ),
                "a receipt is not taken",
            )
    until(lambda: done() or failed() >= 15, 100)
    if (
        came_back := need(
            lambda: max(received(), 0), "the payer's bank does not answer"
        )
    ) != payer.spent:
        raise RuntimeError(f"{came_back} came back of {payer.spent}")
    if failed() >= 15:
        raise Bug(
            f"the money came back once, and with every node up the bank has sent it again {failed():.0f} times in vain"
        )
    return "the bank does not go on sending the pay-back"


main(story)
