"""A bank that has lost both its disks takes its operator's word that every account is open again. If one is missing, money is made.

The shop was credited, and holds an allowance for its takings. The restored bank pays those takings back to their payer.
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
    if wait(lambda: net.pay_backs(sale), 30):
        raise Bug("a sale of 100, for which the shop had been given an allowance, was paid back too")
    return "what had been credited was not paid back"


run(main)
