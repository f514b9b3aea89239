"""The previous release, started once on an upgraded archive, takes its journal for damaged and replaces it. The new release then refuses
the folder. D58. --control starts the new release."""

from ops_rig import *


def story():
    release("old")
    net = Net().start()
    a, s = Wallet(net, "a", 0, 5000), Wallet(net, "s", 1)
    a.paid(s, 5, "x")
    Upgrade(net).stop(1).nodes().close().bank(a.bank).bank(s.bank).wallets(a)
    a.paid(s, 6, "y")
    time.sleep(1)
    n = net.archives[1]
    n.stop()
    CONTROL or release("old")
    n.start()
    time.sleep(3)
    n.lives() and n.stop()
    release("new")
    names = sorted(os.listdir(n.data))
    n.start()
    until(lambda: n.ready() or not n.lives(), 15)
    if "damaged-1" not in names:
        return n.why()
    why = n.why()[:20]
    n.lives() and n.stop()
    must("migrate", "--config", n.config)
    n.start()
    until(n.ready, 15)
    raise Bug(f"the folder has {names}; the new release: {why}; after another migrate: {n.why()}")


main(story)
