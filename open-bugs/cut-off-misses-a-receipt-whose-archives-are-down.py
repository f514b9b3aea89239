"""One cut-off gives two statements, both with exit 0, if every archive that has the timely receipt is down (D55, B18).

Archive 0 is down while the other two take a receipt with one liar's hidden vote. After the cut-off the paused sixth validator votes.
The two stop, and archive 0 comes back with only the late quorum. --control: the two stay up."""

from receipt_rig import *


def story():
    net = Net().start()
    [bank.stop() for bank in net.banks]  # they have not opened these accounts
    slow, (away, *others) = net.validators[5], net.archives
    slow.kid.send_signal(signal.SIGSTOP), away.stop(signal.SIGTERM)
    hidden = Hidden(net)
    [hidden.hand_in(it) for it in others]
    time.sleep(3)
    cut_off = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime())
    first = settle(net, "first", "--until", cut_off)
    need(not first.code and first.last["positions"][0]["paid"] == 777, first)
    slow.kid.send_signal(signal.SIGCONT), hidden.votes_of([5], hidden.payment)
    need(until(lambda: all(hidden.at(it).get("votes") == 6 for it in others), 20), "no late vote")
    CONTROL or [it.stop(signal.SIGTERM) for it in others]
    restart(away), time.sleep(3)
    later = settle(net, "later", "--until", cut_off)
    if not later.code and (owed := later.last["positions"][0]["paid"]) != 777:
        raise Bug(f"for one cut-off, bank 0 owes 777 and then {owed}")
    return "no statement lacks the payment"


main(story)
