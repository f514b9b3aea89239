#!/usr/bin/env python3
"""A shop whose balance is zero, as after its bank's nightly sweep, cannot give a sale up while the bank is down (F9, B18).
In the control the shop has five euros."""
from shop_rig import *


def story():
    net = Net().start()
    shop = Wallet(net, "shop", 1, 1000)
    need(shop.order("/withdrawals/sweep", {"amount": "500" if CONTROL else "1000"})[0] == 200, "no withdrawal")
    server = Shop(shop).start()
    server.sell("first", 100), server.sure("DELETE", code_of("first")), server.sell("second", 100), time.sleep(2)
    server.sure("GET", "/v1/balance"), shop.bank.stop()
    answers = []
    while len(answers) < 4 and 200 not in [it[0] for it in answers]:
        answers.append(server.ask("DELETE", code_of("second")))
    if answers[-1][0] != 200:
        raise Bug(f"four tries got {[it[0] for it in answers]}: {answers[-1][1].get('detail')}")
    return "the sale is given up"


main(story)
