"""D33, D44. A till takes an archive's `catching_up` for "not suspended", signs a pay-back that validators refuse, and signs it again after each cancel.

The archives are down in turn, and the one that is up has missed the suspension of the shop's bank, which it says that it may have.
Meanwhile the shop can pay nobody, and no request ends. `--control` keeps the other archive up.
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
    net.kill("archive-0")
    tallyline("amendment", "publish", "--network", net.network, draft)
    if "--control" not in sys.argv:
        net.kill("archive-1")
    net.start("archive-0")

    net.watch("bob")
    net.paid("bob", carol, 100, "wages-0")
    net.paid("alice", net.bob, 1, net.request("bob", 1250, "order-1").last["reference"])
    time.sleep(5)
    wages = lambda: net.pay("bob", carol, 100, "wages-1", "--timeout-s", 5)
    if (first := wages()).code == 0:
        return "the shop pays a customer of its own bank"
    pending = [it["id"] for it in net.cli("bob", "wallet", "list").lines if it["state"] == "pending"]
    cancels = [net.cli("bob", "wallet", "cancel", id).code for id in pending]
    time.sleep(5)
    if wages().code == 0:
        return "the shop pays once it has cancelled the pay-back"
    uri = net.request("bob", 200, "order-2").last["uri"]
    need(net.cli("carol", "pay", "--request", uri).code == 0, "carol cannot pay")
    sale = net.request("bob", 200, "order-2", "--wait", limit=20).last.get("state")
    said = call(f"{net.archives[0]}/v1/amendments")[1]["code"]
    raise Bug(f"the shop cannot pay within its bank ({first.last}), nor after cancels that exit with {cancels}; a paid request is `{sale}` after 20 s; the archive says `{said}`")


main(story)
