"""A till that has lost a request, and is given it again, calls it paid but never pays back its second payment.

    python3 reproductions/money/reopened-request-keeps-duplicate.py [--rust] [--no-backup]

A shop opens a request and stops. Two customers pay it. The shop's folder is put back from a backup that lacks the request, and its till
starts and takes both payments. Then the merchant asks about the sale by its label and amount. One payment is the sale, and the other
should go back. `--no-backup` is the control, and `--rust` tries the other till.
"""

import sys
import time

from rig.network import Bug, Net, main, until
from rig.people import Operator
from rig.wallets import Rust, Sdk


def story() -> str:
    net = Net().start()
    shop, operator = (Rust if "--rust" in sys.argv else Sdk)("shop", 0, net.file, True), Operator(net.banks[0])
    payers, takings = [Rust(f"payer-{n}", 0, net.file) for n in range(2)], []
    for wallet in [shop, *payers]:
        operator.order(wallet.account)
        operator.order(wallet.account, "first", 1000)
    if not operator.repeat_all(60):
        raise RuntimeError("the accounts were not opened")
    shop.on_taking, order = takings.append, {"label": "order-1", "amount": 300, "expires_s": 300}
    shop.ask("request", 0, label="earlier", amount=1, expires_s=300)
    backup = shop.snapshot(shop.folder)
    uri = shop.ask("request", 0, **order)["uri"]
    with shop.killed():
        if any(payer.ask("pay_request", 20, uri=uri).get("state") != "confirmed" for payer in payers):
            raise RuntimeError("a customer could not pay")
        "--no-backup" in sys.argv or backup.put_back(silently=False)
    shop.wake()
    if not until(lambda: len(takings) >= 2, 30):
        raise RuntimeError("the till did not take both payments")
    time.sleep(4)
    if not until(lambda: shop.ask("request", 10, **order).get("state") == "paid", 40, 1):
        raise RuntimeError("the request did not end")

    def has_gone_back() -> bool:
        return sum(int(operator.look(it.account)["received"]) for it in payers) == 300

    if not until(has_gone_back, 15):
        with shop.killed():
            takings.clear()
        shop.wake()
        if not until(has_gone_back, 15):
            raise Bug(f"nothing has gone back, even after a restart; the till calls the payments {[it['disposition'] for it in takings]}")
    return "one payment is the sale, and the other has gone back"


main(story)
