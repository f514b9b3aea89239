"""A validator under load is cut off from everything at once, its witness included, for 4 s. Nothing is killed. It goes on making heartbeats
until it has as many unsigned entries as it may, which is just before the silence would count as one. If a client is heard before the witness when the
lines are back, it signs them, and its gap begins at the last of them. So its log claims for ever that it was receiving during the first second or more of the cut, in which
payments were confirmed without it.

Breaks B10 and P6 (a validator never claims completeness for a period it did not see) and F58 (it "declares all of the silence a gap").
With --control the line to its witness stays up, and the same time is in a gap."""

from record_rig import *


def story():
    net = Scheme(banks=1, clients=0, relayed=["gateway", "archive", "bank", "validator"], lean=True)
    net.lines(add=[[v.name, w.name, "delay", 20] for v, w in zip(net.validators, net.witnesses)])
    shop, cuts = Account(net.start(), "shop", 0).open(), []

    def pay(device):
        for n in itertools.count():
            (
                device.ask("/v1/payments", "POST", {"to": shop.account, "amount": "1", "reference": f"bill {n}z"}),
                time.sleep(random.random() * 0.03),
            )

    for index in range(8):
        device = Device(Account(net, "payer", 0).open(10**6), f"payer-{index}", "serve", net.file).start()
        threading.Thread(target=pay, args=[device], daemon=True).start()
    for it in net.validators[:4]:
        time.sleep(2)
        net.lines(add=(rules := [["*", it.name, "cut"]] + [[it.name, "*", "cut"]] * (not CONTROL)))
        (
            cuts.append((it.index, time.time())),
            time.sleep(4),
            net.lines(remove=rules[:1]),
            time.sleep(0.1),
            net.lines(remove=rules[1:]),
        )
        need(until(it.ready, 30), it.why())
    time.sleep(2)
    gaps = must("audit", "--network", net.file, "--keys", net.auditor, "--json", "--jsonl", DIR / "log").last["gaps"]
    dates, bare = (
        [it["timestamp"] / 1e6 for it in map(json.loads, (DIR / "log").open()) if it["state"] == "confirmed"],
        [],
    )
    for index, since in cuts:
        covers = lambda at: any(it["validator"] == index and it["from"] <= at * 1e6 <= it["to"] for it in gaps)
        need(
            missed := [it for it in dates if since + 0.4 < it < since + 3.6], "no payment was confirmed during the cut"
        )
        if claimed := [it for it in missed if not covers(it)]:
            bare.append(f"validator {index} declares no gap until {max(claimed) - since:.1f} s into its cut")
    if bare:
        raise Bug(f"in {len(bare)} of {len(cuts)} cuts: {'; '.join(bare)}")
    return f"each of {len(cuts)} cuts is a gap from its start"


main(story)
