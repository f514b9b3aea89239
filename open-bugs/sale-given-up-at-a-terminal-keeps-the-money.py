"""No fault. A lane sells on a terminal's folder, and the back office runs the till that has the key. The lane gives a sale up, and the
customer pays it all the same. The lane's event says `given_up`, so nothing is delivered. The back office calls it `paid`, and nobody ever
pays it back. Breaks D54 (docs/shop.md: "The till pays back a payment that comes all the same"), D33 and F21 (tills agree).
The control sells and gives up at the back office."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    lane = Shop(net, terminal(owner, "lane")).start()
    office = Shop(net, owner.dir).start()
    seller = office if CONTROL else lane
    uri = seller.sell("order-1", 1000)["uri"]
    status, answer = seller.ask("DELETE", sale("order-1"))
    need(status, "no answer")
    if answer.get("state") != "given_up":
        return f"the sale was not given up: {status} {answer}"
    pays(customer, uri)
    said = [it.events(1)[0]["disposition"] for it in (seller, office)]
    time.sleep(5)
    if not until(lambda: owns(customer) == 5000, 30):
        raise Bug(
            f"the sale was given up, and 35 s after its payment the customer has {owns(customer)} of 5000; the seller and the office say {said}"
        )
    return f"the payment went back; the seller and the office say {said}"


main(story)
