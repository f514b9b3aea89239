"""Alice tries to pay her rent while the receipt of her bank's pay-back is lost. She then does as "Restoring a bank" says. That bill can never be paid.
--control: she does not try before the skip."""

from bank_rig import ask, events, insist
from ops_rig import *


class Brief(Net):
    def __init__(self):
        self.form(iter(range(BASE, BASE + 60, 2)), "--longest-deadline-s", 20)  # The default is an hour.


def story():
    net = pruning_soon(Brief()).start()
    bank, alice, bob = net.banks[0], Wallet(net, "alice", 0, opened=False), Wallet(net, "bob", 1, 5000)
    early = bob.paid(alice, 400, "early")["id"]
    need(until(lambda: any(it["kind"] == "pay_back" for it in events(bank)[0]), 20), "no pay-back")
    orders = lambda: need(
        insist(alice, "")[0] == insist(alice, "/deposits/first", {"amount": "1000"})[0] == 200, "no account"
    )
    orders(), lose_history(net)
    time.sleep(60)  # No pass holds in the minute after a hole.
    CONTROL or print("first try:", alice.pay(bob, 100, "rent", "--timeout-s", 5))
    bank.stop(), empty(bank.data), empty(bank.mirror), bank.start()
    need(not until(bank.ready, 12), "the bank should need a skip")
    restore = ask(bank, "recovery/skip", "POST")[1]["restore"]
    orders()
    need((made := insist(alice, f"/deposits/went-back:{early}", {"amount": "400"}))[0] == 200, made)
    time.sleep(30)
    need(ask(bank, f"recovery/complete?restore={restore}", "POST")[0] == 200, "not complete")
    print("skip:", alice.run("wallet", "restore", "--skip-lost-history"))
    print("another bill:", alice.pay(bob, 1, "other").code)
    for _ in range(3):
        if (ran := alice.pay(bob, 100, "rent", "--timeout-s", 10)).code == 0:
            return "the rent is paid"
        print("resume:", alice.run("wallet", "resume", "--timeout-s", 5))
    listed = [(it["offset"], it["amount"], it["state"]) for it in alice.run("wallet", "list").lines]
    raise Bug(f"Her wallet lists {listed}, its balance is {alice.balance()}, and `pay` {ran}")


main(story)
