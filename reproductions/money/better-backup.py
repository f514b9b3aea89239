"""B18, D16. A bank has lost both its disks, and is started on empty folders. Then a backup turns up. As documented it has only `mirror` and
the `orders` folder of `data`, and the operator stops the bank, puts those back and starts it. The books of the first attempt have fewer
entries than that journal, so the bank takes them for its own, and replays the rest of the journal over them. It never starts again.
With --control `books` is moved aside too. With --older the first attempt is on an older backup. With --complete that attempt is finished.
With --skip the operator then does what the page says about the words in its log.
"""

import random
import signal
import sys

from rig.network import FOLDER, Bug, Net, Snapshot, call, empty, main, until
from rig.people import Operator, Passer


def need(holds, what: str) -> None:
    if not until(holds, 120):
        raise RuntimeError(what)


def story() -> str:
    net, rng = Net().start(), random.Random(1)
    bank, operator = net.banks[0], Operator(net.banks[0])
    shop, payer = Passer(net, operator), Passer(net, Operator(net.banks[1]))
    account = str(shop.account)

    def back_up() -> Snapshot:
        bank.stop(signal.SIGTERM)
        backup = Snapshot(bank.mirror, bank.data / "orders")
        need(bank.start().is_ready, "the bank does not restart")
        return backup

    def trade() -> None:
        for _ in range(100):
            payer.pay(rng, shop.account)
        operator.order(account, f"wire-{len(operator.orders)}", 500)
        need(lambda: operator.repeat_all(1), "no deposit")
        need(lambda: int(operator.look(account)["received"]) == payer.spent, "no credit")

    older = back_up()
    trade(), trade()
    newer, limit = back_up(), int(operator.look(account)["limit"])

    bank.stop()
    empty(bank.data, bank.mirror)
    if "--older" in sys.argv:
        older.put_back(silently=False)
    bank.start()
    need(lambda: bank.metric("bank_incomplete"), "the first attempt does not wait for its operator")
    if "--complete" in sys.argv:
        need(lambda: operator.restore(10), "the first attempt is not completed")

    bank.stop(signal.SIGTERM)
    newer.put_back(silently=False)
    if "--control" in sys.argv:
        (bank.data / "books").rename(FOLDER / "books-aside")
    bank.start()
    if not until(lambda: bank.is_ready() or bank.has_ended(), 30):
        is_misleading = "a marker has neither a receipt nor a proof of death" in bank.said()
        bank.stop(signal.SIGTERM)
        if not until(bank.start().is_ready, 15):
            why = call("GET", f"{bank.http}/ready")[1].get("detail")
            if "--skip" in sys.argv:
                operator.say("skip")
                why = f"{why}; after `skip` it starts: {until(bank.is_ready, 30)}, is restored: {operator.restore(10)}"
                sale = payer.pay(rng, shop.account)
                until(lambda: operator.look(account)["held"] != "0", 10)
                why += f", and after a sale of {sale.amount} has {operator.look(account)} for a limit of {limit}"
            raise Bug(f"with every node up the bank does not start, twice; it logs the words for lost history: {is_misleading}; /ready says {why}")
    if bank.has_ended():
        if "`books`" not in bank.said():
            raise Bug(f"the bank stops, and says {bank.said()[-300:]}")
        (bank.data / "books").rename(FOLDER / "books-aside")
        need(bank.start().is_ready, "the bank does not start without its books")
    need(lambda: operator.restore(10), "the restore is not completed")
    if not until(lambda: int((operator.look(account) or {"limit": 0})["limit"]) == limit, 30):
        raise Bug(f"the limit was {limit}, and the account is now {operator.look(account)}")
    return "the bank starts on the backup, with the right limit"


main(story)
