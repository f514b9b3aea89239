"""A request of format 1 expires unpaid, and the upgraded till says `expired`. It is then paid late. After the documented restore from
key.toml, the request is `paid`, and a real sale shows as `unrequested`. D33, F65, F66, E6. --control opens the requests after the upgrade."""

from ops_rig import *


def story():
    release("old")
    net = Net().start()
    a, s = Wallet(net, "a", 0, 5000), Wallet(net, "s", 1, 1000)

    def up():
        Upgrade(net).stop(1).nodes().close().bank(a.bank).bank(s.bank).wallets(a, s)

    R = lambda line, *m: s.run("request", "--amount", 100, "--reference", line, *m, limit=45)
    CONTROL and up()
    sale = a.run("pay", "--request", R("sale").last["uri"]).last["id"]
    need(R("sale", "--wait").code == 0, "no sale")
    late = R("late", "--expires-in-s", 5).last
    CONTROL or up()
    need(R("late", "--wait").last["state"] == "expired", "not expired")
    a.pay(s, 100, late["reference"])
    s.run("wallet", "watch", limit=3)
    first, s.dir = s.dir, DIR / "key"
    s.dir.mkdir()
    shutil.copy(first / "key.toml", s.dir)
    must("wallet", "restore", *s.place())
    R("sale")
    r = R("late")
    shown = {it["id"]: it["disposition"] for it in s.run("wallet", "watch", limit=3).lines}
    facts = f"the expired request is now {r.last['state']}; the real sale shows as {shown[sale]}"
    if r.last["state"] == "paid" or shown[sale] != "paid":
        raise Bug(facts)
    return facts


main(story)
