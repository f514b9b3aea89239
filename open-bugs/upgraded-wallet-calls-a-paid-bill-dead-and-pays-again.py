"""A network of format 1 has lost old history, with one of Alice's payments in it. Long afterwards her `pay` of another bill times out, and
that payment is confirmed: it is in every archive, and in the closing. After the upgrade her wallet compares only sums. Its receipt for the
lost payment covers the bank's `paid_before`, so it asks no archive, calls the confirmed payment dead, and pays the bill again.

It breaks D3 and D6. --control loses no history."""

from ops_rig import *


def story():
    release("old")
    net = pruning_soon(Net()).start()
    alice, bob = Wallet(net, "alice", 0, 10000), Wallet(net, "bob", 1)
    alice.paid(bob, 500, "long-ago")
    CONTROL or lose_history(net)
    [it.kid.send_signal(signal.SIGSTOP) for it in net.validators[3:]]
    first = alice.pay(bob, 400, "rent", "--timeout-s", 1).last["id"]
    [it.kid.send_signal(signal.SIGCONT) for it in net.validators[3:]]
    is_confirmed = lambda: all(
        call(f"{it.http}/v1/payments/{first}")[1].get("state") == "confirmed" for it in net.archives
    )
    need(until(is_confirmed, 20), "the payment was not confirmed")
    Upgrade(net).stop().nodes().close("--skip-lost-history").bank(net.banks[0]).bank(net.banks[1]).wallets(alice)
    need(until(is_confirmed, 20), "the upgraded archives lack the payment")
    second = alice.pay(bob, 400, "rent")
    listed = {it["id"]: it["state"] for it in alice.run("wallet", "list").lines}
    time.sleep(1)
    facts = f"the wallet calls the confirmed payment {listed.get(first)}; the payee of bills for 900 owns {bob.books()['balance']}"
    if (second.code == 0 and second.last["id"] != first) or listed.get(first) == "dead":
        raise Bug(facts)
    return facts


main(story)
