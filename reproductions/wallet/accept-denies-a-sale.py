"""`wallet accept` says `"pays_request": false`, "It has not paid that request", of a payment that the till then calls the sale.

The payment is timely, and its receipt is handed over after the expiry, while the shop's bank is being restarted. The till only waits for
its keep, but the command prints every disposition but `paid` as a no. `--control` leaves the bank running.
"""

from rig import *


def story(folder):
    net = Net(folder)
    request = net.request("bob", 1250, "order-1", "--expires-in-s", 3).last
    paid = net.cli("alice", "pay", "--request", request["uri"], "--receipt", folder / "receipt")
    need(paid.code == 0, f"the payment failed: {paid}")
    time.sleep(4)
    if "--control" not in sys.argv:
        net.kill("bank-1")
    accepted = net.cli("bob", "wallet", "accept", folder / "receipt")
    if "--control" not in sys.argv:
        net.start("bank-1")
    outcome = net.request("bob", 1250, "order-1", "--wait").last
    need(outcome["state"] == "paid" and outcome["id"] == paid.last["id"], f"the request is {outcome}")
    if accepted.last.get("pays_request") is False:
        raise Bug(f"`accept` exits with {accepted.code} and says that the payment does not pay the request; the request then ends as paid by it")
    return f"`accept` says {accepted.last.get('pays_request')}"


main(story)
