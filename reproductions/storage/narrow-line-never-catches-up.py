"""B14, D9. A reader on a narrow line hardly gets any further through a backlog, although the line is full and the network is idle.

The history is 60,000 payments, or 14 MB, and the line carries that in 30 s. The reader asks for more bodies than can come in 3 s, then asks
others for the same ones, and drops each answer that is late. The script gives it three times the history's bytes.
With `--archive` it is an archive on an empty folder (D20), with `--audit` an audit, which passes, and with `--control` the line is ten times as wide.
$MBITS is the line's width, and $RATE the payments a second that made the history.
It needs `tc` and a network namespace, and gives no verdict without them.
"""

import os
import shutil
import sys
import time

from lines import carried, far_network_file, in_own_network, narrow
from rig import ARCHIVES, ROOT, TALLYLINE, VALIDATORS, Bug, call, need, run, wait

MBITS = int(os.environ.get("MBITS", 4)) * (10 if "--control" in sys.argv else 1)


def main(net):
    far = far_network_file(net, VALIDATORS + ARCHIVES)
    net.stop("bank-0", "bank-1")
    load = ["load", "--network", net.dir / "network.toml", "--rate", os.environ.get("RATE", 10_000), "--seconds", 6, "--wallets", 20_000]
    net.command([ROOT / "target/release/tallyline-lab", *load], 120)

    def audit():
        return net.command([TALLYLINE, "audit", "--network", far, "--json"], 120)[1][0]["confirmed"]

    narrow(10_000)
    payments, history = audit(), carried()
    need(lambda: payments > 50_000, "the history is made", 0)
    narrow(MBITS)
    began = time.monotonic()
    if "--audit" in sys.argv:
        found = audit()
        confirmed = lambda: found
    elif "--archive" in sys.argv:
        net.stop("archive-1")
        shutil.rmtree(net.data("archive-1"))
        net.configure("archive-1", lambda text: text.replace("network.toml", far.name))
        net.start("archive-1", ready=False)
        confirmed = lambda: int(call("GET", f"{net.http('archive-1')}/v1/status")[1].get("confirmed", 0))
    else:
        net.spawn([TALLYLINE, "follow", "--network", far, "--json", "--summary"], out := net.root / "follow.out")
        confirmed = lambda: sum(int(it.split(",")[0]) for it in out.read_text().split('"confirmed":')[1:] if "," in it)

    wait(lambda: time.sleep(0.5) or confirmed() >= payments or carried() > 3 * history, 300)
    seen = f"{confirmed()} of {payments} payments were confirmed in {time.monotonic() - began:.0f} s at {MBITS} Mbit/s"
    seen += f", and the line carried {carried() >> 20} MiB for a history of {history >> 20} MiB"
    if confirmed() < payments:
        raise Bug(seen)
    return seen


in_own_network()
run(main)
