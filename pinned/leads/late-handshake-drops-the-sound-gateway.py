"""One of two gateways ends its handshake 0.42 s late, takes the payment, gives a sign of life and says no more. The other is sound, and 60 ms away.
A new wallet (it has measured no handshake) has just dialled the sound one. It hangs up on that, starts its clock anew, and wastes its first hedge.

Breaks B6 and D39. With --control the bad gateway shakes hands at once. STALLS lists other delays. The old wallet is only shown."""
from retry_rig import *


def story():
    net = Net("--open").start()
    gateways, bad, bob, alice = entries(net, "gateways"), Bad(net), Wallet(net, "bob", 1), Wallet(net, "alice", 0, 10**6)
    paid(alice, bob, 1, "first")
    lines, bad.mode, bills = {gateways[1][it]: Line(gateways[1][it]) for it in ("address", "http")}, "alive", itertools.count()
    for line in lines.values():
        line.delay = 0.03
    alice.view = view(net, "view", {gateways[0]["address"]: bad.address, gateways[0]["http"]: bad.http} | {old: it.address for old, it in lines.items()})

    def times(program):
        found = []
        while len(found) < 5:
            (alice.dir / "handshake-ms").unlink(missing_ok=True)
            calls, ran = bad.calls, alice.run("pay", "--to", bob.account, "--amount", 1, "--reference", f"bill {next(bills)}", program=[program])
            need(ran.code == 0, ran)
            found += [round(ran.last["elapsed_ms"])] * (bad.calls > calls)
        return sorted(found)

    for bad.stall in [0] if CONTROL else map(float, os.environ.get("STALLS", "0.42").split()):
        print(bad.stall, "ms of payments that began at the bad gateway:", new := times(T), "old wallet:", Path(OLD).exists() and times(OLD))
    if new[2] > 1000:
        raise Bug(f"with one bad gateway and no load, payments took {new} ms")
    return f"payments took {new} ms"


main(story)
