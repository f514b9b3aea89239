"""A sale is paid twice while no till runs, and the bank then closes the shop's account. A refund by the label gets 503 with `retry: true`,
"retry later", every time, though a closed account never pays again. By the payment's id it gets 403 `account_closed`. Breaks D43.
In the control the sale is paid once."""
from shop_rig import *


def story():
    net = Net().start()
    payers, owner = [Wallet(net, it, 0, 5000) for it in ("ann", "ben")][: 2 - CONTROL], Wallet(net, "shop", 1)
    uri = owner.must("request", "--amount", 1000, "--reference", "tea")["uri"]
    ids = [it.must("pay", "--request", uri)["id"] for it in payers]
    need(until(lambda: owner.owns() == 1000 * len(ids), 20), "the shop was not credited")
    need(until(lambda: owner.order("", method="DELETE")[0] == 200, 30), "the account was not closed")
    shop = Shop(owner).start()
    need(until(lambda: len(shop.sure("GET", sale("tea"))["payments"]) == len(ids), 20), "the till lacks a payment")
    answers = []
    for _ in range(4):
        time.sleep(5), answers.append(shop.ask("PUT", sale("tea") + "/refunds/1", {"amount": "300"})), print(answers[-1])
    by_id = shop.ask("PUT", f"/v1/payments/{ids[0]}/refunds/1", {"amount": "300"})
    need(by_id[0] == 403, by_id)
    if all(it.get("retry") for _, it in answers):
        raise Bug(f"a closed shop's refund by label gets {answers[-1][0]} with retry true ({answers[-1][1]['detail'][:150]}), and by id {by_id[0]} {by_id[1]['code']}")
    return f"it gets {answers[-1][0]} {answers[-1][1].get('code')}"


main(story)
