"""A Rust till measures the archives' lag by its own clock. That is 60 s slow, and two of three archives are cut off from every other node, while the
third is down. A sale is refunded. The terminal goes on saying `returned` 0, where it should say null. The SDK uses the archives' clocks for this.
It lasts until they are 10 s behind, and refuse to answer. Breaks rule 4 and F23. The control's clock is right."""

from sdk_rig import *


def story():
    net = ShopNet()
    others = [it["address"] for it in net.entries["validators"] + net.entries["archives"]] + [net.archives[2].http]
    file, lines = behind_lines(net, "far", others)
    [shutil.copy(file, it.home / "far.toml") and it.set(network="far.toml") for it in net.archives[:2]]
    net.start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1)
    library = need(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "no libfaketime")[0]
    slow = {"LD_PRELOAD": library, "FAKETIME": "-60", "FAKETIME_DONT_FAKE_MONOTONIC": "1", "NO_FAKE_STAT": "1"}
    lane = Shop(net, terminal(owner, "lane")).start({} if CONTROL else slow)
    payment = pays(customer, lane.sell("order-1", 1000)["uri"])
    need(until(lambda: owns(owner) == 1000, 20), "the shop was not credited")
    need(str(lane.sure("GET", sale("order-1"))["returned"]) == "0", "it does not know at first")
    owner.view, to_archives = behind_lines(net, "office", [it.http for it in net.archives[:2]])
    [it.cut() for it in lines + to_archives]
    must("refund", "--payment", payment, "--number", 1, *owner.place())
    net.archives[2].stop(), time.sleep(5)
    shown = lane.sure("GET", sale("order-1"))
    need(shown["state"] == "paid", f"not paid: {shown}")
    if str(shown["returned"]) == "0":
        raise Bug("5 s after the refund was final, the sale is `paid` with returned 0")
    return f"returned is {shown['returned']}"


main(story)
