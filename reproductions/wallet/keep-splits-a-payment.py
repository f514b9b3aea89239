"""A shop has its key on two devices. One runs the till, and the other pays a supplier just as a sale ends. The till's keep splits the vote
on that payment, whose whole amount is then stuck, as in `split-vote`. No node fails, but each device's gateway is 30 ms further from some
validators than the other's is.

With `--sells` both devices run tills and neither pays. Their keeps are rivals, and strand nothing.
"""

from concurrent.futures import ThreadPoolExecutor
from types import SimpleNamespace

from rig import *

ROUNDS, PRICE, BILL = 12, 1250, 10_000


def story(folder):
    net, pays = Net(folder), "--sells" not in sys.argv
    need(net.cli("tablet", "wallet", "create", "--bank", 1).code == 0, "there is no second device")
    shutil.copy(net.wallet("bob") / "key.toml", net.wallet("tablet"))
    need(net.cli("tablet", "wallet", "balance").code == 0, "the second device has no allowance")
    far, views = SimpleNamespace(wait=lambda: time.sleep(0.03)), {}
    for index, (name, validators) in enumerate({"bob": net.file["validators"][:4], "tablet": net.file["validators"][4:]}.items()):
        net.kill(f"gateway-{index}")
        net.start(f"gateway-{index}", net.view({it["address"]: relay(it["address"], far) for it in validators}))
        other = net.file["gateways"][1 - index]
        views[name] = net.view({other["address"]: NOWHERE, other["http"]: f"http://{NOWHERE}"})
    tills, states = ["bob"] if pays else ["bob", "tablet"], []
    outgoing = lambda: call(f"{net.archives[0]}/v1/accounts/{net.bob}/payments?direction=outgoing&limit=500")[1]["payments"]
    for round in range(ROUNDS):
        for name in tills:
            request = net.request(name, PRICE, f"{name}-{round}").last
            net.archived(need(net.cli("alice", "pay", "--request", request["uri"]).last.get("id"), "a payment failed"))
        with ThreadPoolExecutor() as pool:
            # A device that is behind would only sign something dead.
            for name in views:
                net.cli(name, "wallet", "balance")
            if pays:
                pool.submit(net.pay, "tablet", net.alice, BILL, f"bill-{round}", "--timeout-s", 5, network=views["tablet"])
            ends = pool.map(lambda name: net.request(name, PRICE, f"{name}-{round}", "--wait", limit=40, network=views[name]), tills)
            states += [it.last.get("state") for it in ends]
        if any(it["state"] == "contested" and it["payee"] != net.bob for it in outgoing()):
            break

    for name in ("tablet", "bob"):
        net.cli(name, "wallet", "restore", "--timeout-s", 10)
    listed = outgoing()
    spent = sum(int(it["amount"]) for it in listed if it["state"] == "confirmed" and it["payee"] != net.bob)
    lost = lambda: 1_000_000 + PRICE * len(states) - spent - net.cli("bob", "wallet", "balance").last.get("spendable", 0)
    until(lambda: lost() == 0, 5)
    losers = sorted(it["votes"] for it in listed if it["state"] != "confirmed")
    summary = f"{states.count('paid')} of {len(states)} requests are paid, and {lost()} is stranded; votes of what is not confirmed: {losers}"
    if lost() or set(states) != {"paid"}:
        raise Bug(summary)
    return summary


main(story)
