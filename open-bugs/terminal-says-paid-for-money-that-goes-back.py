"""No fault. A web shop sells on the wallet's folder, and its warehouse reads /v1/events on a terminal's. The web shop gives a sale up, and
three seconds later the customer pays it all the same. The warehouse's event says `paid`, with nothing returned, so it delivers. The web shop
pays the sale's only payment back. Breaks F23 and D33 (a request ends once, at every till), F21 and F65.
The control does not give the sale up."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    warehouse = Shop(net, terminal(owner, "warehouse")).start()
    shop = Shop(net, owner.dir).start()
    uri = shop.sell("order-1", 1000)["uri"]
    if not CONTROL:
        need(shop.ask("DELETE", sale("order-1"))[0], "no answer")
    time.sleep(3)
    pays(customer, uri)
    (event,) = warehouse.events(1)
    time.sleep(5)
    if until(lambda: owns(customer) == 5000, 10) and event["disposition"] == "paid":
        raise Bug(
            f"the warehouse was told `paid`, returned {event['returned']}; the payment then went back unasked, and the shop has {owns(owner)}"
        )
    return f"the warehouse was told `{event['disposition']}`, and the shop has {owns(owner)}"


main(story)
