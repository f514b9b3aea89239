"""An archive that starts on a clock which is a day ahead stays unready for that day, though the clock is corrected at once.

It waits until a quorum of the logs has passed the time at which it started, and never reads that time again. `/ready` blames validators and pruning, and
names no clock. With `--control` the clock is right throughout. It needs `cc`.
"""

import subprocess
import sys

from rig import ROOT, Bug, Customer, fetch, need, run, wait


def main(net):
    shim, shift = net.root / "clock.so", net.root / "shift"
    subprocess.run(["cc", "-shared", "-fPIC", ROOT / "reproductions/validator/clock.c", "-o", shim], check=True)
    shift.write_text("0" if "--control" in sys.argv else "86400")
    net.stop("archive-0")
    net.start("archive-0", ready=False, env={"LD_PRELOAD": str(shim), "CLOCK_SHIFT": str(shift)})
    sale = Customer(net, 0).open(1000).pay(Customer(net, 1).open(), 1)
    need(lambda: net.has_receipt("archive-0", sale), "the archive follows the logs")
    shift.write_text("0")
    if not wait(lambda: net.is_ready("archive-0"), 45):
        raise Bug(f"45 s after its clock was corrected, and with every log in hand, it says {fetch('GET', net.http('archive-0') + '/ready')}")
    return "it turned ready"


run(main)
