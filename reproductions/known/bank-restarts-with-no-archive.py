"""B6, D16, X24. Every archive is down, which stops no payment. Then a bank restarts on its own whole disks, with all the validators up. It has its
marker confirmed, and yet gives no allowance and answers no order until an archive is back, so a funded customer cannot pay.
With --control the bank is not restarted. With --one-up one archive stays up.
"""

import signal
import sys
import time

sys.dont_write_bytecode = True
from rig import Bug, http, main, wait_until


def scenario(rig):
    rig.form()
    rig.start_all()
    shop, customer = rig.customer("shop", "m1", 1), rig.customer("customer", "m0", 0, 5000)
    rig.pay("customer", shop, 1000)
    rig.order("m0", f"{customer}/deposits/wire-2", {"amount": "5000"})
    for name in ["m0"] if "--one-up" in sys.argv else ["m0", "m1"]:
        rig.stop(name, "archive", signal.SIGKILL)
    if "--control" not in sys.argv:
        rig.stop("m0", "bank")
        rig.start("m0", "bank")
    url, token = rig.url("m0", "bank"), (rig.dir / "m0/bank.token").read_text()
    if not wait_until(lambda: http("GET", f"{url}/v1/recovery", None, token)[0] == 200):
        raise RuntimeError("its marker is not confirmed")
    wait_until(lambda: http("GET", f"{url}/v1/accounts/{customer}")[0] == 200, 40)
    if (paid := rig.pay("customer", shop, 6000, "--timeout-s", 5, check=False)).returncode:
        why = rig.account("m0", customer).get("detail")
        rig.start("m0", "archive")
        began = time.monotonic()
        wait_until(lambda: "limit" in rig.account("m0", customer))
        raise Bug(f"after 40 s the bank says `{why}`, and `pay` says `{paid.stderr.strip()}`; it answers {time.monotonic() - began:.0f} s after an archive starts")
    return "the customer pays"


main(scenario)
