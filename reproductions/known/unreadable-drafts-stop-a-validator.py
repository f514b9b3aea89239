"""D46, D10. The sector with a witness's record of drafts cannot be read. Both nodes stay ready. At its next restart the validator waits for ever
and says that it is replaying its log, though its own copy is whole. With --control the file is damaged and can be read. It needs `cc`.
"""

import os
import subprocess
import sys

sys.dont_write_bytecode = True
from rig import Bug, http, main, wait_until

SHIM = """
#define _GNU_SOURCE
#include <errno.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t read(int file, void *into, size_t bytes) {
  struct stat it, bad;
  if (!stat(BAD, &bad) && !fstat(file, &it) && it.st_dev == bad.st_dev && it.st_ino == bad.st_ino) return errno = EIO, -1;
  return syscall(SYS_read, file, into, bytes);
}
"""


def scenario(rig):
    rig.form()
    shim, bad = rig.dir / "shim.so", rig.dir / "bad"
    subprocess.run(["cc", "-shared", "-fPIC", f'-DBAD="{bad}"', "-o", shim, "-xc", "-"], input=SHIM, text=True, check=True)
    rig.start("m5", "witness", env=os.environ | {"LD_PRELOAD": str(shim)})
    rig.start_all()
    rig.run("amendment", "propose", "--network", rig.network, "--suspend", 0, "--out", "draft.json")
    rig.run("amendment", "sign", "--config", "m5/validator.toml", "draft.json")
    file = rig.dir / "m5" / rig.toml("m5/witness.toml")["data"] / "amendments/signed"
    file.write_bytes(bytes(100)) if "--control" in sys.argv else os.link(file, bad)
    rig.stop("m5", "validator")
    rig.start("m5", "validator")
    if wait_until(lambda: rig.is_ready("m5", "validator"), 30):
        return "the validator is ready"
    said = [http("GET", rig.url("m5", role) + "/ready")[1]["detail"] for role in ("validator", "witness")]
    logged = rig.log("m5", "witness").count("cannot keep the signed amendments")
    file.unlink()
    rig.wait_ready()
    raise Bug(f"the validator did not vote for 30 s, until the file was removed; it said `{said[0]}`, and its witness `{said[1]}`, with {logged} errors in its log")


main(scenario)
