"""D17, D16, D46. Something else fills a witness's disk while its validator is being restarted. The archives hold the log, so the pair should
prune and go on. A validator that has ever signed an amendment never finishes starting: it says `replaying the log`, and
prunes nothing. With --control no amendment was signed. The disk is a small tmpfs, in a mount namespace of the script's own.
"""

import os
import sys

if "APART" not in os.environ:
    os.execvpe("unshare", ["unshare", "--user", "--map-root-user", "--mount", sys.executable, *sys.argv], os.environ | {"APART": "1"})

import random
import signal
import subprocess

from rig.network import FOLDER, Bug, Net, call, main, must, together, until
from rig.people import Operator, Passer


def story() -> str:
    net = Net().shorten_retention(3600)
    validator, witness = net.validators[0], net.witnesses[0]
    witness.data.mkdir(parents=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "small", witness.data], check=True)
    witness.configure(reserve_mib=1)
    net.start()
    if "--control" not in sys.argv:
        must("amendment", "propose", "--network", net.file, "--suspend", 1, "--out", draft := FOLDER / "draft.json")
        must("amendment", "sign", "--config", validator.config, draft)
    operator, rng = Operator(net.banks[0]), random.Random(1)
    crowd, held = [Passer(net, operator) for _ in range(8)], lambda: sum(it.stat().st_size for it in witness.data.glob("*.log"))
    while held() < 2 << 20:
        together(lambda passer: [passer.pay(rng, crowd[0].account) for _ in range(50)], crowd[1:])

    validator.stop(signal.SIGTERM)
    subprocess.run(["dd", "if=/dev/zero", f"of={witness.data}/another-programs-file", "bs=64k"], capture_output=True)
    validator.start()
    is_ready, kept = until(validator.is_ready, 60), held()
    reason = call("GET", f"{validator.http}/ready")[1].get("detail")
    subprocess.run(["umount", "--lazy", witness.data])
    if not is_ready:
        raise Bug(f"after 60 s the validator says `{reason}`, and the witness keeps {kept} bytes")
    return f"the witness has pruned to {kept} bytes, and the validator is ready"


main(story)
