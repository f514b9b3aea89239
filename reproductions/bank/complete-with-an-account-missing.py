"""A bank that has lost both its disks is told that every account is open again, while one is missing. That must make no money.

The shop was credited, and holds an allowance for its takings. The bug is that the restored bank pays those takings back.
"""

from rig import Bug, Customer, need, run, wait


def main(net):
    payer, shop, other = Customer(net, 0).open(1_000_000), Customer(net, 1).open(), Customer(net, 1).open()
    sale, _ = payer.pay(shop, 100)
    need(lambda: shop.limit() == 100, "the bank credits as usual")

    net.kill("bank-1")
    net.wipe("bank-1")
    net.start("bank-1", ready=False)
    need(lambda: other.order() == 200, "the other account is opened again")
    net.recovery(1, "complete")
    stray, _ = payer.pay(Customer(net, 1), 7)
    need(lambda: net.pay_backs(stray), "a later payment, to an account that was never open, goes back")
    if wait(lambda: net.pay_backs(sale), 5):
        raise Bug("a sale of 100, for which the shop had been given an allowance, was paid back too")
    need(lambda: shop.order() == 200 and shop.limit() == 100, "the shop has its takings once it is opened again")
    return "what had been credited was not paid back"


run(main)
