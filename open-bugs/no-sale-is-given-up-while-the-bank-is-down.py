"""A running `wallet serve` has sold, and has money, but has never paid anyone, so it holds no allowance. Its bank goes down. Giving up now needs two
cancels, so it answers 503 until the bank is back, and the customer's code stays payable. Breaks F9 (running tills go on). The control leaves the bank up."""

from till_rig import *


def story():
    net = ShopNet().start()
    customer, owner = Wallet(net, "customer", 0, 5000), Wallet(net, "shop", 1, 5000)
    server = Shop(net, owner.dir).start()
    pays(customer, server.sell("order-1", 1000)["uri"])
    need(until(lambda: owns(owner) == 6000, 20), "the shop was not credited")
    time.sleep(5)
    CONTROL or owner.bank.stop()
    server.sell("order-2", 1000)
    answers = []
    if not until(lambda: answers.append(server.ask("DELETE", sale("order-2"))) or answers[-1][0] == 200, 20):
        raise Bug(f"for 20 s, giving up answers {answers[-1][0]}: {answers[-1][1].get('detail', '')[:40]}")
    return f"it is {answers[-1][1]['state']}"


main(story)
