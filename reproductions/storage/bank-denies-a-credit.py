"""D21, B19. A bank says that a payment is credited. Both its disks are then put back to a time after its last marker, and it starts while every
archive is down. Ten seconds later it answers 404 `not_credited` for that payment, with no `horizon`.

With `--control` one archive stays up.
"""

import shutil
import signal
import sys
import tomllib
from pathlib import Path

from rig import ARCHIVES, Bug, Customer, call, need, run, wait


def main(net):
    payer, shop = Customer(net, 1).open(1000), Customer(net, 0).open()
    config = Path(net.nodes["bank-0"]["argv"][-1])
    folders = [config.parent / tomllib.loads(config.read_text())[name] for name in ("data", "mirror")]
    net._signal(net.nodes["bank-0"], signal.SIGSTOP)
    for folder in folders:
        shutil.copytree(folder, net.root / f"copy-{folders.index(folder)}")
    net._signal(net.nodes["bank-0"], signal.SIGCONT)

    sale = payer.pay(shop, 100)
    ask = lambda: call("GET", f"{shop.url}/credits/{sale.id}?issued_at={sale.issued_at}")
    need(lambda: ask()[0] == 200, "the sale is credited")
    net.stop("bank-0", *ARCHIVES["--control" in sys.argv :])
    for folder in folders:
        shutil.rmtree(folder)
        shutil.copytree(net.root / f"copy-{folders.index(folder)}", folder)
    net.start("bank-0", ready=False)
    status, answer = wait(lambda: (it := ask())[0] in (200, 404) and it, 25) or ask()
    if status == 404 and not answer.get("horizon"):
        state = call("GET", shop.url)[1]
        raise Bug(f"it answered 200, and now {answer}; the account has limit {state['limit']} and horizon {state.get('horizon')}")
    return f"it answers {status}"


run(main)
