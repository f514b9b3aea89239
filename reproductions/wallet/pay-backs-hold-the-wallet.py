"""A till that owes a pay-back which the shop cannot afford keeps the shop's wallet locked for 3 s in every 4. The shop's own payments wait for it.

Alice pays a request in the wrong amount while the till is off, and the shop pays a supplier with part of that money. No node is ever down.
`--control` has the shop keep enough.
"""

from rig import *


def story(folder):
    net = Net(folder)
    net.paid("alice", net.bob, 12_500, net.request("bob", 1250, "order-1").last["reference"])
    need(until(lambda: net.limit(net.bob, 1) == 1_012_500, 10), "no credit")
    net.paid("bob", net.alice, 900_000 if "--control" in sys.argv else 1_005_000, "supplier")
    net.watch("bob")
    times = []
    for number in range(5):
        time.sleep(1.5)
        ran = net.pay("bob", net.alice, 100, f"bill-{number}")
        need(ran.code == 0, f"a payment failed: {ran}")
        times.append(round(ran.seconds, 1))
    if sorted(times)[2] > 1:
        raise Bug(f"the shop's payments took {times} s")
    return f"the shop's payments took {times} s"


main(story)
