"""A payment for a given-up sale that is larger than the shop's daily limit never goes back. --control: the limit is 100, not 99."""

from bank_rig import insist
from till_rig import *


def story():
    net = ShopNet().start()
    owner, ann = Wallet(net, "shop", 1), Wallet(net, "ann", 0, 1000)
    need(insist(owner, "/daily-limit", {"amount": str(99 + CONTROL)})[0] == 200, "limit")
    shop = Shop(net, owner.dir).start()
    uri = shop.sell("order-1", 100)["uri"]
    need(shop.sure("DELETE", sale("order-1"))["state"] == "given_up", "give up")
    need(ann.run("pay", "--request", uri).code == 0, "pay")
    said = [it["disposition"] for it in shop.events(1)]
    if not until(lambda: ann.books()["received"] == "100", 25):
        raise Bug(
            f"the till says {said}, the shop has paid {owner.books()['paid']} today and keeps {owner.books()['balance']}; log: {shop.log.read_text()[-250:]}"
        )
    return f"{said}, and Ann has her money"


main(story)
