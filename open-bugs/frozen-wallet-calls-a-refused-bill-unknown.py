"""Every archive has skipped lost history, and an account is then frozen. Its wallet calls a bill that was never signed `unknown`,
for as long as the freeze lasts. The bank has the totals that would settle it, and shows them only to its operator.

That answer is true, but leaves the payer without a verdict. With --control no history is lost."""

from ops_rig import lose_history, pruning_soon
from till_rig import *


def story() -> str:
    net = pruning_soon(ShopNet()).start()
    owner, payee = Wallet(net, "owner", 0, 1000), Wallet(net, "payee", 1)
    owner.paid(payee, 10, "rent")
    CONTROL or lose_history(net)
    need(until(lambda: owner.order("/frozen")[0] == 200, 30), "no freeze")
    shop, bill = Shop(net, owner.dir).start(), {"to": payee.account, "amount": "5000", "reference": "car"}
    ask = lambda: shop.ask("POST", "/v1/payments", bill)[1]
    until(lambda: ask().get("retry") is False, 20, 1)
    if (answer := ask()).get("code") == "unknown":
        raise Bug(f"a bill that was never signed gets {answer}")
    need(answer.get("retry") is False, answer)
    return f"the bill is refused: {answer}"


main(story)
