"""A running SDK till's clock is 3 s slow, and the archives are down. A sale is paid, and a delivery node brings the receipt, which the payer also hands over.
`till.next()` reports neither it nor any later payment until an archive is back. The README has that wait only for a payment "made before the till started",
and says that `accept` needs no archive. Breaks D32 and B6. In the control the clock is right."""

from sdk_rig import *


def story():
    net = ShopNet().start()
    anna, owner = Wallet(net, "anna", 0, 5000), Wallet(net, "shop", 1)
    shop = App(net.file, clock=0 if CONTROL else -3).wallet(owner, "sdk").till(owner, "sdk")
    sell = lambda label: shop.must("till.request({ amount: 1000n, reference: label })", label=label)["uri"]
    pays(anna, sell("order-1"))
    need(shop.takings(1), "the till does not work")
    [it.stop() for it in net.archives]
    pays(anna, sell("order-2"), "--receipt", DIR / "receipt")
    shop.must("void (await till.accept(fs.readFileSync(path)))", path=DIR / "receipt")
    if not (shown := shop.takings(1, 20)):
        raise Bug(
            f"the till has saved the receipt, and its outcome is {shop.must('till.outcome(`order-2`)')['state']}, but `next` gave nothing for 20 s"
        )
    return shown


main(story)
