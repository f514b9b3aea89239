"""B6, D43. A bank is added, and by docs/operations.md "only the new bank and its customers need a network file that names it". A founder's customer
pays one of those, and later pays it again while every validator and gateway is up. The archives are down, and
the wallet has forgotten the amendment. With --control the payer's network file has been through `amendment fetch`.
"""

import shutil
import sys

sys.dont_write_bytecode = True
from rig import Bug, main


def scenario(rig):
    rig.form()
    rig.start_all()
    rig.init("west", "bank")
    for change in (["--add", "west/public.toml"], ["--resume", 2]):
        rig.run("amendment", "propose", "--network", rig.network, *change, "--out", "draft.json")
        for i in range(6):
            rig.run("amendment", "sign", "--config", f"m{i}/validator.toml", "draft.json")
        rig.run("amendment", "publish", "--network", rig.network, "draft.json")
    west = rig.dir / "west/network.toml"
    shutil.copy(rig.network, west)
    rig.run("amendment", "fetch", "--network", west)
    rig.start("west", "bank")
    rig.wait_ready()
    shop = rig.customer("shop", "west", 2, 0, west)
    rig.customer("payer", "m0", 0, 5000)
    network = west if "--control" in sys.argv else rig.network
    rig.pay("payer", shop, 1, "--reference", "first", network=network)

    for name in ("m0", "m1"):
        rig.stop(name, "archive")
    paid = rig.pay("payer", shop, 1, "--reference", "second", network=network, check=False)
    if paid.returncode:
        raise Bug(f"with every validator and gateway up, a second payment to the same shop fails: {paid.stderr.strip()}")
    return "the second payment is final"


main(scenario)
