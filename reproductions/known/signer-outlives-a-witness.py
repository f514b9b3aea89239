"""D10, D44. `amendment sign` is paused after the witness has recorded the draft, and before the validator's disk has. The witness's disk is replaced,
and it turns ready. The command goes on and signs, so the draft is on one disk, and nothing compares the two again. Both are ready, so the operator
replaces the validator's disk, and it signs a rival. With --control the command goes on before the witness's disk is replaced.
"""

import shutil
import signal
import sys
import time

sys.dont_write_bytecode = True
from rig import TALLYLINE, Bug, main


def scenario(rig):
    rig.form()
    rig.start_all()
    data = lambda name, role: rig.dir / name / rig.toml(f"{name}/{role}.toml")["data"]
    for name in ("west", "east"):
        rig.init(name, "bank")
        rig.run("amendment", "propose", "--network", rig.network, "--add", f"{name}/public.toml", "--out", f"{name}.json")

    # The moment is short, so each validator is tried.
    for name in [f"m{index}" for index in range(6)]:
        theirs, ours = (data(name, role) / "amendments/signed" for role in ("witness", "validator"))
        signer = rig.spawn([TALLYLINE, "amendment", "sign", "--config", f"{name}/validator.toml", "west.json", "--out", f"{name}.json"], "sign.log")
        while not theirs.exists() and signer.poll() is None:
            pass
        signer.send_signal(signal.SIGSTOP)
        time.sleep(1)
        if not ours.exists():
            break
        signer.send_signal(signal.SIGCONT)
    else:
        raise RuntimeError("it was never paused in time")

    def go_on():
        signer.send_signal(signal.SIGCONT)
        if signer.wait(30):
            raise RuntimeError(f"it did not sign: {(rig.dir / 'sign.log').read_text()}")

    def replace_disk(role):
        rig.stop(name, role)
        shutil.rmtree(data(name, role))
        rig.start(name, role)
        rig.wait_ready((name, "validator"), (name, "witness"))

    if "--control" in sys.argv:
        go_on()
    replace_disk("witness")
    go_on()
    time.sleep(10)
    rig.wait_ready((name, "validator"), (name, "witness"))
    replace_disk("validator")
    signed = rig.run("amendment", "sign", "--config", f"{name}/validator.toml", "east.json", check=False)
    if signed.returncode == 0:
        raise Bug(f"{name} has signed two keys for bank 2, version 1, though both its nodes were ready between the two disks")
    return f"the rival is refused: {signed.stderr.strip()}"


main(scenario)
