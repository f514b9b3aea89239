"""Two archives have acknowledged a posted receipt. One is put back from a snapshot while the other is down, and says ready without it.
An operator who replaces disks in turn, by `/ready`, then replaces the other's, and the receipt is gone.

Breaks B19, B20 and D46. With --control the first gets an empty disk, and not a snapshot."""

from ops_rig import ready, roll_back, snapshot
from receipt_rig import *


def story() -> str:
    net = core.Members(archives=2, banks=2).start()
    first, second = net.archives
    [it.stop() for it in (*net.banks, net.validators[5], first)]  # The banks have not opened these accounts.
    old = snapshot(first)
    restart(first)
    hidden = Hidden(net)
    time.sleep(1), hidden.hand_in(first), hidden.hand_in(second)
    is_kept = lambda: all(hidden.at(it).get("votes") == 5 for it in net.archives)
    need(until(is_kept, 10), "the archives should have the receipt")
    first.stop(), second.stop()
    empty(first.data) if CONTROL else roll_back(first, old)
    if until(first.start().ready, 25):
        empty(second.data)
    ready(first, second.start())
    if not until(is_kept, 15):
        raise Bug(f"both archives are ready, and have {[hidden.at(it).get('votes') for it in net.archives]} of 5 votes")
    return "both archives have the receipt"


main(story)
