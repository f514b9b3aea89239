#!/usr/bin/env python3
"""A shop's server gives up abandoned sales, one after another. The office's `tallyline pay`, on the same account and 150 ms from the network,
never gets a turn (F21, F114). In the control the server pays bills one after another instead, and the office gets its turn."""
from shop_rig import *


def story():
    net = Net().start()
    shop, supplier = Wallet(net, "shop", 0, 10**8), Wallet(net, "supplier", 1)
    office, server = shop.device("office"), Shop(shop, far_from(net, "near", net.gateways, 0.04)).start()
    office.view, over, answers = far_from(net, "far", net.gateways + net.archives, 0.15), [], []

    def work():
        for number in itertools.takewhile(lambda _: not over, itertools.count()):
            if CONTROL:
                answers.append(server.ask("POST", "/v1/payments", {"to": supplier.account, "amount": "7", "reference": f"bill {number}"})[0])
            else:
                server.sell(f"basket-{number}", 5), answers.append(server.ask("DELETE", code_of(f"basket-{number}"))[0])

    working, tries = meanwhile(work), []
    time.sleep(2)
    while len(tries) < 3 and not (tries and tries[-1].code == 0):
        tries.append(office.run("pay", "--to", supplier.account, "--amount", 100, "--reference", "invoice-1"))
    over.append(1), working()
    said = f"the office's tries: {[(it.last.get('state') or it.last.get('error'), round(it.seconds)) for it in tries]}; the server had {answers.count(200)} answers of 200"
    if len(tries) > 1:
        raise Bug(said)
    return said


main(story)
