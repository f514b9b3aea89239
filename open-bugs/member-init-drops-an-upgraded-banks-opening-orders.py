"""`migrate` names the bank's opening orders in bank.toml, and nothing else records that the bank needs them. The upgrade advises adding a
third archive or delivery nodes with `member init`, whose help says to run it again with --overwrite to add a role. That silently drops the
line. The bank then starts, is ready, has none of its accounts, and pays back what its customers are sent.

It breaks E6 and D28 (no open account is forgotten), and D46. --control does not add the role."""

from ops_rig import *


def story():
    release("old")
    net = Net().start()
    alice, bob, bank = Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 1, 5000), net.banks[1]
    Upgrade(net).stop().nodes().close().bank(net.banks[0]).bank(bank, start=False).wallets(alice, bob)
    if not CONTROL:
        own = [it for it in net.all if it.home == bank.home]
        roles = [
            word for it in own for word in (f"--{it.role}", it.settings.get("listen") or it.settings["http"]["listen"])
        ]
        Ran(
            "member",
            "init",
            "--dir",
            bank.home,
            "--name",
            "m1",
            "--data",
            "data",
            *roles,
            "--one-disk",
            "--delivery",
            f"127.0.0.1:{BASE + 70}",
            "--overwrite",
        )
    bank.start()
    if not until(lambda: bank.ready() or not bank.lives(), 30) or not bank.lives():
        need(not CONTROL, bank.why())
        return f"the bank does not go on without its opening orders: {bank.why()}"
    alice.paid(bob, 100, "wages"), time.sleep(5)
    facts = f"the bank is ready, and `status` exits with {status(net).code}; of a customer who had 5000 and was paid 100 it says "
    facts += (
        f"{bob.books().get('balance') or bob.books().get('code')}; the payer owns {alice.books()['balance']} of 1000"
    )
    if bob.books().get("balance") != "5100":
        raise Bug(facts)
    return facts


main(story)
