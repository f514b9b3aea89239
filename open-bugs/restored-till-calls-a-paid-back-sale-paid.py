"""A sale is given up, the customer pays it all the same, and the till pays that back. The shop's folder is then put back from a copy made
before the sale was given up. With every node up, and long after it has caught up, the till says that the sale is `paid`, and
`tallyline request --wait && ship` ships. It holds the receipt of its own automatic pay-back, and its event calls that payment `duplicate`.
Breaks F23 (`--wait` exits 0 unpaid), F65 (a sale's ending changes) and B19. The control restarts on the folder as it is."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    shop = Shop(net, owner.dir).start()
    uri = shop.sell("order-1", 1000, expires_in_s=25)["uri"]
    shop.stop(), shutil.copytree(owner.dir, DIR / "copy"), shop.start()
    need(shop.sure("DELETE", sale("order-1"))["state"] == "given_up", "it was not given up")
    pays(customer, uri)
    need(until(lambda: shop.sure("GET", "/v1/report")["paid_back"] == "1000", 30), "nothing was paid back")
    shop.stop()
    if not CONTROL:
        put_back(DIR / "copy", owner.dir)
    shop.start()
    time.sleep(5)
    shown = shop.sure("GET", sale("order-1"))
    shop.stop()
    waited = owner.run("request", "--amount", 1000, "--reference", "order-1", "--wait", limit=60)
    need((owns(customer), owns(owner)) == (5000, 0), "the money is not back")
    if shown["state"] == "paid" or waited.code == 0:
        raise Bug(
            f"the sale was given up and paid back; now it is `{shown['state']}`, returned {shown['returned']}, and `request --wait` exits {waited.code}"
        )
    return f"the sale is `{shown['state']}`, and `request --wait` exits {waited.code}"


main(story)
