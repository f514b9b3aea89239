"""Every archive is down. A second device signs nothing, though the account has never paid, which validators could tell it (B6).

--control: one archive stays up."""

from rig import *


def story():
    net = Net().start()
    alice, bob = Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 1)
    key, alice.dir = alice.dir / "key.toml", DIR / "phone"
    alice.dir.mkdir(0o700), shutil.copy(key, alice.dir)
    [it.stop() for it in net.archives[CONTROL:]]
    if (ran := alice.pay(bob, 5, "lunch", "--timeout-s", 30)).code:
        need("archive" in ran.err, ran)
        raise Bug(f"with every validator up, `pay` says: {ran.err.splitlines()[-1]}")
    return "the second device has paid"


main(story)
