"""D46, and "a restart is always safe". `amendment sign` is paused while it holds the lock on the validator's folder of amendments. The validator restarts,
waits for that lock, and does not vote. With --control the command is killed before the restart.
"""

import signal
import sys
import time
from pathlib import Path

sys.dont_write_bytecode = True
from rig import TALLYLINE, Bug, http, main, wait_until


def scenario(rig):
    rig.form()
    rig.start_all()
    rig.run("amendment", "propose", "--network", rig.network, "--suspend", 0, "--out", "draft.json")
    rig.run("amendment", "sign", "--config", "m5/validator.toml", "draft.json", "--out", "first.json")
    for attempt in range(30):
        # Only a new draft is written, and so needs the lock.
        rig.run("amendment", "propose", "--network", rig.network, "--suspend", 0, "--version", attempt + 2, "--out", "draft.json")
        argv = [TALLYLINE, "amendment", "sign", "--config", "m5/validator.toml", "draft.json", "--out", f"{attempt}.json"]
        signer = rig.spawn(argv, "sign.log")
        has_lock = lambda: f" {signer.pid} " in Path("/proc/locks").read_text()
        while signer.poll() is None and not has_lock():
            pass
        signer.send_signal(signal.SIGSTOP)
        time.sleep(0.3)
        if has_lock():
            break
        signer.send_signal(signal.SIGCONT)
        signer.wait(30)
    else:
        raise RuntimeError("it was never paused in time")
    if "--control" in sys.argv:
        signer.kill()
    rig.stop("m5", "validator")
    rig.start("m5", "validator")
    if wait_until(lambda: rig.is_ready("m5", "validator"), 30):
        return "the validator is ready"
    said = [http("GET", rig.url("m5", role) + "/ready") for role in ("validator", "witness")]
    signer.kill()
    rig.wait_ready(("m5", "validator"))
    raise Bug(f"the validator did not vote for 30 s, until the command was killed; it said {said[0]}, and its witness {said[1]}")


main(scenario)
