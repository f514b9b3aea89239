"""D7. A payment with no reference that was signed a day fast holds up later bills, after the clock is put right, until its payer cancels it.

`--control` gives it a reference, and the wallet then signs it again.
"""

from rig import *


def story(folder):
    net = Net(folder)
    reference = ["--reference", "tip"] if "--control" in sys.argv else []
    first = net.cli("alice", "pay", "--to", net.bob, "--amount", 100, *reference, "--timeout-s", 1, env=wrong_clock(folder, 86_400))
    need(first.last.get("error") == "timed_out", f"it was not left pending: {first}")
    if (rent := net.pay("alice", net.bob, 900, "rent", "--timeout-s", 10)).code != 0:
        raise Bug(f"with the clock right again, the next bill is not paid: {rent.err.splitlines()[-1]}")
    paid = sorted(it["amount"] for it in net.cli("alice", "wallet", "list").lines if it["state"] == "confirmed" and it["payee"] == net.bob)
    if paid != [100, 900]:
        raise Bug(f"Bob was paid {paid}")
    return "both are paid, once"


main(story)
