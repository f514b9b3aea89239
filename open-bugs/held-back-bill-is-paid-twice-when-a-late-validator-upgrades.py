"""As format 1 stops, one validator is down and another's witness is paused, so a payer sees four votes. The witness wakes, and the fifth vote is logged.
That validator's operator is late, and format 1 is closed without it ("A quorum of validators will do"). The payment is `held_back`. Neither the payee's
bank nor any archive has a receipt, so the operator makes the deposit, as step 5 says, and the wallet calls the payment dead and pays the
bill again. Then the late validator is upgraded. Its log completes the first payment: archives call both confirmed, and both are settled.

It breaks D3 (a bill is paid once) and D6 (nothing is both dead and confirmed). --control upgrades that validator with the others."""

from ops_rig import *


def story():
    release("old")
    net = Net().start()
    alice, bob, down, late = Wallet(net, "alice", 0, 1000), Wallet(net, "bob", 1), net.validators[4], net.validators[5]
    alice.paid(bob, 1, "first"), time.sleep(1)
    down.stop(), net.witnesses[5].kid.send_signal(signal.SIGSTOP)
    first = alice.pay(bob, 400, "rent", "--timeout-s", 1).last["id"]
    [it.stop() for it in net.gateways + net.archives + net.banks]
    net.witnesses[5].kid.send_signal(signal.SIGCONT), time.sleep(2)
    absent = [] if CONTROL else [net.witnesses[5], late]
    upgrade = Upgrade(net).stop(0).nodes(but=absent).close().bank(net.banks[0]).bank(net.banks[1]).wallets(alice, bob)
    states = lambda payment: {call(f"{it.http}/v1/payments/{payment}")[1].get("state") for it in net.archives}
    before = states(first)
    for line in upgrade.undecided(net.banks[0]):
        if line["why"] == "held_back" and "confirmed" not in before:
            alice.deposit(line["name"], line["amount"])
    second = alice.pay(bob, 400, "rent").last.get("id", first)
    [must("migrate", "--config", it.config) for it in absent], [it.start() for it in absent], ready(*absent)
    time.sleep(5)
    must("settle", "--network", net.file, "--statements", upgrade.books)
    settled = sum(
        int(it["paid"])
        for file in upgrade.books.glob("statement-*.json")
        for it in json.loads(file.read_text())["positions"]
        if it["bank"] == 0
    )
    listed = {it["id"]: it["state"] for it in alice.run("wallet", "list").lines if "id" in it}
    facts = f"the first payment was {before}, and is {states(first)} at the archives and {listed.get(first)} in the wallet; the bill's second run gave "
    facts += f"{'the same' if second == first else f'another, which is {states(second)}'}; the payer's bank settles {settled} for bills of 401"
    if second != first and "confirmed" in states(first) and "confirmed" in states(second):
        raise Bug(facts)
    return facts


main(story)
