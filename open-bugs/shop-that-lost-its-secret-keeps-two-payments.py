"""A sale is paid. The shop loses its key and its till's folder, has no terminal, and gets a new key. The sale's payment is now `doubtful`,
and its label opens again, so a second payment for it stays too. Breaks D33 and B20. The control keeps the till's folder."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    words = ["request", "--amount", 1000, "--reference", "order-1"]
    pays(customer, must(*words, *owner.place()).last["uri"])
    old, owner.dir = owner.dir, DIR / "new"
    need(until(lambda: owner.order("/frozen")[0] == 200, 30), "no freeze")
    key = must("wallet", "create", "--account", owner.account, *owner.place()).last["key"]
    need(until(lambda: owner.order("/signer", {"key": key})[0] == 200, 30), "no new key")
    frozen = f"{owner.bank.http}/v1/accounts/{owner.account}/frozen"
    need(until(lambda: call(frozen, "DELETE", token=owner.bank.token)[0] == 200, 30), "still frozen")
    if CONTROL:
        (old / "till").rename(owner.dir / "till")
    if not until(lambda: must(*words, *owner.place()).last["state"] == "paid", 10):
        raise Bug("the paid sale is open again")
    return "the sale is paid"


main(story)
