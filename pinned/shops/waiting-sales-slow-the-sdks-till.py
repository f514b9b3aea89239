#!/usr/bin/env python3
"""An SDK till sells 20 times a second. It also waits in `outcome`, as its README advises, for 4,000 codes that nobody has paid yet.
Each sale then takes seconds to be opened and to be reported (B12, F98). The control opens the same codes, and does not wait for them."""
from shop_rig import *

WAITING, SALES = 4000, 200


def story():
    net = Net().start()
    customer, shop = Wallet(net, "customer", 0, 10**6), Wallet(net, "shop", 1)
    phone, app = Shop(customer).start(), App(net.file).wallet(shop, "shop-app").till(shop, "shop-app")
    app.must("till.request({ amount: 1n, reference: 'first' })"), time.sleep(3)
    app.must("Promise.all(Array.from({ length }, (_, at) => till.request({ amount: 100n, reference: `basket-${at}` }))).then(() => {})", length=WAITING)
    CONTROL or app.must("void Array.from({ length }, (_, at) => till.outcome(`basket-${at}`))", length=WAITING)
    time.sleep(3)
    cpu = lambda: sum(map(int, Path(f"/proc/{app.kid.pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    def sell(label):
        began = time.monotonic()
        uri = app.must("till.request({ amount: 100n, reference })", reference=label)["uri"]
        opened, outcome = time.monotonic(), app.begin("till.outcome(reference)", reference=label)
        time.sleep(0.05), phone.sure("POST", "/v1/payments", {"request": uri})
        paid = time.monotonic()
        need(outcome().get("value", {}).get("state") == "paid", "a sale was not paid")
        return opened - began, time.monotonic() - paid

    before, waits = cpu(), []
    for number in range(SALES):
        waits.append(meanwhile(sell, f"sale-{number}")), time.sleep(0.05)
    opening, hearing = (sorted(it)[SALES // 2] for it in zip(*(it() for it in waits)))
    said = f"the median sale took {opening:.2f} s to open, and was reported {hearing:.2f} s after the payer had its receipt; {(cpu() - before) / SALES * 1000:.0f} ms of CPU a sale"
    if hearing > 1:
        raise Bug(said)
    return said


main(story)
