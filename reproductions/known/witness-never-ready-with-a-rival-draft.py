"""D46, D10. `amendment sign` fails after the witness has recorded the draft, since the validator's disk takes no write. The witness is backed up,
loses its disk, and another draft with that version is signed. When it loses its disk again and is put back from the backup, it never turns ready.
With --control the same draft is signed the second time.
"""

import resource
import shutil
import signal
import sys

sys.dont_write_bytecode = True
from rig import Bug, http, main, wait_until


def no_room():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (0, 0))


def scenario(rig):
    rig.form()
    rig.start_all()
    config, data, backup = "m5/validator.toml", rig.dir / "m5" / rig.toml("m5/witness.toml")["data"], rig.dir / "backup"
    for name in ("west", "east"):
        rig.init(name, "bank")
        rig.run("amendment", "propose", "--network", rig.network, "--add", f"{name}/public.toml", "--out", f"{name}.json")
    if rig.run("amendment", "sign", "--config", config, "west.json", check=False, preexec_fn=no_room).returncode == 0:
        raise RuntimeError("it signed with no room")
    rig.stop("m5", "witness")
    shutil.move(data, backup)
    rig.start("m5", "witness")
    rig.wait_ready()
    rig.run("amendment", "sign", "--config", config, "west.json" if "--control" in sys.argv else "east.json")
    rig.stop("m5", "witness")
    shutil.rmtree(data)
    shutil.move(backup, data)
    rig.start("m5", "witness")
    if wait_until(lambda: rig.is_ready("m5", "witness"), 20):
        return "the witness is ready"
    rig.stop("m5", "validator")
    rig.start("m5", "validator")
    rig.wait_ready(("m5", "validator"))
    if wait_until(lambda: rig.is_ready("m5", "witness"), 15):
        return "the witness is ready after its validator restarts"
    raise Bug(f"the validator is ready, and even after its restart the witness says {http('GET', rig.url('m5', 'witness') + '/ready')}")


main(scenario)
