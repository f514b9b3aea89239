#!/usr/bin/env python3
"""Three workers of a shop give up its abandoned sales, each one after another. The gateways are 100 ms away, there and back, and no node
is down. No bill or refund is signed for as long as they go on (B6, F21, D54). In the control nothing is given up."""
from shop_rig import *


def story():
    net = Net().start()
    shop, customer = Wallet(net, "shop", 1, 100_000), Wallet(net, "customer", 0, 100_000)
    server = Shop(shop, far_from(net, "far", net.gateways, 0.1)).start()
    sold = customer.must("pay", "--request", server.sell("sold", 500)["uri"])["id"]
    labels = [f"basket-{it}" for it in range(400)]
    for label in labels:
        server.sell(label, 100, expires_in_s=900)
    answers, over = [], []

    def give_up():
        while labels and not over and not CONTROL:
            answers.append(server.ask("DELETE", code_of(labels.pop()))[0])

    def timed(*request):
        began, (status, answer) = time.monotonic(), server.ask(*request)
        return status, answer.get("state") or answer.get("code"), round(time.monotonic() - began, 1), answer.get("detail")

    workers = [meanwhile(give_up) for _ in range(3)]
    time.sleep(3)
    waits = [
        meanwhile(timed, "PUT", f"/v1/payments/{sold}/refunds/1", {"amount": "100"}),
        meanwhile(timed, "POST", "/v1/payments", {"to": customer.account, "amount": "5", "reference": "invoice-1"}),
    ]
    refund, bill = (it() for it in waits)
    over.append(1), [it() for it in workers]
    said = f"refund {refund}, bill {bill}; {answers.count(200)} of {len(answers)} give-ups succeeded meanwhile"
    if any(status != 200 or seconds > 5 for status, _, seconds, _ in (refund, bill)):
        raise Bug(said)
    return said


main(story)
