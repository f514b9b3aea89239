"""The previous release's `request` acknowledges a request in an upgraded till. The new till and `migrate` ignore it: the same label gets
a second URI, and a wrong amount stays. D58, B20, F22, D33. --control opens it before `migrate`."""

from ops_rig import *


def story():
    release("old")
    net = Net().start()
    a, s = Wallet(net, "a", 0, 5000), Wallet(net, "s", 1, 1000)
    R = lambda line: s.run("request", "--amount", 100, "--reference", line, limit=15)
    R("first")
    u = Upgrade(net).stop(1).nodes().close().bank(a.bank).bank(s.bank).wallets(a)
    CONTROL or u.wallets(s)
    release("old")
    old = R("order")
    release("new")
    if old.code:
        return "it is refused"
    u.wallets(s)
    a.paid(s, 77, old.last["reference"])
    same = R("order").last["uri"] == old.last["uri"]
    shown = [it["disposition"] for it in s.run("wallet", "watch", limit=5).lines]
    facts = f"same URI: {same}; a wrong amount shows as {shown}; the shop has {s.books()['balance']}"
    if not same or s.books()["balance"] != "1000":
        raise Bug(facts)
    return facts


main(story)
