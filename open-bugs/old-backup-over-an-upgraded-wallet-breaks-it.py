"""Step 6 says to migrate a backup of format 1 after putting it back. Copied over the folder (cp -r, tar x), it leaves FORMAT-2 in place:
`migrate` finds nothing to do, and the wallet is "damaged". F42, E6. --control removes the folder first."""

from ops_rig import *


def story():
    release("old")
    net = Net().start()
    a, s = Wallet(net, "a", 0, 5000), Wallet(net, "s", 1)
    a.paid(s, 5, "x")
    shutil.copytree(a.dir, DIR / "bk")
    Upgrade(net).stop(1).nodes().close().bank(a.bank).bank(s.bank).wallets(a)
    a.paid(s, 6, "y")
    CONTROL and shutil.rmtree(a.dir)
    shutil.copytree(DIR / "bk", a.dir, dirs_exist_ok=True)
    m = Ran("migrate", *a.place())
    r = a.pay(s, 6, "y")
    if r.code:
        raise Bug(f"migrate: {m}; pay: {r.err[-130:]}")
    return "it pays"


main(story)
