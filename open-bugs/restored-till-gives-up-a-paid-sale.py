"""A sale is paid, and the till says so. Its folder is then put back from a copy in which the sale is still open. The server says that it is
ready before it has heard from any archive, and DELETE /v1/sales/… asks none. So the paid sale is given up with 200, where 409 `already_paid`
is promised, and the till then pays its only payment back. The archives are all up, 50 ms away.
Breaks B19/F2 (catch up before answering), F65 (a paid sale cannot be given up) and F24. The control restarts on the folder as it is."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    shop, text = Shop(net, owner.dir), net.file.read_text()
    for index, archive in enumerate(net.archives):
        text = text.replace(f'"{archive.http}"', f'"http://{relay(BASE + 60 + index, archive.http, 0.05)}"')
    shop.view = DIR / "far.toml"
    shop.view.write_text(text)
    uri = shop.start().sell("order-1", 1000)["uri"]
    shop.stop(), shutil.copytree(owner.dir, DIR / "copy"), shop.start()
    pays(customer, uri)
    need(shop.sure("GET", sale("order-1") + "?wait_s=30")["state"] == "paid", "the sale was not paid")
    time.sleep(8)
    shop.stop()
    if not CONTROL:
        put_back(DIR / "copy", owner.dir)
    status, answer = shop.start().ask("DELETE", sale("order-1"))
    need(status, "no answer")
    if until(lambda: owns(owner) < 1000, 10) or status == 200:
        raise Bug(
            f"giving up the paid sale got {status} `{answer.get('state')}`; the shop now has {owns(owner)} of its 1000"
        )
    return f"it got {status} `{answer.get('code')}`, and the shop has {owns(owner)}"


main(story)
