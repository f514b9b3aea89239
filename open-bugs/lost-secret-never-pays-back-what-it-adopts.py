"""A shop gave a sale up, and then lost its key and folders. A customer pays the given-up code. The new till starts, and the label is opened
again. The till now calls that payment `given_up`, which means that it goes back, but never pays it back.
Breaks D33 and D54. In the control the shop loses only its folders. --sdk uses the SDK's till. --double has an order paid at two terminals instead."""

from sdk_rig import *

DOUBLE = "--double" in sys.argv


def story():
    net = ShopNet().start()
    owner, ann, bob = Wallet(net, "shop", 1), *(Wallet(net, it, 0, 1000) for it in ("ann", "bob"))
    lanes = [Shop(net, terminal(owner, it)).start() for it in ("one", "two")] if DOUBLE else []
    shop = Shop(net, owner.dir).start()
    codes = [it.sell("order-7", 100, expires_in_s=200 + n)["uri"] for n, it in enumerate(lanes or [shop])]
    DOUBLE or shop.sure("DELETE", sale("order-7"))
    [it.stop() for it in lanes + [shop]]
    [pays(*it) for it in zip((ann, bob), codes)]
    owner.dir = from_key(owner, "bare")
    CONTROL or new_key(owner)
    if "--sdk" in sys.argv:
        app = App(net.file).wallet(owner, "new").till(owner, "new")
        time.sleep(4), app.must("till.request({ amount: 100n, reference: 'order-7' })"), time.sleep(4), app.close()
        takings = App(net.file).wallet(owner, "new").till(owner, "new").takings
    else:
        shop = Shop(net, owner.dir).start()
        time.sleep(4), shop.sell("order-7", 100), shop.sure("GET", sale("order-7")), time.sleep(4)
        takings = shop.events
    said = [it["disposition"] for it in takings(len(codes), seconds=20)]
    if not until(lambda: owns(owner) == 100 * DOUBLE, 30):
        raise Bug(
            f"the till says {said} of {len(codes)} payments, and the shop still keeps {owns(owner)} where {100 * DOUBLE} is due"
        )
    return said


main(story)
