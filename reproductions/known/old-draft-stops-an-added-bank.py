"""D16, D44, B18. Rival drafts split the validators, so `west` joins at another `--index`, as docs/operations.md says, and trades there. Then
a late signature completes its old draft. That index is suspended and does no harm by itself. But after its next `amendment fetch`, west's bank takes the lowest
index that has its key, and no longer starts on its own disks. With --control the old draft is not published.
"""

import shutil
import sys

sys.dont_write_bytecode = True
from rig import Bug, main, wait_until


def scenario(rig):
    rig.form()
    rig.start_all()
    shop = rig.customer("shop", "m0", 0)
    rig.init("west", "bank")
    rig.init("east", "bank")

    def draft(file, signers, *change):
        rig.run("amendment", "propose", "--network", rig.network, *change, "--out", file)
        for signer in signers:
            rig.run("amendment", "sign", "--config", f"m{signer}/validator.toml", file)

    def publish(file):
        rig.run("amendment", "publish", "--network", rig.network, file)

    draft("first.json", range(4), "--add", "west/public.toml")
    draft("rival.json", [4], "--add", "east/public.toml")
    rig.run("amendment", "sign", "--config", "m5/validator.toml", "first.json", "--out", "late.json")
    for change in (["--add", "west/public.toml", "--index", 3], ["--resume", 3]):
        draft("draft.json", range(5), *change)
        publish("draft.json")
    west = rig.dir / "west/network.toml"
    shutil.copy(rig.network, west)
    rig.run("amendment", "fetch", "--network", west)
    rig.start("west", "bank")
    rig.wait_ready()
    customer = rig.customer("customer", "west", 3, 5000, west)
    rig.pay("customer", shop, 1, network=west)

    if "--control" not in sys.argv:
        publish("late.json")
    rig.run("amendment", "fetch", "--network", west)
    checked = rig.run("member", "check", "--dir", "west", check=False).stdout
    rig.stop("west", "bank")
    bank = rig.start("west", "bank")
    wait_until(lambda: bank.poll() is not None or rig.is_ready("west", "bank"))
    if bank.poll() is not None:
        verdict = next(" ".join(line.split()) for line in checked.splitlines() if "bank.toml" in line)
        raise Bug(f"west's bank 3 no longer starts: `{rig.log('west', 'bank').splitlines()[-1]}`; `member check` says `{verdict}`")
    if (state := rig.account("west", customer)).get("limit") != "5000":
        raise Bug(f"west's bank answers {state}")
    return "west's bank starts again, as bank 3"


main(scenario)
