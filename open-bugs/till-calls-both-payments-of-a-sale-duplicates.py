"""No fault. Two people pay one sale while the shop's till is off. The second hands over her receipt, so the shop keeps hers and pays the first
back. A terminal that is then switched on, like any till that lost its disk, prints both payments as `duplicate`, though the shop keeps one for
good. A program that delivers on `paid` never delivers. Breaks D33 and F21 (tills agree) and F66 (a paid sale shows unpaid).
In the control the first payer hands over his receipt."""

from till_rig import *


def story():
    net = ShopNet().start()
    one, two, owner = Wallet(net, "one", 0, 5000), Wallet(net, "two", 0, 5000), Wallet(net, "shop", 1)
    lane = terminal(owner, "lane")
    uri = must("request", "--amount", 1000, "--reference", "order-1", *owner.place()).last["uri"]
    pays(one, uri, "--receipt", DIR / "one.receipt"), time.sleep(1), pays(two, uri, "--receipt", DIR / "two.receipt")
    accepted = must("wallet", "accept", DIR / ("one.receipt" if CONTROL else "two.receipt"), *owner.place()).last
    office = Shop(net, owner.dir).start()
    time.sleep(7)
    need(until(lambda: owns(owner) == 1000, 30), "the duplicate was not paid back")
    office.stop()
    shown = must("wallet", "watch", "--count", 2, "--network", net.file, "--wallet", lane, "--json").lines
    said = [(it["disposition"], f"returned {it['returned']}") for it in shown]
    if [it["disposition"] for it in shown].count("paid") != 1:
        raise Bug(
            f"the shop keeps {owns(owner)} for the sale, and `accept` said `{accepted['disposition']}`; the terminal prints {said}"
        )
    return f"the terminal prints {said}"


main(story)
