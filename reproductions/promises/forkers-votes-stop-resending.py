"""B11, D8. One liar of six forks its log and goes on voting. Then an honest validator is away for 3 s. The archives count the liar's later votes, but a cut
ends at the fork. Unless they send the honest validator what it missed, an audit of that cut calls honest, confirmed payments pending for ever.
"""

import time

from rig import at, now, validators, wait_until
from small import load, main, need, report


def story(net):
    zero = now() // 10**6 + 3
    faults = net.carry_out_faults(zero * 10**6)
    paid = report(load(net, 50, 10, "--start-at", zero, "--mischief-percent=0", "--no-check"))
    for fault in faults:
        fault.join()
    need(paid["honest_confirmed"] == paid["honest"], "a payment has no receipt")
    ended, found = now(), {}

    def is_whole() -> bool:
        time.sleep(2)
        need(net.command("audit", "--from", "archive-0", "--save-cut", "cut.json")["code"] == 0, "no cut")
        found.update(net.command("audit", "--from", "archive-0", "--cut", "cut.json")["lines"][-1])
        return not found["pending"]

    is_bug = not wait_until(is_whole, 15)
    return is_bug, f"{(now() - ended) // 10**6} s after all {paid['honest']} payments had receipts, an audit of an archive's cut has {found['pending']} pending"


main(story, faults=[at(1, 2, "equivocate", validators(5)), at(5, 3, "kill", validators(0))])
