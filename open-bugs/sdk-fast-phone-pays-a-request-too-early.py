"""A till's clock is 10 s fast, which the README allows, and a phone's is an hour fast. The SDK corrects the phone's clock by the archives, but then dates its
payment before the request's lifetime. `payRequest` returns a receipt, within a second of the request. The till calls the payment `late` and pays it back, and the
sale stays open. Scanning again gives the same receipt, so this account can never pay that request.
Breaks D33 and F24 (a sale's only payment goes back unasked); X11 lets a fast clock cost only delay. In the control the phone's clock is right."""

from sdk_rig import *


def story():
    net = ShopNet().start()
    anna, owner = Wallet(net, "anna", 0, 5000), Wallet(net, "shop", 1)
    shop, phone = (
        App(net.file, clock=10).wallet(owner, "sdk").till(owner, "sdk"),
        App(net.file, clock=0 if CONTROL else 3600).wallet(anna, "phone"),
    )
    uri = shop.must("till.request({ amount: 1000n, reference: 'order-1' })")["uri"]
    scan = lambda: phone.ask("wallet.payRequest(uri, within(20)).then((it) => it.id)", uri=uri).get("value")
    first, shown = scan(), shop.takings(1)
    time.sleep(3)
    second, outcome = scan(), shop.ask("till.outcome('order-1', within(3))").get("value", {}).get("state", "open")
    said = f"the phone has {'the same' if first == second else 'another'} receipt at its second scan, the till says {shown}, the sale is {outcome}, and the shop has {owns(owner)}"
    if second and outcome != "paid":
        raise Bug(said)
    return said


main(story)
