"""A batch whose first bill is slow to get its last votes is cancelled whole, so a wallet whose bank is down cannot pay its bills.

    python3 reproductions/money/slow-leader-cancels-batch.py [--no-pause] [--bank-up]

An SDK wallet has 600 and knows its allowance. Its bank is stopped. It is asked for six bills of 100 together, while one validator is
down and another pauses for 3 s. Nobody gives up on a bill. All six should be paid. The options are the controls.
"""

import signal
import sys
import time

from rig.impostors import proxy
from rig.network import Bug, Net, begin, main, together
from rig.people import Operator
from rig.wallets import Sdk


def story() -> str:
    net = Net().start()
    payments, slow = set(), net.validators[4].process

    def pass_on(request) -> None:
        """Changes nothing. It only times the pause, to begin as the second payment goes out."""
        if request.body and request.body not in payments:
            payments.add(request.body)
            if len(payments) == 2 and "--no-pause" not in sys.argv:
                slow.send_signal(signal.SIGSTOP)
                begin(lambda: (time.sleep(3), slow.send_signal(signal.SIGCONT)))
        answer = request.pass_on()
        request.reply(answer.status, answer.read(), answer.getheader("content-type"))

    view = net.view({it.http: proxy(it.http, pass_on) for it in net.gateways})
    payer, payee, operator = Sdk("payer", 0, view), Sdk("payee", 1, view), Operator(net.banks[0])
    operator.order(payer.account)
    operator.order(payer.account, "first", 600)
    if not operator.repeat_all(60) or payer.ask("balance", 30).get("spendable") != 600:
        raise RuntimeError("the payer has no money")
    if "--bank-up" not in sys.argv:
        net.banks[0].stop()
    net.validators[5].stop()
    answers = {}

    def pay(bill: int) -> None:
        answers[bill] = payer.ask("pay", 30, to=payee.account, amount=100, reference=f"bill-{bill}")

    together(pay, range(6))
    together(pay, [bill for bill, it in answers.items() if "error" in it])
    if errors := [it["error"] for it in answers.values() if "error" in it]:
        raise Bug(f"{len(errors)} of 6 bills cannot be paid, though the validators are back and nobody spent their money: {errors[0]}")
    return "all six bills were paid"


main(story)
