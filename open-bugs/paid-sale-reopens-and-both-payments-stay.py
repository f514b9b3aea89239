"""A sale is paid. The till's `orders` folder is then lost, and the shop does what docs/operations.md says: "Move that folder aside, and open each
label again for the same amount. A sale that was paid says so." With every node up, and the payment among the till's own takings,
PUT /v1/sales/… says `open` with a new code. The customer pays that. The same run of events now says `paid` twice for one sale, and neither
payment ever goes back. Breaks F22 (a paid sale reopens), F42, D33 (what comes twice goes back) and B19. The control keeps the folder."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    shop = Shop(net, owner.dir).start()
    pays(customer, shop.sell("order-1", 1000)["uri"])
    (first,) = shop.events(1)
    need(first["disposition"] == "paid", first)
    time.sleep(3)
    shop.stop()
    if not CONTROL:
        next(owner.dir.glob("till/*/orders")).rename(DIR / "orders-aside")
    shop.start()
    time.sleep(5)
    again = shop.sell("order-1", 1000)
    if again["state"] == "paid":
        return "the sale says that it was paid"
    pays(customer, again["uri"])
    (second,) = shop.events(1, first["mark"])
    time.sleep(5)
    shop.sure("GET", sale("order-1"))
    until(lambda: owns(customer) == 4000, 20)
    raise Bug(
        f"the paid sale is `{again['state']}` again; paid once more, its second event says `{second['disposition']}`, and the shop keeps {owns(owner)} for a sale of 1000"
    )


main(story)
