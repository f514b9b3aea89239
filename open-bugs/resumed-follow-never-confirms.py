"""`follow` is stopped and resumed as its help says, and no run ever confirms a payment that has a receipt.

Alice pays Bob while validator 5 restarts. Over 30 s later validator 0 is stopped, as in a rolling upgrade; never is more than one out,
and all the archives are up. A reader starts, lists the payment as pending on four votes, and reports a past-perfect time of the
present before it has fetched validator 0's log from an archive. It gets SIGTERM then. It is started again with `--from` its last
past-perfect time, and validator 0 returns. The payment is never reported as confirmed, nor as `earlier`.

Breaks B2 (each reader confirms every payment that has a receipt), with `follow --help`: "To go on after a restart, give --from the last
past-perfect time." With --control, the reader is stopped a few seconds later."""

from archive_rig import *


def story():
    net = Net().start()
    alice, bob = Wallet(net, "alice", 0, 10000), Wallet(net, "bob", 1)
    paid = paid_without(net, net.validators[5], lambda: alice.paid(bob, 777, "rent"))
    time.sleep(32)
    net.validators[0].stop(signal.SIGTERM)

    stop_from = now() + (5_000_000 if CONTROL else -1_000_000)
    first = Follower(net, *keys(net), stop_at=lambda it: it["event"] == "past_perfect" and it["timestamp"] > stop_from)
    need(until(lambda: first.kid.poll() is not None, 30), "the reader did not catch up")
    first.stop()
    second = Follower(net, *keys(net), "--from", first.past_perfect())
    restart(net.validators[0])
    later = alice.paid(bob, 1, "later")["id"]
    need(until(lambda: later in second.ids("confirmed"), 20), "the second reader does not work")
    if not until(lambda: any(paid in run.ids("confirmed", "earlier") for run in (first, second)), 15):
        said = [event for run in (first, second) for event in run.events if event.get("id") == paid]
        raise Bug(f"neither run confirms a payment that has a receipt; all that they say of it is {said}")
    return "the payment was confirmed"


main(story)
