"""A shop loses its key and its folders, and gets a new key. A customer has paid 60 for its code of 100.
The new till calls that `doubtful` and never pays it back, even once the sale is opened again (D33).

--control: the shop loses only its folders."""

from bank_rig import insist
from till_rig import *


def story():
    net = ShopNet().start()
    owner, ann = Wallet(net, "shop", 1), Wallet(net, "ann", 0, 1000)
    shop = Shop(net, owner.dir).start()
    code = urllib.parse.urlparse(shop.sell("order-7", 100)["uri"])
    shop.stop(), ann.paid(owner, 60, urllib.parse.parse_qs(code.query)["reference"][0])
    old_key, owner.dir = owner.dir / "key.toml", DIR / "new"
    if CONTROL:
        owner.dir.mkdir(0o700), shutil.copy(old_key, owner.dir)
    else:
        key = must("wallet", "create", "--account", owner.account, *owner.place()).last["key"]
        for step in (["/frozen"], ["/signer", {"key": key}], ["/frozen", None, "DELETE"]):
            need(insist(owner, *step)[0] == 200, step)
    shop = Shop(net, owner.dir).start()
    said = need([it["disposition"] for it in shop.events(1)], "the till has not heard")
    shop.sell("order-7", 100)
    if not until(lambda: ann.books()["balance"] == "1000", 30):
        raise Bug(f"the till says {said}, and the shop keeps {owner.books()['balance']}")
    return f"the till says {said}, and Ann has her money back"


main(story)
