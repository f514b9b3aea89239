"""Two customers pay one request at an SDK till that has the wallet. It says `paid` and then `duplicate`, so the second gets no goods and is told that the money
goes back. The shop refunds the first in full, as it might when it is out of stock, before the till's queue has come to the second, which takes a second, or as long
as an outage. The till then keeps the duplicate for good, and reports nothing more. Breaks D33. The control refunds after the pay-back."""

from sdk_rig import *


def story():
    net = ShopNet().start()
    anna, ben, owner = Wallet(net, "anna", 0, 5000), Wallet(net, "ben", 0, 5000), Wallet(net, "shop", 1)
    shop = App(net.file).wallet(owner, "sdk").till(owner, "sdk")
    uri = shop.must("till.request({ amount: 1000n, reference: 'order-1' })")["uri"]
    first = pays(anna, uri)
    need(shop.takings(1)[0]["disposition"] == "paid", "no sale"), time.sleep(3)
    code = "till.next().then(async (it) => (await new Promise((go) => setTimeout(go, ms)), await wallet.refund(first), it.disposition))"
    shown = shop.begin(code, first=first, ms=4000 if CONTROL else 0)
    pays(ben, uri)
    shown, more = need(shown().get("value"), "no refund"), shop.takings(1, 10)
    if shown == "duplicate" and not more and owns(ben) < 5000:
        raise Bug(
            f"the second payment was called a duplicate, and 10 s later its payer has {owns(ben)} of 5000, and the shop {owns(owner)}"
        )
    return f"the second payment is `{shown}`, and its payer has {owns(ben)}"


main(story)
