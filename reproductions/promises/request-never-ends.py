"""D33. Validators' clocks are 2 s apart, and a till was not running when a request was paid just after its expiry. No disk is lost or old.
The request never ends: it stays undecided, and the late payment is neither counted nor paid back.
"""

import time

from rig import TALLYLINE, Fault, nodes, now, wait_until
from small import main, need

SKEWS = [Fault(0, 60, "skew", nodes("validator", pair), {"offset_ms": offset}) for pair, offset in (((0, 1, 2), 2000), ((3, 4, 5), -2000))]


def story(net):
    net.carry_out_faults((now() // 10**6 + 1) * 10**6)
    time.sleep(6)
    alice, bob = (("--wallet", net.dir / "wallets" / name) for name in ("alice", "bob"))
    order = ("request", *bob, "--amount", 100, "--reference", "order", "--expires-in-s", 3)
    request = net.command(*order)["lines"][0]
    time.sleep(max(0, request["expires_at"] - now()) / 1e6)
    paid = net.command("pay", *alice, "--to", request["payee"], "--amount", 100, "--reference", request["reference"])
    need(paid["code"] == 0, "no payment")
    net.spawn("till", [TALLYLINE, "wallet", "watch", *bob, "--network", net.file])
    state = lambda: net.command(*order)["lines"][0]["state"]  # noqa: E731
    has_ended = wait_until(lambda: state() in ("paid", "expired"), 15, 0.5)
    return not has_ended, f"with every node up, the request is {state()} {(now() - request['expires_at']) // 10**6} s after its expiry"


main(story, faults=SKEWS)
