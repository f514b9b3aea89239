"""B19, D21. An archive comes back on a backup, with its clock ten minutes behind, while the other archive is down and the validators have
pruned. Every log on its old disk lies over 30 s past its start, so it takes them all for level, and is ready as soon as they stand still. It then
denies a payment that it had confirmed, and shows lists and totals without it, with no `horizon`.

With `--paused` nothing is pruned, and the validators are only out of reach at its start. With `--control` the clock is right. It needs `cc`.
"""

import shutil
import signal
import subprocess
import sys

from rig import ARCHIVES, ROOT, VALIDATORS, Bug, Customer, call, need, run, wait


def main(net):
    shim, shift, backup = net.root / "clock.so", net.root / "shift", net.root / "backup"
    subprocess.run(["cc", "-shared", "-fPIC", ROOT / "reproductions/validator/clock.c", "-o", shim], check=True)
    shift.write_text("0" if "--control" in sys.argv else "-600")
    net.shorten_retention()
    payer, shop = Customer(net, 0).open(1000), Customer(net, 1).open()
    net.stop("archive-0")
    shutil.copytree(net.data("archive-0"), backup)
    net.start("archive-0")
    sale = payer.pay(shop, 700)
    need(lambda: all(net.has_receipt(archive, sale) for archive in ARCHIVES), "both archives have the sale")

    if "--paused" in sys.argv:
        for name in VALIDATORS:
            net._signal(net.nodes[name], signal.SIGSTOP)
    else:
        net.prune()
    net.stop(*ARCHIVES)
    shutil.rmtree(net.data("archive-0"))
    shutil.copytree(backup, net.data("archive-0"))
    net.start("archive-0", ready=False, env={"LD_PRELOAD": str(shim), "CLOCK_SHIFT": str(shift)})
    is_ready = wait(lambda: net.is_ready("archive-0"), 20)

    paths = {
        "the payment": f"payments/{sale.id}",
        "the shop's history": f"accounts/{shop.account}/payments?direction=incoming",
        "the positions": "positions",
        "its bank's feed": "banks/1/feed?wait_ms=0",
    }
    answers = {what: call("GET", f"{net.http('archive-0')}/v1/{path}") for what, path in paths.items()}
    for what, answer in answers.items():
        print(what, str(answer)[:400])
    if net.has_receipt("archive-0", sale):
        raise RuntimeError("the archive has the sale")
    if whole := [f"{what} ({status})" for what, (status, body) in answers.items() if status in (200, 404) and not body.get("horizon") and not body.get("more")]:
        raise Bug(f"it is {'ready' if is_ready else 'not ready'} without a sale that it had confirmed, and gives no horizon with {', '.join(whole)}")
    return "it said that it was catching up"


run(main)
