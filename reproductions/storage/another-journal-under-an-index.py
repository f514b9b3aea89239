"""D18, D21, B2. An archive's `journal` folder is replaced by a copy of another archive's, and its `index` stays. The index is tied to the
journal only by length, and archives that have the same entries in another order have journals of the same length.

The script makes that so: both archives go on from one copy, and sales are made until the files show some in each other's places.

`--control` removes the index too. `--own` puts back the archive's own older backup.
"""

import base64
import collections
import os
import shutil
import signal
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import ARCHIVES, Bug, Customer, Payment, call, need, run, wait

BUNDLE, RECORD = 1, 2


def entries(net, archive):
    """Each entry of its journal by address, with no header. The first byte is its kind."""
    data, at, found = net.journal(archive).read_bytes(), 0, {}
    while (end := at + 8 + int.from_bytes(data[at : at + 4], "little")) <= len(data):
        found[at], at = data[at + 8 : end], end
    return found


def align(net):
    """Starts both archives from one copy. A start journals a random number, whose length must be the same in both."""
    net.stop(*ARCHIVES)
    shutil.copytree(net.data("archive-0"), common := net.root / "common")
    own_bytes = lambda name: sum(8 + len(entry) for entry in entries(net, name).values() if entry[0] not in (BUNDLE, RECORD))
    for _ in range(40):
        for name in ARCHIVES:
            shutil.rmtree(net.data(name))
            shutil.copytree(common, net.data(name))
        net.start(*ARCHIVES)
        if len(set(map(own_bytes, ARCHIVES))) == 1:
            return
        net.stop(*ARCHIVES, number=signal.SIGKILL)
    raise RuntimeError("the journals do not line up")


def main(net):
    shop, payers = Customer(net, 0).open(), [Customer(net, 0).open(1_000_000) for _ in range(2)]
    mine, theirs = (net.data(name) / "journal" for name in ARCHIVES)

    def pay(payer):
        offset, payer.spent = payer.spent, payer.spent + 1
        terms = dict(offset=offset, amount=1, floor=0, issued_at=time.time_ns() // 1000, reference=os.urandom(8), **payer.allowance)
        payment = Payment.signed(net.network, payer.key, payer=payer.account, payee=shop.account, **terms)
        url = f"{net.http(f'gateway-{payers.index(payer) % 2}')}/v1/payments"
        need(lambda: call("POST", url, {"payment": base64.b64encode(payment.encode()).decode()})[1].get("receipt"), "a receipt")
        return payment

    def sell():
        """Two at a time, at two gateways, so that the archives get some in different orders."""
        with ThreadPoolExecutor(2) as pool:
            return [sale for _ in range(20) for sale in pool.map(pay, payers)]

    def ask(payment):
        status, found = call("GET", f"{net.http('archive-0')}/v1/payments/{payment.id}")
        by_id = f"{status} {found.get('state') or found.get('code')}"
        status, page = call("GET", f"{net.http('archive-0')}/v1/payments?reference={payment.reference.hex()}")
        is_level = status == 200 and page["caught_up_to"] > payment.issued_at + 1e6 and not page.get("horizon")
        return by_id, "listed" if page.get("payments") else "caught up, and empty" if is_level else f"{status} {page.get('code')}"

    def swapped():
        ours, others = (entries(net, name) for name in ARCHIVES)
        return sum(entry[0] == BUNDLE == others.get(at, b"\0")[0] and entry != others[at] for at, entry in ours.items())

    align(net)
    sales = sell()
    shutil.copytree(mine, backup := net.root / "backup", ignore_dangling_symlinks=True) if "--own" in sys.argv else None
    need(lambda: sales.extend(sell()) or swapped() >= 2, "some sales are in each other's places", 120)
    time.sleep(1)
    need(lambda: set(map(ask, sales)) == {("200 confirmed", "listed")}, "the archive has every sale")

    net.stop("archive-0")
    time.sleep(1)
    net.stop("archive-1")
    shutil.rmtree(mine)
    shutil.copytree(backup if "--own" in sys.argv else theirs, mine)
    "--control" in sys.argv and shutil.rmtree(net.data("archive-0") / "index")
    net.start("archive-1")
    net.start("archive-0", ready=False)
    wait(lambda: net.is_ready("archive-0") or not net.is_alive("archive-0"), 30)
    answers = collections.Counter(map(ask, sales))
    saw = f"of {len(sales)} sales, by id and by reference: {dict(answers)}; ready: {net.is_ready('archive-0')}"
    if any(by_id.startswith(("404", "200 pending")) or listed == "caught up, and empty" for by_id, listed in answers):
        raise Bug(saw)
    return saw


run(main)
