"""The only bank's key is replaced with no overlap, as the guide says to do after a theft, and the bank has not restarted yet. No wallet
can pay, and the bank's own /ready says so. `tallyline status` counts the bank as serving, says `can_pay`, and exits with 0.

It breaks D46. --control restarts the bank with its new key."""

from ops_rig import *


def story():
    net = Net(banks=1).start()
    bank, alice, bob = net.banks[0], Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 0)
    alice.paid(bob, 1, "before")
    amend(net, "--bank-key", 0, "--new-keys", bank.home / "new.key", "--overlap-s", 0)
    if CONTROL:
        (bank.home / "new.key").rename(bank.home / "bank.key"), restart(bank)
    time.sleep(11)
    paid, shown = alice.pay(bob, 2, "after", "--timeout-s", 8), status(net)
    facts = (
        f"`pay` exits with {paid.code}, and `status` with {shown.code} (can_pay: {shown.last['can_pay']}); {bank.why()}"
    )
    if paid.code != 0 and shown.code == 0:
        raise Bug(facts)
    return facts


main(story)
