"""AE5 with the SDK. --control: she does not try before the skip."""

from bank_rig import ask, events, insist
from ops_rig import *
from sdk_rig import Sdk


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
    sdk = Sdk(net, alice).start()
    pay = lambda what, amount=100: sdk.ask(
        "POST", "/v1/payments?wait_s=10", {"to": bob.account, "amount": str(amount), "reference": what}
    )
    tried = CONTROL or pay("rent")[1]["detail"].split()[1]
    bank.stop(), empty(bank.data), empty(bank.mirror), bank.start()
    need(not until(bank.ready, 12), "the bank should need a skip")
    restore = ask(bank, "recovery/skip", "POST")[1]["restore"]
    orders()
    need((made := insist(alice, f"/deposits/went-back:{early}", {"amount": "400"}))[0] == 200, made)
    time.sleep(30)
    need(ask(bank, f"recovery/complete?restore={restore}", "POST")[0] == 200, "not complete")
    brief = lambda it: (it[0], it[1].get("code") or it[1])
    attempt = lambda: {"skip": brief(sdk.ask("POST", "/v1/skip?wait_s=20")), "other": brief(pay("other", 1))}
    if (said := attempt())["other"][0] == 200:
        return said
    said |= {what: brief(sdk.ask("POST", f"/v1/{what}/{tried}?wait_s=12")) for what in ("fate", "cancel")}
    if (after := attempt())["other"][0] == 200:
        return said, after
    sdk.stop()
    sdk = Sdk(net, Wallet(net, "two", 0, key_of=alice)).start()
    raise Bug(f"{said}; then {after}; with a new journal: {attempt()}, rent {brief(pay('rent'))}")


main(story)
