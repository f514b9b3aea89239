"""D10, D44. A validator signs `west` as bank 2. That draft finds no quorum, and `west` joins as bank 3, as the page advises. Both copies of the
validator's record then rot, and its operator takes the page's last resort: remove both files, and sign each of its signed copies again.
The old draft could not be signed now, since its key is a member's. If it is not recorded all the same, the validator signs `east` as bank 2.
With --control `west` never joins, so the old draft can be signed again.
"""

import json
import sys

sys.dont_write_bytecode = True
from rig import Bug, main

PAIR = ("m5", "validator"), ("m5", "witness")


def scenario(rig):
    rig.form()
    rig.start_all()

    def propose(name, index):
        draft = f"{name}-{index}.json"
        rig.run("amendment", "propose", "--network", rig.network, "--add", f"{name}/public.toml", "--index", index, "--out", draft)
        return draft

    def sign(member, draft, check=True):
        return rig.run("amendment", "sign", "--config", f"{member}/validator.toml", draft, "--out", f"{member}-{draft}", check=check)

    for name in ("west", "east"):
        rig.init(name, "bank")
    first, rival, moved = propose("west", 2), propose("east", 2), propose("west", 3)
    sign("m5", first)
    if "--control" not in sys.argv:
        for index in range(5):
            sign(f"m{index}", moved)
        rig.run("amendment", "publish", "--network", rig.network, *(f"m{index}-{moved}" for index in range(5)))
    assert "another key" in sign("m5", rival, check=False).stderr

    files = [rig.dir / name / rig.toml(f"{name}/{role}.toml")["data"] / "amendments/signed" for name, role in PAIR]
    rig.stop("m5", "validator")
    for file in files:
        file.write_bytes(file.read_bytes()[:-1])
    assert "whole copy" in sign("m5", rival, check=False).stderr

    for file in files:
        file.unlink()
    again = sign("m5", f"m5-{first}", check=False)
    rig.start("m5", "validator")
    rig.wait_ready(*PAIR)
    signed = sign("m5", rival, check=False)
    if signed.returncode:
        return f"the rival is refused: {signed.stderr.strip()}"
    both = [json.loads((rig.dir / f"m5-{draft}").read_text()) for draft in (first, rival)]
    assert all(draft["signatures"] for draft in both)
    raise Bug(f"validator 5 has signed two keys for bank 2, version 1; asked to sign the first again, it said: {again.stderr.strip()}")


main(scenario)
