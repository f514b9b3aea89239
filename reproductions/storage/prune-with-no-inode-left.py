"""D17. A validator's disk has no room for one more name when its oldest file is due to be pruned. It removes the file and then makes its mark,
but it still holds the file open, so nothing has been freed. The mark fails again, and the validator stops.
With `--control` the disk has room for names.
"""

import contextlib
import itertools
import shutil
import subprocess
import sys

from rig import Bug, Customer, SmallDisk, in_own_namespace, need, run, wait

VALIDATOR = "validator-0"


def main(net):
    data = net.data(VALIDATOR)
    files = lambda: sorted(data.glob("*.log"))
    payer, shop = Customer(net, 0).open(100_000), Customer(net, 1).open()
    net.stop(VALIDATOR)
    data.rename(net.root / "moved")
    SmallDisk(net, data, 1024)
    subprocess.run(["mount", "-o", "remount,nr_inodes=200", data], check=True)
    shutil.copytree(net.root / "moved", data, dirs_exist_ok=True)
    net.configure(VALIDATOR, lambda text: text + "\n[tuning]\ncheckpoint_cycle_kib = 4\nsegment_kib = 8\n")
    net.start(VALIDATOR)
    need(lambda: payer.pay(shop, 1) and len(files()) >= 5, "the validator has five files", 40)

    # From here on it begins no file, and prunes nothing while an archive is away.
    net.stop(VALIDATOR, "archive-0")
    net.configure(VALIDATOR, lambda text: text.replace("segment_kib = 8\n", "").replace("retention_s = 60", "retention_s = 1"))
    net.start(VALIDATOR)
    before = files()
    for _ in range(30):
        payer.pay(shop, 1)
    with contextlib.suppress(OSError):
        for name in itertools.islice(itertools.count(), 0 if "--control" in sys.argv else None):
            (data / f"ballast-{name}").touch()
    assert net.is_alive(VALIDATOR) and files() == before
    net.start("archive-0")
    need(lambda: not before[0].exists() or not net.is_alive(VALIDATOR), "pruning has begun")
    if wait(lambda: not net.is_alive(VALIDATOR), 3):
        raise Bug(f"the validator stopped as it pruned, and says: {net.log(VALIDATOR).splitlines()[-1][:200]}")
    return f"the validator pruned {len(before) - len(files())} files, and runs"


in_own_namespace()
run(main)
