"""At a suspended bank, one cent from a stranger stops a shop's wallet, though that bank's customers "can still pay each other and be paid".

The till signs the pay-back of a wrong amount to the other bank, which validators refuse. Every later bill and keep waits for its
votes. Cancelling it does not help, since the till signs it again. `--control` leaves out the stranger's cent.
"""

from rig import *


def story(folder):
    net = Net(folder)
    tallyline = lambda *words: need((ran := run([TALLYLINE, *words])).code == 0, f"{words}: {ran}")
    carol = net.cli("carol", "wallet", "create", "--bank", 1).last["account"]
    url = f"{net.banks[1]}/v1/accounts/{carol}"
    need(call(url, None, "PUT", net.token(1), 15)[0] == 200, "no account")
    need(call(f"{url}/deposits/first", {"amount": "5000"}, "PUT", net.token(1), 15)[0] == 200, "no deposit")
    draft = folder / "draft.json"
    tallyline("amendment", "propose", "--network", net.network, "--suspend", 1, "--out", draft)
    for index in range(6):
        tallyline("amendment", "sign", "--config", net.dir / f"config/validator-{index}.toml", draft)
    tallyline("amendment", "publish", "--network", net.network, draft)
    # So the shop knows of the suspension, and itself refuses a bill to another bank.
    tallyline("amendment", "fetch", "--network", net.network)

    till = net.watch("bob")
    net.paid("bob", carol, 100, "wages-0")
    if "--control" not in sys.argv:
        net.paid("alice", net.bob, 1, net.request("bob", 1250, "order-1").last["reference"])
    time.sleep(4)
    first = net.pay("bob", carol, 100, "wages-1", "--timeout-s", 5)
    if first.code == 0:
        return "the shop pays a customer of its own bank"
    pending = [it["id"] for it in net.cli("bob", "wallet", "list").lines if it["state"] == "pending"]
    cancels = [net.cli("bob", "wallet", "cancel", id).code for id in pending]
    time.sleep(4)
    second = net.pay("bob", carol, 100, "wages-1", "--timeout-s", 5)

    # With the till off, a sale needs a keep.
    end(till)
    request = net.request("bob", 200, "order-2", "--expires-in-s", 3).last
    need(net.cli("carol", "pay", "--request", request["uri"]).code == 0, "carol cannot pay")
    time.sleep(4)
    sale = net.request("bob", 200, "order-2", "--wait", limit=20).last.get("state")
    raise Bug(f"the shop's payment within its bank: {first}\nafter cancels that exit with {cancels}: {second}\na request that was paid in time is `{sale}` 20 s later")


main(story)
