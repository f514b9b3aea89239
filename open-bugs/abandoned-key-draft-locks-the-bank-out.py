"""A bank's first draft for a new key is signed but given up, because its overlap is wrong. The bank repeats the guide's command with
`--term 2`, which takes the same `new.key` again, and that draft takes effect. Later someone publishes the first draft. The one key now has
two terms, and the bank takes the lower, which has ended: at its next start it exits with "this key has been replaced", though the key is
its newest.

It breaks D61 and D16. The guide says that a draft which is given up matters only "until a later `--term` is in effect".
--control never publishes the first draft."""

from ops_rig import *


def story():
    net = Net(banks=1).start()
    bank, alice, bob, first = net.banks[0], Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 0), DIR / "first.json"
    propose = lambda name, *more: Ran(
        "amendment", "propose", "--network", net.file, "--bank-key", 0, "--new-keys", bank.home / name, *more
    )
    need(propose("new.key", "--overlap-s", 604800, "--out", first).code == 0, "no draft")
    [must("amendment", "sign", "--config", it.config, first) for it in net.validators[:5]]
    name = next(
        it
        for it in ("new.key", "other.key")
        if propose(it, "--overlap-s", 0, "--term", 2, "--out", DIR / "second.json").code == 0
    )
    publish(net, DIR / "second.json")
    (bank.home / name).rename(bank.home / "bank.key"), restart(bank)
    alice.paid(bob, 1, "before")
    if not CONTROL:
        Ran("amendment", "publish", "--network", net.file, first)
    time.sleep(3), bank.stop(), bank.start()
    if not until(lambda: bank.ready() or not bank.lives(), 30) or not bank.lives():
        raise Bug(bank.why())
    alice.paid(bob, 1, "after")
    return "the bank starts again, and its customer pays"


main(story)
