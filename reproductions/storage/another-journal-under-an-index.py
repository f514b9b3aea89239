"""D18, D21, B2. An archive's `journal` folder is replaced by a copy of another archive's, and its `index` stays. The index is tied to the
journal only by length, and archives that have the same entries in another order have journals of the same length.

`--control` removes the index too. `--own` puts back the archive's own older backup.
"""

import base64
import collections
import os
import shutil
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from rig import ARCHIVES, Bug, Customer, Net, Payment, call, need, run, wait


def attempt(net):
    shop, payers = Customer(net, 0).open(), [Customer(net, 0).open(1000) for _ in range(2)]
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
            return [sale for _ in range(150) for sale in pool.map(pay, payers)]

    def ask(payment):
        status, found = call("GET", f"{net.http('archive-0')}/v1/payments/{payment.id}")
        by_id = f"{status} {found.get('state') or found.get('code')}"
        status, page = call("GET", f"{net.http('archive-0')}/v1/payments?reference={payment.reference.hex()}")
        is_level = status == 200 and page["caught_up_to"] > payment.issued_at + 1e6 and not page.get("horizon")
        return by_id, "listed" if page.get("payments") else "caught up, and empty" if is_level else f"{status} {page.get('code')}"

    sales = sell()
    shutil.copytree(mine, backup := net.root / "backup", ignore_dangling_symlinks=True) if "--own" in sys.argv else None
    sales += sell()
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
    print(saw, flush=True)


def main(net):
    """The index's end must fall between two entries, which it does about one time in three."""
    attempt(net)
    net.stop(*net.nodes)
    for _ in range(int(os.environ.get("ATTEMPTS", 8)) - 1):
        with Net() as net:
            attempt(net)
    return "no sale was denied"


run(main)
