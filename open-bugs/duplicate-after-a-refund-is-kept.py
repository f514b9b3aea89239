"""One shop, one server, no fault. A sale is paid and refunded in full, and then paid from another account while its code is still good.
/v1/events calls the second payment `duplicate`, which means "deliver nothing, the till pays it back". The till never pays it back, and no
later event says so. The customer has neither goods nor money. Breaks D33 and D54 (docs/shop.md: act once on each event).
The control refunds only a part of the first payment."""

from till_rig import *


def story():
    net = ShopNet().start()
    private, business, owner = Wallet(net, "private", 0, 5000), Wallet(net, "business", 0, 5000), Wallet(net, "shop", 1)
    shop = Shop(net, owner.dir).start()
    uri = shop.sell("order-1", 1000)["uri"]
    first = pays(private, uri)
    (event,) = shop.events(1)
    need(event["disposition"] == "paid", event)
    shop.refund(first, 1, 400 if CONTROL else 1000)
    time.sleep(3)
    second = pays(business, uri)
    (event,) = shop.events(1, event["mark"])
    need(event["id"] == second, event)
    is_back = until(lambda: owns(business) == 5000 and time.time() * 1e6 > event["issued_at"] + 5e6, 30)
    if (event["disposition"] == "paid") == bool(is_back):
        again = [it["disposition"] for it in shop.events(2)]
        raise Bug(
            f"the event said `{event['disposition']}`, and 30 s later its payer has {owns(business)} of 5000; read again, the two events say {again}"
        )
    return f"the event said `{event['disposition']}`, and its payer has {owns(business)} of 5000"


main(story)
