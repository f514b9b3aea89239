"""A program reads an invoice from JSON, where its number is a number, and gives that to the SDK as the reference. `pay` refuses an amount or an
expiry of the wrong type, but silently turns this reference into none. So the payee is not told which bill it is, and asking again pays it again.
With `--refund`, a refund's `number` is JSON's null: that is neither a number nor none, and each retry refunds again.
Breaks D3 (and F19). Refusing the input would do. The control gives the reference as text, or leaves the number out."""

from sdk_rig import *


def story():
    net = ShopNet().start()
    anna, shop = Wallet(net, "anna", 0, 5000), Wallet(net, "shop", 1)
    if "--refund" in sys.argv:
        id, app = anna.paid(shop, 1000, "sofa")["id"], App(net.file).wallet(shop, "sdk")
        code, values, once = (
            "wallet.refund(id, { amount: 250n, ...more })",
            {"id": id, "more": {} if CONTROL else {"number": None}},
            750,
        )
    else:
        app = App(net.file).wallet(anna, "sdk")
        code, values, once = (
            "wallet.pay({ payee, amount: 1000n, reference })",
            {"payee": shop.account, "reference": "20270117" if CONTROL else 20270117},
            1000,
        )
    answers = [
        app.ask(code + ".then((it) => [it.id, showReference(it.payment.terms.reference)])", **values) for _ in range(2)
    ]
    time.sleep(2)
    if len({it["value"][0] for it in answers if "value" in it}) > 1:
        raise Bug(f"the same call twice made two payments, {answers}, and the shop has {owns(shop)} in place of {once}")
    return answers


main(story)
