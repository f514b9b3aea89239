"""B19, D18. The mirror of a running bank loses two old files of its journal, while `orders` has all of them whole. The scrub brings back the
first, and then forgets that the second ever existed. It says that both copies are damaged, and never repairs it. So the bank runs on one copy,
and does not start once its own disk is lost. With `--control` the mirror loses only one file.
"""

import re
import shutil
import signal
import sys

from rig import TALLYLINE, Bug, fetch, need, run, wait


def grow(net) -> int:
    """Pays one merchant until its bank's journal has three files, and returns that bank."""
    for seed in range(1, 9):
        load = [TALLYLINE.with_name("tallyline-lab"), "load", "--network", net.dir / "network.toml", "--rate", 15000, "--seconds", 25]
        net.spawn([*load, "--merchants", 1, "--shape", "new-payers", "--wallets", 10**6 * seed, "--seed", seed, "--no-check"], net.root / "load.log").wait(300)
        for bank in (0, 1):
            if wait(lambda: len(list((net.dir / f"mirrors/bank-{bank}").glob("*.log"))) >= 3, 5):
                return bank
        print([it.stat().st_size for it in net.dir.glob("mirrors/*/*.log")], flush=True)
    raise RuntimeError("the journal stays short")


def main(net):
    index = grow(net)
    bank, mirror = f"bank-{index}", net.dir / f"mirrors/bank-{index}"

    def metric(name: str) -> float:
        found = re.search(rf"^tallyline_bank_{name} (\S+)", fetch("GET", f"{net.http(bank)}/metrics")[1], re.M)
        return float(found[1]) if found else 0

    def await_round() -> None:
        before = metric("scrubbed_seconds")
        need(lambda: metric("scrubbed_seconds") > before, "a round of the scrub ends", 200)

    # The scrub rests 19 times as long as it took, waits included, so a bank that is still busy with the load would take too long.
    net.stop(*net.nodes, number=signal.SIGKILL)
    net.start(bank, ready=False)
    need(lambda: metric("scrubbed_seconds"), "the first round ends", 200)
    gone = sorted(mirror.glob("*.log"))[: 1 if "--control" in sys.argv else 2]
    for file in gone:
        file.unlink()
    await_round()
    missing, lost = [it.name for it in gone if not it.exists()], metric("lost_files")
    print(*re.findall(r".*(?:repaired|both copies).*", net.log(bank)), sep="\n")

    net.stop(bank)
    shutil.rmtree(net.data(bank))
    net.start(bank, ready=False)
    wait(lambda: metric("scrubbed_seconds") or not net.is_alive(bank), 200)
    if missing or lost or not net.is_alive(bank):
        raise Bug(
            f"after a round the mirror lacks {missing}, and {lost:.0f} files count as damaged in both copies; without its own disk the "
            f"bank says: {net.log(bank).strip().splitlines()[-1][:200]}"
        )
    return "the mirror was repaired, and the bank came back from it"


run(main)
