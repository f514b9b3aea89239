"""`wallet accept` and `wallet watch` show a payment as received, like any other, though the bank paid it back before the account was opened.

Alice pays an address whose account is not open, and gets her money back. The account is opened, and she hands over her receipt.
`--control` opens the account first.
"""

from rig import *


def story(folder):
    net = Net(folder)
    shop = need(net.cli("shop", "wallet", "create", "--bank", 1).last, "no wallet")["account"]
    open_it = lambda: need(until(lambda: call(f"{net.banks[1]}/v1/accounts/{shop}", None, "PUT", net.token(1), 15)[0] == 200, 60), "no account")
    is_control = "--control" in sys.argv
    if is_control:
        open_it()
    paid = net.pay("alice", shop, 1250, "invoice-1", "--receipt", folder / "receipt")
    need(paid.code == 0, f"the payment failed: {paid}")
    if is_control:
        need(until(lambda: net.limit(shop, 1) == 1250, 60), "no credit")
    else:
        need(until(lambda: net.limit(net.alice, 0) == 1_001_250, 60), "the bank did not pay it back")
        open_it()
    shown = [net.cli("shop", "wallet", *words).last for words in (("accept", folder / "receipt"), ("watch", "--count", 1))]
    need(all(it.get("id") == paid.last["id"] for it in shown), f"the till shows {shown}")
    dispositions = [it["disposition"] for it in shown]
    if net.limit(shop, 1) == 0 and "unrequested" in dispositions:
        raise Bug(f"the shop has nothing, and `accept` and `watch` call the payment {dispositions}")
    return f"the payment is {dispositions}"


main(story)
