"""A terminal's sale of 1000 is paid, and the merchant refunds 400 of it at another device. The till with the key starts while the archives are down, and the sale is
paid again. That till hears the second payment first, keeps it, and returns the 600 that is left of the first. So the shop has 1000 and not 600,
and the sale's `returned` falls from 400 to 0. Breaks rule 4, F23 and D33. The control leaves the archives up."""

from till_rig import *


def story():
    net = ShopNet().start()
    one, two, owner = Wallet(net, "one", 0, 5000), Wallet(net, "two", 0, 5000), Wallet(net, "shop", 1)
    two.paid(one, 1, "so that its wallet has caught up")
    lane = Shop(net, terminal(owner, "lane")).start()
    first = pays(one, uri := lane.sell("order-1", 1000)["uri"])
    need(until(lambda: owns(owner) == 1000, 20), "the shop was not credited")
    must(
        "refund",
        "--payment",
        first,
        "--amount",
        400,
        "--number",
        1,
        "--network",
        net.file,
        "--wallet",
        from_key(owner, "office"),
    )
    returned = lambda: str(lane.sure("GET", sale("order-1"))["returned"])
    need(until(lambda: returned() == "400", 20), "the refund does not show")
    time.sleep(75)  # Delivery nodes repeat recent payments.
    CONTROL or [it.stop() for it in net.archives]
    Shop(net, owner.dir).start(), time.sleep(2), pays(two, uri), time.sleep(2)
    CONTROL or [it.start() for it in net.archives]
    need(until(lambda: sum(int(it["returned"] or 0) for it in lane.events(2)) >= 1000, 60), "nothing went back")
    time.sleep(5)
    if owns(owner) != 600:
        raise Bug(f"the shop has {owns(owner)} for a sale of 1000 less 400, and `returned` is now {returned()}")
    return f"the shop has 600, and `returned` is {returned()}"


main(story)
