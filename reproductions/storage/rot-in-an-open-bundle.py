"""D16, D18. One bit flips, at one archive, in the bundle of a split double spend. Such a bundle stays open for ever, and every start reads
it at once. So the archive stops at every start, before its scrubber can take the other archive's whole copy. With `--control` the bit is in
the bundle of a confirmed payment, and is mended.
"""

import base64
import signal
import sys
import time

from rig import ARCHIVES, TALLYLINE, VALIDATORS, Bug, Customer, Payment, call, flip, need, run, wait

GATEWAYS = ["gateway-0", "gateway-1"]


def half_stamp(net, payer, payee, amount: int, voters: list[str]) -> Payment:
    terms = dict(offset=payer.spent, amount=amount, floor=0, issued_at=time.time_ns() // 1000, reference=b"", **payer.allowance)
    payment = Payment.signed(net.network, payer.key, payer=payer.account, payee=payee.account, **terms)
    net.start(*voters)
    net.start("gateway-0", ready=False)
    is_logged = lambda name: any(payment.signature in file.read_bytes() for file in net.data(name).glob("*.log"))
    body = {"payment": base64.b64encode(payment.encode()).decode()}
    need(lambda: call("POST", f"{net.http('gateway-0')}/v1/payments", body) and all(map(is_logged, voters)), "it is stamped", 60)
    net.stop("gateway-0", *voters, number=signal.SIGKILL)
    return payment


def main(net):
    # In a tiny journal the scrubber may win the race.
    load = [TALLYLINE.with_name("tallyline-lab"), "load", "--network", net.dir / "network.toml", "--rate", 5000, "--seconds", 30, "--no-check"]
    net.spawn(load, net.root / "load.log").wait(300)
    cheat, shop = Customer(net, 0).open(1000), Customer(net, 1).open()
    sale = cheat.pay(shop, 100)
    net.stop("bank-0", "bank-1", *ARCHIVES, *GATEWAYS, *VALIDATORS)
    rival, _ = half_stamp(net, cheat, shop, 1, VALIDATORS[:4]), half_stamp(net, cheat, shop, 2, VALIDATORS[4:])
    net.start(*VALIDATORS, *ARCHIVES, *GATEWAYS)
    state = lambda archive: call("GET", f"{net.http(archive)}/v1/payments/{rival.id}")[1].get("state")
    need(lambda: all(state(archive) == "contested" for archive in ARCHIVES), "the vote is split")

    net.stop("archive-0")
    journal, rotten = net.journal("archive-0"), sale if "--control" in sys.argv else rival
    flip(journal, journal.read_bytes().index(rotten.signature))
    print(f"the journal has {journal.stat().st_size >> 20} MiB")
    for start in range(1, 11):
        net.start("archive-0", ready=False)
        wait(lambda: not net.is_alive("archive-0") or "mended the journal" in net.log("archive-0"), 120)
        if net.is_alive("archive-0"):
            need(lambda: "mended the journal" in net.log("archive-0") and net.is_ready("archive-0"), "it is mended")
            return f"the archive mended its journal at start {start}"
    raise Bug(f"the archive stopped at each of ten starts, though the other has a whole copy: {net.log('archive-0').splitlines()[-1][:200]}")


run(main)
