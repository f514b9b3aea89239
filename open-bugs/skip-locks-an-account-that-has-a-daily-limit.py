"""F42, E2, D65: after "Restoring a bank" with a skip, done as written, an account with a daily limit can never pay again, though the
manual says that "its holder can still pay just what it owns". Alice paid 3,000 yesterday, owns 7,000, and may pay 1,000 a day. The
restored books lack her 3,000, so the day's limit ends at point 1,000 of a line that she has used up to 3,000, on every day to come.
All programs run on one shifted clock, on which midnight passes. --control: the bank keeps its disks, so there is no skip."""

import core_rig
from bank_rig import ask, insist
from ops_rig import *


def story():
    midnight = int(time.time()) + 40
    os.environ.update(it.split("=", 1) for it in core_rig.Clock("all", -midnight % 86400).prefix[1:])
    net = pruning_soon(Net()).start()
    bank, alice, bob = net.banks[0], Wallet(net, "alice", 0, 10_000), Wallet(net, "bob", 1)
    give = lambda *words: need(insist(alice, *words)[0] == 200, words)
    alice.paid(bob, 3000, "yesterday"), give("/daily-limit", {"amount": "1000"})
    need(time.time() < midnight - 2, "the first payment should be yesterday's")
    time.sleep(2), bank.stop(), lose_history(net)
    if CONTROL:
        ready(bank.start())
    else:
        empty(bank.data), empty(bank.mirror), bank.start()
        need(not until(bank.ready, 12), "the bank should need a skip")
        restore = ask(bank, "recovery/skip", "POST")[1]["restore"]
        give(""), give("/deposits/first", {"amount": "10000"})
        give("/frozen"), give("/daily-limit", {"amount": "1000"}), give("/frozen", None, "DELETE")
        # Step 3 has nothing to deposit, since nobody has paid this bank's accounts.
        need(ask(bank, f"recovery/complete?restore={restore}", "POST")[0] == 200, "not complete")
    time.sleep(max(0, midnight + 10 - time.time()))
    if (ran := alice.pay(bob, 200, "today", limit=30)).code:
        raise Bug(f"Alice owns 7,000, has paid nothing today, and has the limit {alice.books()['limit']}: {ran}")
    return "she pays"


main(story)
