"""A till with no mirror gives a sale a second answer, after its disk has gone back in time. The money is kept in both cases.

In the first, nobody says that a snapshot was put back, one archive hides the payment, and the other is out of reach. In the second, the
backup is older than the request, so the same label opens a new one.
"""

from rig import *


def story(folder):
    net, seen = Net(folder), []
    sell = lambda label, *more, **options: net.request("bob", 100, label, "--expires-in-s", 5, *more, **options).last

    request = sell("order-1")
    # Links keep the very files that the till wrote, as a snapshot of the disk does.
    till, snapshot = net.wallet("bob") / "till", folder / "snapshot"
    shutil.copytree(till, snapshot, copy_function=os.link)
    need(net.cli("alice", "pay", "--request", request["uri"]).code == 0, "the payment failed")
    need(sell("order-1", "--wait")["state"] == "paid", "the request was not paid")
    time.sleep(5)
    shutil.rmtree(till)
    snapshot.rename(till)
    nothing = {"payments": [], "next": None, "caught_up_to": 2**52, "horizon": None}
    liar = impostor(net.archives[0], lambda path, _: (200, nothing))
    if sell("order-1", network=net.view({net.archives[0]: liar, net.archives[1]: f"http://{NOWHERE}"}))["state"] == "expired":
        seen.append("after a silent snapshot, while the archives hide its payment")

    put_back = net.backup("bob")
    need(net.cli("alice", "pay", "--request", sell("order-2")["uri"]).code == 0, "the payment failed")
    need(sell("order-2", "--wait")["state"] == "paid", "the request was not paid")
    put_back()
    if sell("order-2", "--wait")["state"] == "expired":
        seen.append("when the backup lacks the request")

    if seen:
        raise Bug("paid became expired " + ", and ".join(seen))
    return "no outcome changed"


main(story)
