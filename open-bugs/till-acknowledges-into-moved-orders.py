"""The till's `orders` folder is moved aside while `wallet serve` runs. That is what the error for a damaged order advises, and the server does not
stop for that error. It goes on answering 200 to new sales and to giving one up, and writes them into the files that have gone. After a restart the
sale is unknown, and the given-up sale's payment is `paid` and stays.
Breaks F54 (no write is acknowledged into a removed or replaced file) and B20. The control leaves the folder where it is."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    shop = Shop(net, owner.dir).start()
    shop.sell("order-1", 100)
    if not CONTROL:
        shutil.rmtree(next(owner.dir.glob("till/*/orders")).rename(DIR / "aside"))
    answers = [shop.ask("PUT", sale("order-2"), {"amount": "1000"}), shop.ask("DELETE", sale("order-2"))]
    if [status for status, _ in answers] != [200, 200]:
        return f"the server answered {[status for status, _ in answers]}"
    shop.stop()
    status, shown = shop.start().ask("GET", sale("order-2"))
    if shown.get("state") != "given_up":
        pays(customer, answers[0][1]["uri"])
        raise Bug(
            f"a sale was opened and given up with 200; after a restart it gets {status} {shown.get('code')}, and its payment is `{shop.events(1)[0]['disposition']}`"
        )
    return "the sale is still given up"


main(story)
