"""No fault. A sale's label is "order-" and a UUID. Giving its code up, by the `reference` as docs/shop.md now says, answers with a sale whose `label` is a hash.
Breaks the `Sale` of /openapi.json: a program that files answers by `label` misses this one. The control has a short label."""
from shop_rig import *


def story():
    net = Net().start()
    shop, label = Shop(Wallet(net, "shop", 1, 100)).start(), "order-1" if CONTROL else "order-0b5e7c1e-6f0a-4c53-9d0e-3a1f2b7c9e44"
    answer = shop.sure("DELETE", sale(shop.sell(label, 1000)["reference"]))
    if answer["label"] != label:
        raise Bug(f"the sale {label} is `{answer['state']}` as {answer['label']}")
    return "the label is the shop's"


main(story)
