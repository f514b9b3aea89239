"""B6, D44. docs/operations.md says that a suspended bank's customers can still pay each other. Well after the suspension, one of them tries to pay
another bank. Its wallet signs that, since it asks the archives only before it says no. From then on it can pay nobody in its own bank either, until
that payment is cancelled. With --control it makes no such attempt. With --fetched its network file has the suspension.
"""

import sys
import time

sys.dont_write_bytecode = True
from rig import Bug, main


def scenario(rig):
    rig.form()
    rig.start_all()
    abroad, neighbour = rig.customer("abroad", "m1", 1), rig.customer("neighbour", "m0", 0)
    rig.customer("payer", "m0", 0, 5000)
    rig.run("amendment", "propose", "--network", rig.network, "--suspend", 0, "--out", "draft.json")
    for signer in range(5):
        rig.run("amendment", "sign", "--config", f"m{signer}/validator.toml", "draft.json")
    rig.run("amendment", "publish", "--network", rig.network, "draft.json")
    time.sleep(3)
    if "--fetched" in sys.argv:
        rig.run("amendment", "fetch", "--network", rig.network)
    if "--control" not in sys.argv:
        print("to the other bank:", rig.pay("payer", abroad, 1, "--timeout-s", 3, check=False).stderr.strip())
    if (paid := rig.pay("payer", neighbour, 2, "--timeout-s", 10, check=False)).returncode:
        raise Bug(f"with every node up, a payment within the bank fails: `{' '.join(paid.stderr.split())}`")
    return "it pays within its bank"


main(scenario)
