"""One of Alice's payments has four votes as format 1 stops, so it is `held_back`. One validator has not upgraded, and format 1 is closed
without it ("A quorum of validators will do"). Her backup, or a wallet from her key, must know that payment before it signs anything. But
archives answer `catching_up` about it for as long as the validator is away. So that wallet pays no bill at all, and `wallet restore` hangs.

It breaks B6 (one validator is out), D36 and D37. --control upgrades that validator with the others."""

from ops_rig import *


def story():
    release("old")
    net = Net().start()
    alice, bob = Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 1)
    alice.paid(bob, 1, "first"), shutil.copytree(alice.dir, DIR / "backup")
    [it.stop(signal.SIGTERM) for it in net.gateways + net.validators[4:]]
    alice.pay(bob, 400, "rent", "--timeout-s", 3)
    upgrade = (
        Upgrade(net)
        .stop(0)
        .nodes(but=[] if CONTROL else [net.witnesses[5], net.validators[5]])
        .close()
        .bank(net.banks[0])
        .bank(net.banks[1])
    )
    need([it["why"] for it in upgrade.undecided(net.banks[0])] == ["held_back"], "nothing is held back")
    shutil.rmtree(alice.dir), (DIR / "backup").rename(alice.dir), upgrade.wallets(alice)
    paid, restored = (
        alice.pay(bob, 3, "coffee", "--timeout-s", 20),
        Wallet(net, "new", 0, key_of=alice).run("wallet", "restore", limit=20),
    )
    if paid.code != 0 or restored.code != 0:
        raise Bug(
            f"the account owns {alice.books()['balance']}; `wallet restore` gives {restored}; another bill gives {paid}"
        )
    return "the backup pays, and the key restores"


main(story)
