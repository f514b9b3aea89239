"""After lost history, `wallet restore --skip-lost-history` never ends for an account that had paid, and the wallet never pays.
MODE=paid: Alice has paid four bills, and has only `key.toml`. MODE=pay-back: she has paid nothing and lost nothing, but her bank once paid back an early payment.
The bank keeps its disks. --control: no history is lost."""

from bank_rig import events, insist
from ops_rig import *

MODE = os.environ.get("MODE", "paid")


class Soon(Net):
    def __init__(self):
        self.form(iter(range(BASE, BASE + 60, 2)), "--floor-age-s", 3)  # The default is an hour.


def story():
    net = pruning_soon(Soon()).start()
    alice, bob = Wallet(net, "alice", 0, opened=False), Wallet(net, "bob", 1, 5000)
    if MODE == "pay-back":
        bob.paid(alice, 400, "early")
        need(until(lambda: any(it["kind"] == "pay_back" for it in events(alice.bank)[0]), 20), "no pay-back")
    need(insist(alice, "")[0] == insist(alice, "/deposits/first", {"amount": "1000"})[0] == 200, "no account")
    for n in range(4 * (MODE == "paid")):
        alice.paid(bob, 100, f"rent {n}"), time.sleep(1)
    time.sleep(15)
    CONTROL or lose_history(net)
    time.sleep(60)  # No pass holds in the minute after a hole.
    if MODE == "paid":
        alice = Wallet(net, "two", 0, key_of=alice)
    for _ in range(3):
        print("skip:", alice.run("wallet", "restore", "--skip-lost-history", "--timeout-s", 15))
        if (ran := alice.pay(bob, 1, "new", "--timeout-s", 15)).code == 0:
            return "Alice has paid"
    books = {key: it for key, it in alice.books().items() if key in ("balance", "paid", "floor")}
    taken = insist(alice, "/withdrawals/rest", {"amount": books["balance"]}, seconds=20)
    raise Bug(
        f"Her bank says {books}, her wallet {alice.balance()}, a withdrawal {taken[0]} {taken[1].get('code')} {taken[1].get('detail')}, and `pay` {ran}"
    )


main(story)
