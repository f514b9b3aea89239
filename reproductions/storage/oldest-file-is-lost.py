"""D10, D15, D18, B21. A witness loses the oldest file of its log, and takes that for pruning. It and its validator are ready, nothing is logged,
and the file is never copied again. When the validator's disk is later replaced as documented, its key can never sign again.

With `--validator` it is the validator that loses the file, and it must start from its witness's whole copy. With `--unneeded` it loses one that is behind
its checkpoint, while the archives are down, and they must get those records when they return. With `--control` the lost file is the second oldest.
"""

import shutil
import sys
import time

from rig import ARCHIVES, Bug, Customer, call, need, run, wait

PAIR = VALIDATOR, WITNESS = "validator-0", "witness-0"


def main(net):
    is_unneeded = "--unneeded" in sys.argv
    victim = VALIDATOR if is_unneeded or "--validator" in sys.argv else WITNESS
    files = lambda name: sorted(net.data(name).glob("*.log"))
    last_words = lambda name: net.log(name).strip().splitlines()[-1]
    payer, shop = Customer(net, 0).open(1000), Customer(net, 1).open()
    net.stop(*ARCHIVES * is_unneeded, *PAIR)
    net.configure(WITNESS, lambda text: "segment_kib = 8\n" + text)
    net.configure(VALIDATOR, lambda text: text + "\n[tuning]\nsegment_kib = 8\n" + "checkpoint_cycle_kib = 4\n" * is_unneeded)
    net.start(*PAIR)
    need(lambda: payer.pay(shop, 1) and min(len(files(name)) for name in PAIR) >= 6, "both logs have six files", 40)

    net.stop(victim)
    # The archives have nearly all of the first file, so the second goes too when they are to lack something.
    gone = files(victim)[1:2] if "--control" in sys.argv else files(victim)[: 1 + is_unneeded]
    for file in gone:
        file.unlink()
    logged = len(net.log(victim))
    net.start(victim, ready=False)
    if not wait(lambda: all(map(net.is_ready, PAIR)), 20):
        raise Bug(f"{victim} does not start, though the other disk has the whole log: {last_words(victim)}")
    is_noticed = wait(lambda: "damaged or missing" in net.log(victim)[logged:], 20)
    print(f"{victim} lost {[file.name for file in gone]}; both are ready; the loss was {'' if is_noticed else 'not '}logged")
    time.sleep(5)

    if is_unneeded:
        net.start(*ARCHIVES)
        held = lambda: call("GET", f"{net.http('archive-0')}/v1/status")[1]["validators"][0]
        if not wait(lambda: held()["head"] > 1e6 * (time.time() - 3), 30):
            oldest = int(files(WITNESS)[0].name.split("-")[1])
            raise Bug(f"the archives stand at record {held()['next']} of that log, though its witness has it from record {oldest} on")
        return "the archives have the whole log"

    other = WITNESS if victim == VALIDATOR else VALIDATOR
    need(lambda: all(map(net.is_ready, PAIR)), "both are ready")
    net.stop(other)
    shutil.rmtree(net.data(other))
    net.start(other, ready=False)
    if not wait(lambda: all(map(net.is_ready, PAIR)), 20):
        raise Bug(f"both were ready, and after one disk was replaced the validator cannot start: {last_words(VALIDATOR)}")
    return "the file was copied again, and the other disk could be replaced"


run(main)
