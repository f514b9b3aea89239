"""D7. A payment with no reference that was signed a day fast holds up later bills, after the clock is put right, until its payer cancels it.

`--named` gives it a reference, which does not help. `--control` has a right clock.
"""

from rig import *


def story(folder):
    net = Net(folder)
    reference = ["--reference", "tip"] if "--named" in sys.argv else []
    is_control = "--control" in sys.argv
    first = net.cli("alice", "pay", "--to", net.bob, "--amount", 100, *reference, "--timeout-s", 10 if is_control else 1, env=wrong_clock(folder, 0 if is_control else 86_400))
    need(is_control or first.last.get("error") == "timed_out", f"it was not left pending: {first}")
    if (rent := net.pay("alice", net.bob, 900, "rent", "--timeout-s", 10)).code != 0:
        raise Bug(f"with the clock right again, the next bill is not paid: {rent.err.splitlines()[-1]}")
    paid = sorted(it["amount"] for it in net.cli("alice", "wallet", "list").lines if it["state"] == "confirmed" and it["payee"] == net.bob)
    if paid != [100, 900]:
        raise Bug(f"Bob was paid {paid}")
    return "both are paid, once"


main(story)
