"""While its bank is down, a shop that had paid out its balance ends one request, and no more, however much it is paid.

Only the first point above the limit is free for a keep. `--control` leaves the shop some money.
"""

from rig import *


def story(folder):
    net = Net(folder)
    net.paid("bob", net.alice, 999_000 if "--control" in sys.argv else 1_000_000, "takings")
    requests = [net.request("bob", 1250, f"order-{n}").last for n in range(2)]
    net.kill("bank-1")
    states = []
    for request in requests:
        need(net.cli("alice", "pay", "--request", request["uri"]).code == 0, "a payment failed")
        states.append(net.request("bob", 1250, request["label"], "--wait", limit=25).last.get("state"))
    holdup = net.request("bob", 1250, "order-1").last.get("holdup")
    need(states[1] == "paid" or "needs its bank" in (holdup or ""), f"the till does not say what it waits for: {holdup}")
    net.start("bank-1")
    need(net.request("bob", 1250, "order-1", "--wait").last["state"] == "paid", "it is not paid when the bank is back")
    if states != ["paid", "paid"]:
        raise Bug(f"with its bank down, the till says {states} of two sales, since {holdup}")
    return "both are paid"


main(story)
