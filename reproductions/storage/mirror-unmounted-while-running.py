"""D28, B20. The disk of a quiet bank's `mirror` drops out, and the system unmounts it. The path then leads to the bare mount point, which is on
the disk of `data`. The scrub fills that, says that it has repaired the mirror, and the bank takes deposits with both copies on one disk.
When that disk is lost, so are the deposits. With `--control` the bank is restarted after the unmounting, and refuses to go on.
"""

import re
import shutil
import subprocess
import sys

from rig import Bug, Customer, SmallDisk, fetch, in_own_namespace, need, run, wait

BANK = "bank-0"


def main(net):
    def metric(name: str) -> float:
        found = re.search(rf"^tallyline_bank_{name} (\S+)", fetch("GET", f"{net.http(BANK)}/metrics")[1], re.M)
        return float(found[1]) if found else 0

    def plug_in() -> None:
        subprocess.run(["mount", "--bind", disk, mirror], check=True)
        net.mounts.append(mirror)

    mirror, disk = net.dir / "mirrors" / BANK, net.root / "second-disk"
    net.stop(BANK)
    net.configure(BANK, lambda text: text.replace("one_disk = true", "one_disk = false"))
    SmallDisk(net, disk, 64)
    for file in mirror.iterdir():
        shutil.move(file, disk)
    plug_in()
    net.start(BANK)
    customer = Customer(net, 0).open(100)

    before = need(lambda: metric("scrubbed_seconds"), "the first round of the scrub ends")
    subprocess.run(["umount", "--lazy", net.mounts.pop()], check=True)
    if "--control" in sys.argv:
        net.stop(BANK)
        net.start(BANK, ready=False)
    need(lambda: metric("scrubbed_seconds") > before or not net.is_alive(BANK), "another round ends", 90)
    if customer.order("/deposits/second", {"amount": "5000"}) != 200:
        return f"the bank takes no deposit, and says: {net.log(BANK).splitlines()[-1][:200]}"
    limit, is_ready = customer.limit(), net.is_ready(BANK)

    net.stop(BANK)
    for folder in (net.data(BANK), mirror):
        shutil.rmtree(folder)
        folder.mkdir()
    plug_in()
    net.start(BANK)
    if not wait(lambda: customer.limit() == limit, 5):
        raise Bug(
            f"with both copies on one disk the bank took a deposit (ready: {is_ready}); without that disk a limit of {limit} is {customer.limit()}"
        )
    return "the deposit was on the mirror's own disk"


in_own_namespace()
run(main)
