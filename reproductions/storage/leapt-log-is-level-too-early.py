"""B2, B19, D14, D21. The clocks of validator 5 and its witness leap an hour forward, and are corrected as operations.md tells. Later an archive
comes back on a backup while that validator is down. The backup's copy of its log ends in the future, so the archive takes that log for level,
though it has not reached the validator. A dead payment whose only vote is there is then missing from its bank's exceptions, and is unknown,
with no `horizon`. The other archive is down.

With `--sole` there is no other archive, and two confirmed sales need that validator's vote. Validator 0 only missed one, and voted for a rival
of the other. With `--empty` the archive refills from nothing and every validator is up: the same answers last while it reads the leapt log.
That takes three minutes. With `--control` no clock leaps. It needs `cc`.
"""

import base64
import re
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import ARCHIVES, ROOT, VALIDATORS, Bug, Customer, Payment, call, need, run

GATEWAYS, PAIR, SOLE = ["gateway-0", "gateway-1"], ["witness-5", "validator-5"], "--sole" in sys.argv
EMPTY = "--empty" in sys.argv


def leap(net) -> None:
    shim, shift = net.root / "clock.so", net.root / "shift"
    subprocess.run(["cc", "-shared", "-fPIC", ROOT / "reproductions/validator/clock.c", "-o", shim], check=True)
    net.stop(*PAIR)
    net.start(*PAIR, env={"LD_PRELOAD": str(shim), "CLOCK_SHIFT": str(shift)})
    for seconds in (0 if "--control" in sys.argv else 3600, 0):
        shift.write_text(str(seconds))
        time.sleep(3)


def keep_paying(payer, payee) -> None:
    """A short log is read whole before the archive is ready."""
    until = time.monotonic() + 130
    while time.monotonic() < until:
        payer.pay(payee, 1)


def stamp(net, voters: list[str], payee, *payers) -> list[Payment]:
    terms = dict(offset=0, amount=700, floor=0, issued_at=time.time_ns() // 1000, reference=b"")
    payments = [Payment.signed(net.network, it.key, payer=it.account, payee=payee.account, **terms, **it.allowance) for it in payers]
    net.start(*voters)
    net.start("gateway-0", ready=False)
    for payment in payments:
        is_logged = lambda name: any(payment.signature in file.read_bytes() for file in net.data(name).glob("*.log"))
        body = {"payment": base64.b64encode(payment.encode()).decode()}
        need(lambda: call("POST", f"{net.http('gateway-0')}/v1/payments", body) and all(map(is_logged, voters)), "it is stamped", 60)
    net.stop("gateway-0", *voters, number=signal.SIGKILL)
    return payments


def main(net):
    get, backup = lambda path: call("GET", f"{net.http('archive-0')}/v1/{path}"), net.root / "backup"
    cheat, honest, shop = Customer(net, 0).open(1000), Customer(net, 0).open(1000), Customer(net, 1).open()
    leap(net)
    if EMPTY:
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda payer: keep_paying(payer, shop), [Customer(net, 0).open(1_000_000) for _ in range(3)]))
    net.stop("bank-0", "bank-1", *ARCHIVES, *GATEWAYS, *VALIDATORS)
    shutil.copytree(net.data("archive-0"), backup)
    if SOLE:
        tables = re.split(r"(?m)^(?=\[\[)", (net.dir / "network.toml").read_text())
        (net.dir / "network.toml").write_text("".join(it for it in tables if net.http("archive-1") not in it))
    lone = VALIDATORS[0 if SOLE else 5]
    (rival,) = stamp(net, [lone], shop, cheat)
    sales = stamp(net, [it for it in VALIDATORS if it != lone], shop, cheat, honest)
    net.start(*(it for it in VALIDATORS if it != lone))
    net.start("archive-0")
    net.start(lone, *([] if SOLE else ["archive-1"]))

    def exceptions():
        status, page = get("banks/0/exceptions?wait_ms=0")
        has_death = any(rival.signature in base64.b64decode(it) for it in page.get("void", []))
        return status, "dead" if has_death else "no death", page.get("more"), page.get("horizon")

    def state(payment):
        status, answer = get(f"payments/{payment.id}")
        return status, answer.get("state", answer.get("code")), answer.get("horizon")

    need(lambda: exceptions() == (200, "dead", False, None) and all(state(it)[1] == "confirmed" for it in sales), "all is decided", 60)
    print("before:", exceptions(), *map(state, [rival, *sales]))
    net.stop(*ARCHIVES, *([] if EMPTY else ["validator-5"]))
    shutil.rmtree(net.data("archive-0"))
    if not EMPTY:
        shutil.copytree(backup, net.data("archive-0"))
    net.start("archive-0")

    wrong, began = {}, time.monotonic()
    while (now := time.monotonic() - began) < 10:
        seen = {"the exceptions": exceptions(), "the dead payment": state(rival)}
        seen |= {"the sale with a rival": state(sales[0]), "the plain sale": state(sales[1])}
        for what, (status, found, *warnings) in seen.items():
            if status in (200, 404) and found not in ("dead", "confirmed") and not any(warnings):
                wrong[what] = f"{what}: {found} for {now:.1f} s"
        time.sleep(0.02)
    print("after:", seen)
    if wrong:
        raise Bug(f"a ready archive answers with less than before, and with no horizon ({'; '.join(wrong.values())})")
    return "it answers as before, or says that it may be behind"


run(main)
