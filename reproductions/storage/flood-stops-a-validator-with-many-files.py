"""D41. The flood of `flood-stops-a-validator`, at a validator whose log has more than the 16 old files that it keeps open, as any busy one has.
It begins no file and prunes none. But it opens old ones to read them, and stops if it has no descriptor just then.
With `--control` the strangers only hold their share of the links.
"""

import runpy
from pathlib import Path

import rig

VALIDATOR, run = "validator-0", rig.run


def make_files(net) -> None:
    payer, shop = rig.Customer(net, 0).open(10_000), rig.Customer(net, 1).open()
    net.stop(VALIDATOR)
    net.configure(VALIDATOR, lambda text: text.replace("retention_s = 60", "retention_s = 3600") + "\n[tuning]\nsegment_kib = 2\n")
    net.start(VALIDATOR)
    rig.need(lambda: payer.pay(shop, 1) and len(list(net.data(VALIDATOR).glob("*.log"))) > 32, "the log has many files", 40)
    net.configure(VALIDATOR, lambda text: text.replace("segment_kib = 2\n", ""))


rig.run = lambda flood: run(lambda net: make_files(net) or flood(net))
runpy.run_path(str(Path(__file__).with_name("flood-stops-a-validator.py")))
