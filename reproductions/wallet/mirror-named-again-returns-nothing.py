"""D33. A till that is running when its mirror is named again does not pay back what came for the mirror's requests.

A shop with a mirror loses its own disk, and starts `wallet watch` from its key. `watch` takes no `--mirror`, so the next `request` names it
again, as the documents ask. `--control` has that `request` come before `watch` starts.
"""

from rig import *


def story(folder):
    net = Net(folder)
    (mirror := folder / "mirror").mkdir()
    order = lambda label, *more: net.request("bob", 1250, label, "--mirror", mirror, *more).last
    request = order("order-1", "--expires-in-s", 0, "--wait")
    need(request.get("state") == "expired", "the request has not expired")
    late = net.paid("alice", net.bob, 1250, request["reference"])["id"]
    net.archived(late)
    net.lose_all_but_the_key("bob")
    need(net.cli("bob", "wallet", "restore").code == 0, "no restore")
    if "--control" in sys.argv:
        need(order("order-2"), "no request")
    till = net.watch("bob")
    need(until(till.takings, 15), "the till shows nothing")
    time.sleep(3)
    need(order("order-2"), "no request")
    need(order("order-1").get("state") == "expired", "the mirror lacks the request")
    is_back = lambda: [it for it in net.confirmed(net.bob) if it["payee"] == net.alice]
    if until(is_back, 30):
        return "it is paid back"
    need(till.poll() is None, "the till has stopped")
    end(till)
    again = net.watch("bob")
    then = "it goes back once the till is restarted" if until(is_back, 25) else "nor does it go back after a restart"
    shown = [it["disposition"] for it in till.takings() + again.takings()]
    raise Bug(f"a late payment is not back 30 s after the till had its request again, and {then}; shown as {shown}")


main(story)
