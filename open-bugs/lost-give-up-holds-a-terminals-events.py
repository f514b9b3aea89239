"""A shop gives a sale up just as it is paid. At its terminal, the events of its other sales then wait about 10 s.

Breaks B12, with no fault. With --control nothing is given up."""

from till_rig import *


def story() -> str:
    net = ShopNet().start()
    owner, customer = Wallet(net, "shop", 1, 1000), Wallet(net, "customer", 0, 1000)
    lane, shop, payer = (Shop(net, it).start() for it in (terminal(owner, "lane"), owner.dir, customer.dir))
    pay = lambda uri: payer.sure("POST", "/v1/payments", {"request": uri})["id"]
    mark = "0"
    for at in range(40):
        uri = shop.sell(f"race-{at}", 5)["uri"]
        giving_up = threading.Thread(target=shop.ask, args=("GET" if CONTROL else "DELETE", sale(f"race-{at}")))
        giving_up.start(), time.sleep(at * 0.005), pay(uri), giving_up.join()
        other, paid_at, heard = pay(shop.sell(f"other-{at}", 5)["uri"]), time.time(), []
        while other not in heard:
            page = lane.sure("GET", f"/v1/events?after={mark}&wait_s=1")
            heard, mark = [it["id"] for it in page["events"]], page["next"]
        if (late := time.time() - paid_at) > 5:
            raise Bug(f"the event of another sale came {late:.1f} s after its receipt")
    return "every event came in time"


main(story)
