"""A request whose keep was signed while the shop's clock was a day fast stays open after the clock is put right.

The wallet waits for that keep, which validators refuse until tomorrow, and does not sweep it as it would before a bill. `--control` has a right clock.
"""

from rig import *


def story(folder):
    net = Net(folder)
    request = net.request("bob", 1250, "order-1").last
    paid = net.cli("alice", "pay", "--request", request["uri"])
    need(paid.code == 0, f"the payment failed: {paid}")
    net.archived(paid.last["id"])
    net.request("bob", 1250, "order-1", env=wrong_clock(folder, 0 if "--control" in sys.argv else 86_400))
    outcome = net.request("bob", 1250, "order-1", "--wait", limit=40)
    if outcome.last["state"] != "paid":
        net.cli("bob", "wallet", "balance")
        after = net.request("bob", 1250, "order-1", "--wait", limit=20).last["state"]
        raise Bug(f"40 s after the clock was put right the request is `{outcome.last['state']}`; after `wallet balance` it is `{after}`")
    return "the request is paid"


main(story)
