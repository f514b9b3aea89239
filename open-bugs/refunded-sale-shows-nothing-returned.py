"""A sale is refunded in full from the shop's own wallet, and the refund is confirmed. The archives are then killed. `tallyline request --wait` on the
same folder says `paid`, `returned: 0`, with no warning. The refund's receipt is in that folder, and `wallet watch` says `returned: null` when too
few archives answer. Breaks F23 (`returned` says how much went back) and B18 (an outage never costs a right answer).
The control leaves the archives up."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    words = ["request", "--amount", 1000, "--reference", "order-1"]
    payment = pays(customer, must(*words, *owner.place()).last["uri"])
    must(*words, "--wait", *owner.place())
    must("refund", "--payment", payment, *owner.place())
    time.sleep(2)
    if not CONTROL:
        [it.stop() for it in net.archives]
    asked = owner.run(*words, "--wait", limit=20)
    if str(asked.last.get("returned")) == "0":
        raise Bug(
            f"all 1000 went back, and `request --wait` says `{asked.last['state']}`, returned 0; it exits {asked.code}, and warns {asked.err!r}"
        )
    return f"it says returned {asked.last.get('returned')}"


main(story)
