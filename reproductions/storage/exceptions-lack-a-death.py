"""B19, D21. Two rivals get three votes each, so both are dead, and their bank's exceptions have the votes. An archive then refills while one
validator and the other archive are down. It turns ready, and that feed ends without one of the deaths, and with no `horizon`. The horizon that the
payment raises goes to its payee's bank, and its death goes to its payer's.

With `--lone` the dead payment's only vote is that validator's. With `--control` the validator is up.
"""

import base64
import shutil
import signal
import sys
import time

from rig import ARCHIVES, VALIDATORS, Bug, Customer, Payment, call, need, run, wait

GATEWAYS = ["gateway-0", "gateway-1"]


def half_stamp(net, payer, payee, amount: int, voters: list[str]) -> Payment:
    terms = dict(offset=payer.spent, amount=amount, floor=0, issued_at=time.time_ns() // 1000, reference=b"%d" % len(net.children), **payer.allowance)
    payment = Payment.signed(net.network, payer.key, payer=payer.account, payee=payee.account, **terms)
    net.start(*voters)
    net.start("gateway-0", ready=False)
    is_logged = lambda name: any(payment.signature in file.read_bytes() for file in net.data(name).glob("*.log"))
    body = {"payment": base64.b64encode(payment.encode()).decode()}
    need(lambda: call("POST", f"{net.http('gateway-0')}/v1/payments", body) and all(map(is_logged, voters)), "it is stamped", 60)
    net.stop("gateway-0", *voters, number=signal.SIGKILL)
    return payment


def main(net):
    cheat, shop = Customer(net, 0).open(1000), Customer(net, 1).open()
    net.stop("bank-0", "bank-1", *ARCHIVES, *GATEWAYS, *VALIDATORS)
    split = 5 if "--lone" in sys.argv else 3
    rivals = [half_stamp(net, cheat, shop, 700, voters) for voters in (VALIDATORS[:split], VALIDATORS[split:])]
    net.start(*VALIDATORS, *ARCHIVES, *GATEWAYS)
    get = lambda path: call("GET", f"{net.http('archive-0')}/v1/{path}")

    def exceptions():
        status, page = get("banks/0/exceptions?wait_ms=0")
        # The dead payment comes first, and then its rivals.
        dead = {min((votes.index(it.signature), it.id) for it in rivals if it.signature in votes)[1] for votes in map(base64.b64decode, page.get("void", []))}
        return status, len(dead), page.get("more"), page.get("horizon")

    deaths = 1 if "--lone" in sys.argv else 2
    need(lambda: exceptions() == (200, deaths, False, None), "the feed has the deaths", 60)
    print("before:", exceptions(), [get(f"payments/{it.id}")[1].get("state") for it in rivals])

    net.stop(*ARCHIVES, *([] if "--control" in sys.argv else VALIDATORS[5:]))
    shutil.rmtree(net.data("archive-0"))
    net.start("archive-0")
    is_sound = lambda status, seen, more, horizon: status != 200 or seen == deaths or more or horizon
    first, _ = exceptions(), wait(lambda: is_sound(*exceptions()), 10)
    answers = [get(f"payments/{it.id}")[1] for it in rivals]
    print("after:", first, last := exceptions(), [it.get("state", it.get("code")) for it in answers])
    print("the horizon of the payee's bank:", get("banks/1/exceptions?wait_ms=0")[1].get("horizon"))
    if not is_sound(*first):
        raise Bug(f"a ready archive's exceptions end with {first[1]} of the {deaths} deaths that it had given, and no horizon; 10 s later with {last[1]}")
    return "the feed has every death, or says that it may not"


run(main)
