"""A wallet that is put back from a backup refuses a refund for lack of money that it has, where a bill waits for that money.

`--control` leaves the wallet as it is. `--bill` pays a bill of the same amount instead. `--key` keeps only the key.
"""

from rig import *


def story(folder):
    net = Net(folder)
    shop = net.cli("shop", "wallet", "create", "--bank", 1).last["account"]
    need(call(f"{net.banks[1]}/v1/accounts/{shop}", None, "PUT", net.token(1), 15)[0] == 200, "no account")
    request = net.request("shop", 1250, "order-1").last
    sale = net.cli("alice", "pay", "--request", request["uri"]).last["id"]
    need(net.request("shop", 1250, "order-1", "--wait").last["state"] == "paid", "no sale")
    need(until(lambda: net.cli("shop", "wallet", "balance").last["spendable"] == 1250, 10), "no credit")
    put_back = net.backup("shop")
    if "--key" in sys.argv:
        net.lose_all_but_the_key("shop")
    elif "--control" not in sys.argv:
        put_back()
    ask = lambda: net.pay("shop", net.alice, 1250, "bill") if "--bill" in sys.argv else net.cli("shop", "refund", "--payment", sale, "--number", 1)
    if (first := ask()).code != 0:
        time.sleep(2)
        raise Bug(f"the shop owns 1250, and gets {first}\n2 s later: {ask()}")
    return f"it is paid after {first.seconds:.1f} s"


main(story)
