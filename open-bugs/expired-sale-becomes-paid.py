"""No fault. A shop's program opens a sale at one till, and ten seconds later sends the same PUT to another, as after a time-out. The HTTP API cannot
fix the expiry, so the second till makes a later request. The first till says `expired`. The customer then pays the second code, the first till's
ending changes to `paid`, and the money stays. Breaks D33 (a request ends once, at every till), F65 (its ending changes) and F22 (the same request
again opens nothing new). The control repeats the PUT at the first till."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    second = Shop(net, terminal(owner, "second")).start()
    first = Shop(net, owner.dir).start()
    first.sell("order-1", 1000, expires_in_s=12)
    time.sleep(10)
    uri = (first if CONTROL else second).sell("order-1", 1000, expires_in_s=12)["uri"]
    ending = first.sure("GET", sale("order-1") + "?wait_s=60")["state"]
    need(ending == "expired", ending)
    customer.run("pay", "--request", uri)
    time.sleep(5)
    if (now := first.sure("GET", sale("order-1"))["state"]) != ending:
        raise Bug(f"the sale ended as `{ending}`, and the same till now says `{now}`; the shop keeps {owns(owner)}")
    return "the sale is still expired"


main(story)
