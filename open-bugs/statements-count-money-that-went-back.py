"""A bank is restored with a skip, and step 3 deposits `went-back:` for 400 that it had paid back. The account's `balance` is rightly 1,000.
But the statement of every later period opens and closes at 1,400 (D52, B18).

--control: nobody pays early. --without: step 3 leaves that payment out, as the manual used to say."""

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
    orders(), bank.stop(), lose_history(net), empty(bank.data), empty(bank.mirror), bank.start()
    need(not until(bank.ready, 12), "the bank should need a skip")
    restore = ask(bank, "recovery/skip", "POST")[1]["restore"]
    orders(), time.sleep(30)
    if not CONTROL and "--without" not in sys.argv:
        need((made := insist(alice, f"/deposits/went-back:{early}", {"amount": "400"}))[0] == 200, made)
    need(ask(bank, f"recovery/complete?restore={restore}", "POST")[0] == 200, "not complete")
    time.sleep(5)
    since = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    time.sleep(2)
    status, statement = ask(bank, f"accounts/{alice.account}/statement?from={since}&wait_s=60", timeout=70)
    need(status == 200, statement)
    figures = statement["opening_balance"], statement["closing_balance"], alice.books()["balance"]
    if set(figures) != {"1000"}:
        raise Bug(f"Alice owns 1000. Her statement's opening and closing, and her balance, are {figures}")
    return "the statement says 1000"


main(story)
