"""D46. The disks of a validator, of another's witness and of a bank hang in turn. Each time, that node must stop answering `/metrics` or stop
being ready, so that NodeDown or NodeNotReady fires. This never showed a bug: it tries on the other roles what an archive got wrong.
"""

import random
import signal
import subprocess

from rig.network import FOLDER, Bug, Net, expect, main, until
from rig.people import Operator, Passer


def story() -> str:
    net, rng, library = Net().start(), random.Random(1), FOLDER / "hung_disk.so"
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, "reproductions/money/hung_disk.c"], check=True)
    shop, payer = (Passer(net, Operator(net.banks[0])) for _ in range(2))
    for name, node in {"validator": net.validators[0], "witness": net.witnesses[1], "bank": net.banks[0]}.items():
        node.stop(signal.SIGTERM)
        node.start(LD_PRELOAD=str(library), HUNG_WHILE=str(switch := FOLDER / f"hung-{name}")).expect_ready()
        switch.touch()
        payer.pay(rng, shop.account)
        # For some seconds, since a busy machine may fail one.
        if not until(lambda: not until(lambda: node.metric("ready") == 1, 5, 1), 90):
            raise Bug(f"a {name} whose disk hangs stays ready")
        switch.unlink()
        expect(lambda: all(it.is_ready() for it in net.all()), f"the {name} does not recover")
    return "each of them shows it, and recovers"


main(story)
