"""The shop refunds 300 of a sale by its label, as number 1. With no till running the code is paid again, from a stolen account, and the shop's
bank returns 400 of that payment. The shop repeats its refund, with the same number. That exits 0 with a new refund: the buyer gets the other
700, the second payer 300 more, and the shop keeps 300 of a price of 1000. Breaks D34, D54 and `refund --help`. The control has no return."""
from shop_rig import *


def story():
    net = Net().start()
    ann, ben, owner = Wallet(net, "ann", 0, 5000), Wallet(net, "ben", 0, 5000), Wallet(net, "shop", 1)
    ask = lambda: owner.must("request", "--amount", 1000, "--reference", "tea")
    refund = lambda: need(until(lambda: (it := owner.run("refund", "--sale", "tea", "--number", 1, "--amount", 300)).code == 0 and it, 20, 1), "no refund").last
    done = lambda *a, **k: need(until(lambda: (it := owner.order(*a, **k))[0] == 200 and it, 30), f"{a} failed")[1]
    uri = ask()["uri"]
    ann.must("pay", "--request", uri)
    need(until(lambda: ask()["state"] == "paid", 20), "the sale is not paid")
    first = refund()
    id = ben.must("pay", "--request", uri)["id"]
    need(until(lambda: owner.owns() == 1700, 20), "the shop was not credited")
    if not CONTROL:
        frozen = done("/frozen")["generation"]
        done(f"/returns/{id}", {"amount": "400"})
        need(until(lambda: ben.owns() == 4400, 30), "the return did not arrive")
        done(f"/frozen?replaces={frozen}", method="DELETE")
    need(until(lambda: len(ask()["payments"]) == 2, 20), "the sale has not two payments")
    again = owner.run("refund", "--sale", "tea", "--number", 1, "--amount", 300)
    time.sleep(3), print(first, again, sep="\n")
    said = f"Ann has {ann.owns()}, Ben {ben.owns()}, and the shop {owner.owns()}"
    if again.code == 0 and again.last["id"] != first["id"]:
        raise Bug(f"the repeat of refund 1 of 300 made a second refund, to the other payer. {said}, where the shop should keep 700")
    return said


main(story)
