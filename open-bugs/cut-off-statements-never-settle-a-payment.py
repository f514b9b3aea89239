"""A confirmed payment is in no statement, however many are drawn up with `settle --until`, and nothing says so.

Validator 0 and its witness once ran on a clock that was a year ahead, and are corrected as docs/operations.md says ("Both leapt
forward ... Its votes stay valid"). Later validator 5 restarts, and Alice pays Bob meanwhile, so validator 0's vote is in the receipt.
With all six up again, the banks settle three times, each with a cut-off after the payment. Each exits with 0, none has the payment,
and stderr does not name it: `settle` fetches its receipt, drops it for the one date, and does not count it as stuck.
A single liar that postdates its seals does the same.

Breaks D25 (each confirmed payment is in exactly one statement), and docs/auditing.md: "The statement carries those that it finds,
and stderr names the rest." With --control, no clock is wrong. Needs libfaketime."""

from archive_rig import *


def story():
    net = Net().start()
    alice, bob = Wallet(net, "alice", 0, 10000), Wallet(net, "bob", 1)
    pair = [net.witnesses[0], net.validators[0]]
    for prefix in (() if CONTROL else wrong_clock("+365d"), ()):
        [node.stop(signal.SIGTERM) for node in reversed(pair)], [node.start(prefix) for node in pair]
        time.sleep(6)
    head = call(net.archives[1].http + "/v1/status")[1]["validators"][0]["head"]
    need((head > now() + 10**12) != CONTROL, "validator 0's clock did not leap")

    paid = paid_without(net, net.validators[5], lambda: alice.paid(bob, 777, "rent"))
    need(audit(net, *keys(net))[1][paid]["state"] == "confirmed", "an audit does not confirm the payment")

    owed, said = 0, ""
    for _ in range(3):
        time.sleep(2)
        ran = settle(net, "books", "--until", now())
        need(ran.code == 0, f"settle: {ran}")
        owed, said = owed + int(ran.last["positions"][0]["paid"]), said + ran.err
    if owed != 777:
        raise Bug(
            f"Alice has a receipt for 777, and an audit confirms it, but in three statements her bank owes {owed}; "
            f"stderr {'names the payment' if paid in said else 'never names it'}"
        )
    return "the payment is settled once"


main(story)
