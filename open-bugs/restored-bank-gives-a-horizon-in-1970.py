"""A bank that has lost both disks starts while the archives are down and no quorum votes, as after a power cut. Its page of events is
empty, is the last, and has `horizon: 30000000`, which is 30 s into 1970. So it says that it lacks no payment issued since then,
though it lacks every one.

That breaks D21 and B19 (a node on an empty disk catches up before it answers, or says how far it is behind).
`--control` leaves the validators up."""

from bank_rig import *


def story():
    net = Net().start()
    bank, _ = net.banks[0], Wallet(net, "alice", 0, 5000)
    (deposit,), _ = events(bank)
    time.sleep(2)
    for node in [bank, *net.archives, *([] if CONTROL else net.validators[4:])]:
        node.stop()
    empty(bank.data), empty(bank.mirror), bank.start()
    need(until(lambda: ask(bank, "events")[0], 30), "the bank does not answer")
    time.sleep(6)
    _, page = ask(bank, "events")
    if page.get("events") == [] and page.get("horizon", 0) < deposit["issued_at"]:
        raise Bug(f"a deposit was issued at {deposit['issued_at']}, and the whole stream is {page}")
    return page


main(story)
