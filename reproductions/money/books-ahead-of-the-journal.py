"""B18, D16. A running bank is backed up folder by folder, `books` last, and both its disks are later put back from that. "Restoring a bank" says
to start it on what there is. It refuses, with words that no procedure mentions. With --control it is backed up while it is stopped.
"""

import random
import shutil
import signal
import subprocess
import sys

from rig.network import FOLDER, Bug, Net, empty, main, until
from rig.people import Operator, Passer


def story() -> str:
    net, rng = Net().start(), random.Random(1)
    bank, operator = net.banks[0], Operator(net.banks[0])
    shop, payer = Passer(net, operator), Passer(net, Operator(net.banks[1]))
    folders = [bank.mirror, bank.data / "orders", bank.data / "books"]
    if "--control" in sys.argv:
        bank.stop(signal.SIGTERM)
    for folder in folders:
        subprocess.run(["cp", "-a", folder, FOLDER / folder.name], capture_output=True)
        sale = payer.pay(rng, shop.account)
        bank.process and until(lambda: int(operator.look(str(shop.account))["received"]) == sale.end, 60)
    bank.stop()
    empty(bank.data, bank.mirror)
    for folder in folders:
        shutil.copytree(FOLDER / folder.name, folder, dirs_exist_ok=True)
    bank.start()
    if not until(lambda: bank.has_ended() or bank.is_ready(), 120):
        raise RuntimeError("the bank neither starts nor stops")
    if bank.has_ended():
        refusal = bank.said().splitlines()[-1]
        shutil.rmtree(folders[-1])
        starts = until(bank.start().is_ready, 60)
        if "move the `books` folder aside" not in refusal or not starts:
            raise Bug(f"it says `{refusal}`; without `books` it starts: {starts}")
        return "the bank says to move `books` aside, and then starts"
    return "the bank starts"


main(story)
