"""D10, D18, D19, B21. One copy of a validator's log loses its oldest file, and the other copy is whole. That looks like pruning, so nobody
notices and nothing is repaired. The files are 4 KiB here, in place of 128 MiB, and nothing is old enough to be pruned.

By default the witness loses the file. It is ready, so the validator's disk is replaced, and the validator never starts again.
With --backup the validator is put back from a backup that has the file. Its resync deletes that file, and it never starts again.
With --validator the validator loses the file before any archive has it. No archive ever reads its log, though the witness has all of it.
With --control the second file is lost in place of the first.
"""

import re
import shutil
import sys
import time

from rig import ARCHIVES, Bug, Customer, call, fetch, need, run, wait

VALIDATOR, WITNESS = "validator-0", "witness-0"


def metric(net, node: str, name: str) -> int:
    return int(re.search(rf"^tallyline_{name} (\d+)", fetch("GET", f"{net.http(node)}/metrics")[1], re.M)[1])


def files(net, node: str) -> list:
    return sorted(net.data(node).glob("*.log"))


def main(net):
    def trade(count: int) -> None:
        for _ in range(count):
            payer.pay(payee, 1)

    def lose_a_file(node: str) -> None:
        net.stop(node)
        files(net, node)[1 if "--control" in sys.argv else 0].unlink()
        net.start(node)
        need(lambda: net.is_ready(VALIDATOR), "the validator is ready")
        time.sleep(10)

    is_validators = "--validator" in sys.argv
    payer, payee = Customer(net, 0).open(1_000_000), Customer(net, 0).open()
    if is_validators:
        # So they lack the end of the first file.
        net.stop(*ARCHIVES)
        trade(20)
    net.stop(VALIDATOR, WITNESS)
    tuning = "\n[tuning]\nsegment_kib = 4\n" + "checkpoint_cycle_kib = 4\n" * is_validators
    net.configure(VALIDATOR, lambda text: text.replace("retention_s = 60", "retention_s = 3600") + tuning)
    net.configure(WITNESS, lambda text: "segment_kib = 4\n" + text)
    net.start(WITNESS, VALIDATOR)
    trade(100)

    if is_validators:
        lose_a_file(VALIDATOR)
        return archives_read_on(net)
    net.stop(VALIDATOR)
    shutil.copytree(net.data(VALIDATOR), net.root / "backup")
    net.start(VALIDATOR)
    trade(100)
    lose_a_file(WITNESS)
    need(lambda: net.is_ready(WITNESS) and net.is_ready(VALIDATOR), "both are ready")

    net.stop(VALIDATOR)
    oldest = files(net, VALIDATOR)[0]
    shutil.rmtree(net.data(VALIDATOR))
    if "--backup" in sys.argv:
        shutil.copytree(net.root / "backup", net.data(VALIDATOR))
    for _ in range(2):
        net.start(VALIDATOR, ready=False)
        wait(lambda: net.is_ready(VALIDATOR) or not net.is_alive(VALIDATOR), 30)
        if net.is_ready(VALIDATOR):
            return "the witness was repaired, and the validator came back from it"
        net.stop(VALIDATOR)
    deleted = f"it has deleted the backup's copy of that file: {not oldest.exists()}; " * ("--backup" in sys.argv)
    raise Bug(f"both were ready, and without its own disk the validator never starts; {deleted}it says: {net.log(VALIDATOR).splitlines()[-1][:200]}")


def archives_read_on(net):
    def lacked(archive: str) -> int:
        return call("GET", f"{net.http(archive)}/v1/status")[1]["validators"][0]["next"]

    end = metric(net, VALIDATOR, "validator_next_sequence")
    net.start(*ARCHIVES)
    if wait(lambda: all(lacked(archive) >= end for archive in ARCHIVES), 30):
        return "the validator was repaired, and the archives have its log"
    first = metric(net, VALIDATOR, "validator_first_sequence")
    raise Bug(
        f"the validator is ready ({net.is_ready(VALIDATOR)}) and calls all before record {first} pruned; the archives stay at "
        f"{[lacked(archive) for archive in ARCHIVES]} of {end}, though the witness has {files(net, WITNESS)[0].name}"
    )


run(main)
