"""B2, B20, D19, D20. One archive loses its disk, and the other has one bit flipped in a sale's bundle. Five validators have pruned that bundle.
The sixth has it, and is down for a while. The empty archive is started with `skip_lost_history = true`, which names nobody as gone. It skips the five
whole records that the other archive offers, since no archive gives their bundle. The validator returns with it, and the other archive mends itself,
but the first never takes those records. When the rotten disk is then replaced, as the log advises, no archive confirms the sale.

With `--control` the validator is back before the refill. With `--no-option` the archive waits for it.
"""

import re
import shutil
import signal
import sys
import time

from rig import ARCHIVES, VALIDATORS, Bug, Customer, call, fetch, flip, need, run, wait

AWAY, OTHERS = VALIDATORS[5], VALIDATORS[:5]


def metric(net, name: str, figure: str) -> float:
    return float(re.search(rf"^tallyline_{figure} (\S+)", fetch("GET", f"{net.http(name)}/metrics")[1], re.M)[1])


def is_whole(net, archive: str) -> bool:
    return net.is_ready(archive) and metric(net, archive, "archive_peers_not_copied") == 0


def replace_disk(net, archive: str, may_skip: bool) -> None:
    net.stop(archive)
    shutil.rmtree(net.data(archive))
    net.skip_lost_history(archive, may_skip)
    net.start(archive, ready=False)


def main(net):
    net.shorten_retention()
    net.stop(AWAY)
    net.configure(AWAY, lambda text: text.replace("retention_s = 1\n", "retention_s = 3600\n"))
    net.start(AWAY)
    payer, shop = Customer(net, 0).open(1000), Customer(net, 1).open()
    answer = lambda archive: call("GET", f"{net.http(archive)}/v1/payments/{sale.id}")[1]
    time.sleep(2)
    sale = payer.pay(shop, 700)
    need(lambda: all(answer(it).get("votes") == 6 for it in ARCHIVES), "both archives have six votes for the sale")
    net.stop(AWAY, number=signal.SIGKILL)
    has_sale = lambda name: any(sale.signature in file.read_bytes() for file in net.data(name).glob("*.log"))
    ends = {name: metric(net, name, "validator_next_sequence") for name in OTHERS}
    is_pruned = lambda name: metric(net, name, "validator_first_sequence") > ends[name]
    need(lambda: net.filler.pay(net.sink, 1) and all(map(is_pruned, OTHERS)), "five validators have pruned", 90)
    # So short a log is still in their memory.
    net.stop(*OTHERS)
    net.start(*OTHERS)
    print("the bundle is at", [name for name in VALIDATORS if has_sale(name)])

    net.stop(*ARCHIVES)
    flip(journal := net.journal("archive-1"), journal.read_bytes().index(sale.signature))
    net.start("archive-1")
    if "--control" in sys.argv:
        net.start(AWAY)
    replace_disk(net, "archive-0", "--no-option" not in sys.argv)
    print("ready within 20 s:", wait(lambda: net.is_ready("archive-0"), 20))
    if "--control" not in sys.argv:
        net.start(AWAY)
    need(lambda: is_whole(net, "archive-0"), "the empty archive has refilled", 90)
    need(lambda: "mended the journal" in net.log("archive-1") and net.has_receipt("archive-1", sale), "the other is mended", 60)
    if wait(lambda: net.has_receipt("archive-0", sale), 20):
        return "the refilled archive confirms the sale"
    skips = [line for line in net.log("archive-0").splitlines() if "skipping records" in line]
    print(*skips, f"archive-0: {answer('archive-0')}", sep="\n")

    replace_disk(net, "archive-1", True)
    need(lambda: is_whole(net, "archive-1"), "the second archive has refilled", 90)
    wait(lambda: all(net.has_receipt(it, sale) for it in ARCHIVES), 15)
    states = [f"{it.get('state', it.get('code'))} with {it.get('votes')} votes" for it in map(answer, ARCHIVES)]
    raise Bug(f"{len(skips)} logs were skipped over records that the other archive had, and whose bundle a validator had; after the second refill the sale is {states}")


run(main)
