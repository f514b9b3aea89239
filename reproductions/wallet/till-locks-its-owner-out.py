"""A till whose work has to wait never closes the wallet, so its owner's commands fail with "in use by another process".

Alice pays twelve requests while the till is off. Then two validators hang, so that no request can end, and the till starts. The shop
asks four times for its list of payments, which needs no network. `--control` lets the validators run.
"""

from rig import *


def story(folder):
    net = Net(folder)
    for number in range(12):
        net.archived(net.paid("alice", net.bob, 5, net.request("bob", 5, f"order-{number}").last["reference"])["id"])
    if "--control" not in sys.argv:
        net.signal(signal.SIGSTOP, "validator-0", "validator-1")
    till, times = net.watch("bob"), []
    for _ in range(4):
        time.sleep(2)
        ran = net.cli("bob", "wallet", "list")
        if "in use by another process" in ran.err + ran.out:
            raise Bug(f"after lists that took {times} s: {ran}")
        need(ran.code == 0, f"the list failed: {ran}")
        times.append(round(ran.seconds, 1))
    net.signal(signal.SIGCONT, "validator-0", "validator-1")
    need(until(lambda: len(till.takings()) == 12, 60), "the till lacks payments")
    for number in range(12):
        need(net.request("bob", 5, f"order-{number}", "--wait").last["state"] == "paid", "a request is not paid")
    return f"the lists took {times} s"


main(story)
