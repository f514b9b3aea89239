"""A bank pays back what came before Alice's account was open, and is later restored with a skip. Her wallet has never heard of the pay-back,
and no copy of its receipt is left. So nobody can sign above its points, and she cannot pay a cent (E2, F42).

--control: nobody pays early."""

from bank_rig import ask, events, insist
from ops_rig import *


def story():
    net = pruning_soon(Net()).start()
    bank, alice, bob = net.banks[0], Wallet(net, "alice", 0, opened=False), Wallet(net, "bob", 1, 5000)
    if not CONTROL:
        early = bob.paid(alice, 400, "early")["id"]
        need(until(lambda: any(it["kind"] == "pay_back" for it in events(bank)[0]), 20), "no pay-back")
    orders = lambda: need(
        insist(alice, "")[0] == insist(alice, "/deposits/first", {"amount": "1000"})[0] == 200, "no account"
    )
    orders()
    owned = 1000
    bank.stop(), lose_history(net), empty(bank.data), empty(bank.mirror), bank.start()
    need(not until(bank.ready, 12), "the bank should need a skip")
    restore = ask(bank, "recovery/skip", "POST")[1]["restore"]
    orders()
    CONTROL or need((made := insist(alice, f"/deposits/went-back:{early}", {"amount": "400"}))[0] == 200, made)
    time.sleep(30), alice.run("wallet", "reclaim")
    need(ask(bank, f"recovery/complete?restore={restore}", "POST")[0] == 200, "not complete")
    need(insist(alice, "/deposits/wages", {"amount": "500"})[0] == 200, "no wages")
    owned, shown = owned + 500, alice.balance()
    for _ in range(3):
        if (ran := alice.pay(bob, 1, "rent", "--timeout-s", 15)).code == 0:
            return "Alice has paid"
    taken = insist(alice, "/withdrawals/rest", {"amount": str(owned)}, seconds=20)
    raise Bug(
        f"Alice owns {owned}. Her bank says {alice.books()['balance']}, her wallet {shown}, a withdrawal {taken[1].get('code')}, and `pay` {ran}"
    )


main(story)
