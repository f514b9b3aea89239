"""An archive on an empty disk answers 200 with an empty log, where it had served records, and does not say that it is catching up.

`/v1/validators/{index}/log` never asks whether the archive is ready. Its answer is the one that means "the log ends here". The others are paused
only to make the refill last. With `--control` the archive keeps its disk.
"""

import shutil
import signal
import sys

from rig import VALIDATORS, Bug, Customer, call, fetch, need, run


def main(net):
    sale = Customer(net, 0).open(1000).pay(Customer(net, 1).open(), 1)
    need(lambda: net.has_receipt("archive-0", sale), "the archive has the sale")
    url = f"{net.http('archive-0')}/v1/validators/0/log?from=0&limit=5"
    need(lambda: len(call("GET", url)[1].get("records", [])) == 5, "the archive serves five records")

    net.stop("archive-0")
    if "--control" not in sys.argv:
        shutil.rmtree(net.data("archive-0"))
    for name in [*VALIDATORS, "archive-1"]:
        net._signal(net.nodes[name], signal.SIGSTOP)
    net.start("archive-0", ready=False)
    need(lambda: fetch("GET", f"{net.http('archive-0')}/ready")[0] == 503, "the archive listens")

    status, page = call("GET", url)
    if status == 200 and len(page["records"]) < 5 and not page.get("horizon"):
        raise Bug(f"it had served 5 records of this log, and now answers {status} {page}")
    return f"it answers {status}, with {len(page.get('records', []))} records"


run(main)
