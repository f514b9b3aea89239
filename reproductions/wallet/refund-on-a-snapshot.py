"""B19, D34. On a snapshot, a refund with no number took a lost refund of the same amount for itself, and made no second.

`--control` leaves the wallet as it is.
"""

from rig import *


def story(folder):
    net = Net(folder)
    sale = net.paid("alice", net.bob, 1250, "tea")["id"]
    need(net.cli("bob", "wallet", "balance").code == 0, "no balance")
    roll_back = net.snapshot("bob")
    refund = lambda: net.cli("bob", "refund", "--payment", sale, "--amount", 100)
    need((first := refund()).code == 0, f"no refund: {first}")
    net.archived(first.last["id"])
    if "--control" not in sys.argv:
        roll_back()
    if "number 2 to make another" in (second := refund()).err:
        second = net.cli("bob", "refund", "--payment", sale, "--amount", 100, "--number", 2)
    need(second.code == 0, f"no second refund: {second}")
    if second.last["id"] == first.last["id"]:
        raise Bug("a second refund exits with 0, and shows the first")
    return f"it is refund {second.last['number']}"


main(story)
