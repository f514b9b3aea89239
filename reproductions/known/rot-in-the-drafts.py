"""D10, D44. One bit rots in a witness's record of drafts. Nothing reads that file again, so both nodes stay ready, and the operator replaces the
validator's disk. The witness then finds the damage, takes the file for empty, and the validator signs a rival of a draft that it had signed.
With --control the validator restarts once before its disk is replaced, which mends the file.
"""

import shutil
import sys
import time

sys.dont_write_bytecode = True
from rig import Bug, main

PAIR = ("m5", "witness"), ("m5", "validator")


def scenario(rig):
    rig.form()
    rig.start_all()
    data = {role: rig.dir / "m5" / rig.toml(f"m5/{role}.toml")["data"] for _, role in PAIR}
    for name in ("west", "east"):
        rig.init(name, "bank")
        rig.run("amendment", "propose", "--network", rig.network, "--add", f"{name}/public.toml", "--out", f"{name}.json")
    rig.run("amendment", "sign", "--config", "m5/validator.toml", "west.json")
    file = data["witness"] / "amendments/signed"
    whole = file.read_bytes()
    file.write_bytes(whole[:-1] + bytes([whole[-1] ^ 1]))
    time.sleep(20)
    if "--control" in sys.argv:
        rig.stop("m5", "validator")
        rig.start("m5", "validator")
    rig.wait_ready(*PAIR)
    rig.stop("m5", "validator")
    shutil.rmtree(data["validator"])
    rig.start("m5", "validator")
    rig.wait_ready(*PAIR[::-1])
    signed = rig.run("amendment", "sign", "--config", "m5/validator.toml", "east.json", check=False)
    if signed.returncode == 0:
        warned = rig.log("m5", "witness").count("this file is damaged")
        raise Bug(f"validator 5 has signed two keys for bank 2, version 1; both nodes were ready, and the witness logged the damage {warned} times")
    return f"the rival is refused: {signed.stderr.strip()}"


main(scenario)
