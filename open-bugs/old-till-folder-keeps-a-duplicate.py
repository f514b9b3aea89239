"""A till whose folder dates from the account's first key never learns that it has had others, and keeps a duplicate.
--control: the till starts with no folder at all."""

from bank_rig import insist
from till_rig import *


def story():
    net = ShopNet().start()
    owner, ann, bob = Wallet(net, "shop", 1), Wallet(net, "ann", 0, 1000), Wallet(net, "bob", 0, 1000)

    def new_key(name):
        owner.dir = DIR / name
        key = must("wallet", "create", "--account", owner.account, *owner.place()).last["key"]
        need(insist(owner, "/signer", {"key": key})[0] == 200, "signer")

    shop, first = Shop(net, owner.dir).start(), owner.dir
    shop.sell("order-1", 5), shop.stop()
    new_key("second")
    counter = Shop(net, terminal(owner, "counter")).start()
    new_key("third")
    if not CONTROL:
        shutil.move(first / "till", owner.dir / "till")
    shop = Shop(net, owner.dir).start()
    codes = [it.sell("order-7", 100)["uri"] for it in (shop, counter)]
    for payer, code in zip((ann, bob), codes):
        need(payer.run("pay", "--request", code).code == 0, "pay")
    said = [it["disposition"] for it in shop.events(2)]
    time.sleep(2)
    if not until(lambda: owner.books()["paid"] == "100", 25):
        kept = owner.books()["balance"]
        shop.sure("GET", sale("order-7"))
        raise Bug(
            f"the till says {said}, and the shop keeps {kept}; goes back after a GET of the sale: {until(lambda: owner.books()['paid'] == '100', 8)}"
        )
    return f"{said}, and one went back"


main(story)
