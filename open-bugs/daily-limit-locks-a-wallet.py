"""A payment of 500.00 dies in an outage, with two yeses. Later the bank gives the account a daily limit of 100.00. From then on no wallet
with its key can pay even 1.00, though `wallet balance` shows 100.00 as spendable: it must first cancel all that the dead payment claimed, and
the allowance never reaches that far. Breaks E2 (no money is stuck), D7 and B6. `--control` has no dead payment."""

from wallet_rig import *


def story():
    net = Net().start()
    alice, shop = Wallet(net, "alice", 0, 100000), Wallet(net, "shop", 1)
    need(alice.balance()["spendable"] == 100000, "no balance")
    if not CONTROL:
        [it.kid.send_signal(signal.SIGSTOP) for it in net.validators[:4]]
        lost = alice.pay(shop, 50000, "sofa", "--within-s", 5, "--timeout-s", 6)
        need(lost.last.get("error") == "timed_out", f"no time-out: {lost}")
        [it.kid.send_signal(signal.SIGCONT) for it in net.validators[:4]]
        need(alice.run("wallet", "resume").last.get("state") == "dead", "the payment did not die")
        print("after its death:", alice.balance())
    need(until(lambda: alice.order("/daily-limit", {"amount": "10000"})[0] == 200, 30), "no daily limit")
    time.sleep(1)
    for wallet in alice, alice, device(alice, "from-the-key"):
        print(wallet.name, wallet.balance(), ran := wallet.pay(shop, 100, "coffee", "--timeout-s", 10))
        if ran.code == 0:
            return "paid"
    print(
        "reclaim:",
        alice.run("wallet", "reclaim", "--timeout-s", 5),
        "\nrestore:",
        alice.run("wallet", "restore", "--timeout-s", 5),
    )
    raise Bug(
        f"every node is up, the account owns {owned(alice)} and has paid nothing today, but 100 cannot be paid: {ran.err.strip()}"
    )


main(story)
