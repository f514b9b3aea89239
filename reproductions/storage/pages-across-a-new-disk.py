"""A history that is paged across the refill of an archive's disk has payments missing or doubled, and every page is a 200 with no horizon.

The cursor of an incoming history, and of a search by reference, is a bare place in the journal. Unlike a feed's, it names no run, so a
journal that was filled again takes it for one of its own. With `--control` the archive is only restarted between the pages.
"""

import shutil
import sys
import time

from rig import Bug, Customer, call, need, run

SALES, PAGE = 60, 5


def main(net):
    payer, shop = Customer(net, 0).open(100_000), Customer(net, 1).open()
    sales = []
    for _ in range(SALES):
        sales.append(payer.pay(shop, 1).id)
        time.sleep(0.05)

    def page(cursor, limit):
        url = f"{net.http('archive-0')}/v1/accounts/{shop.account}/payments?direction=incoming&limit={limit}&cursor={cursor}"
        status, body = call("GET", url)
        if status != 200 or body.get("horizon"):
            return None, None
        return [payment["id"] for payment in body["payments"]], body["next"]

    need(lambda: len(page("", 500)[0] or []) == SALES, "the archive has the sales")
    # Each of these clients has read some pages, and holds the cursor of its next.
    clients, seen, cursor = [], [], ""
    while True:
        ids, cursor = page(cursor, PAGE)
        seen = seen + ids
        if cursor is None:
            break
        clients.append((seen, cursor))

    net.stop("archive-0")
    if "--control" not in sys.argv:
        shutil.rmtree(net.data("archive-0"))
    net.start("archive-0")
    need(lambda: len(page("", 500)[0] or []) == SALES, "the archive has the sales again")

    missing, doubled = [], []
    for seen, cursor in clients:
        rest, _ = page(cursor, 500)
        if rest is not None:
            missing.append(len(set(sales) - set(seen + rest)))
            doubled.append(len(seen + rest) - len(set(seen + rest)))
    if any(missing + doubled):
        raise Bug(f"of {SALES} sales, {len(clients)} clients who paged to the end lack {missing} and have twice {doubled}")
    return "every client had each sale once, or was told to start again"


run(main)
