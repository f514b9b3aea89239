"""D27, B20. An account is given the largest deposit that a bank takes, 2^63 - 1, and is then paid a little. The bank loses both disks,
and its operator follows "Restoring a bank". The bank credits the payment as soon as the account is open, and then refuses the repeated
deposit for good, since the limit would reach 2^63. With --control the deposit is smaller by 100, which leaves room for the payment.
"""

import random
import sys

from rig.network import Bug, Net, call, empty, main, until
from rig.people import Operator, Passer

from blackbox.protocol.account import Account
from blackbox.protocol.signatures import SecretKey


def story() -> str:
    net = Net().start()
    operator, other = (Operator(bank) for bank in net.banks)
    bank, payer, treasury = operator.bank, Passer(net, other), Account(operator.bank.index, SecretKey().public)
    account, amount = str(treasury), 2**63 - 1 - 100 * ("--control" in sys.argv)
    operator.order(account)
    operator.order(account, "float", amount)
    if not operator.repeat_all(60):
        raise RuntimeError("the deposit was not taken")
    payer.pay(random.Random(0), treasury)
    limit = lambda: int((operator.look(account) or {"limit": 0})["limit"])
    if not until(lambda: limit() == amount + payer.spent, 30):
        raise RuntimeError("the payment was not credited")

    bank.stop()
    empty(bank.data, bank.mirror)
    bank.start()
    if not until(lambda: bank.metric("bank_incomplete"), 60) or not until(lambda: operator.send(account, None, 0), 30):
        raise RuntimeError("the restore did not begin as documented")
    url = f"{bank.http}/v1/accounts/{account}/deposits/float"
    answer = until(lambda: (it := call("PUT", url, {"amount": str(amount)}, operator.token))[0] in (200, 409) and it, 30)
    if not answer:
        raise RuntimeError("the deposit got no answer")
    if answer[0] == 409:
        raise Bug(f"the limit was {amount + payer.spent} and is now {limit()}, since the repeated deposit is refused: {answer[1]}")
    if not operator.restore(30) or not until(lambda: limit() == amount + payer.spent, 20):
        raise Bug(f"the limit was {amount + payer.spent} and is now {limit()}")
    return f"the limit is {limit()} again"


main(story)
