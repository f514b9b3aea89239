"""B19, D20, D27, D29. Validator 5 is out, and then both archives and both banks start again, one archive on an empty folder.
Archives must turn ready, and payments, credits, a till, its pay-backs, a restored wallet, a restored bank and settlement must go on.

The validator is killed for good. With `--frozen` it is stopped by a signal. With `--cut` it serves everyone but archive 0,
and with `--cut-both` everyone but the archives.
"""

from rig import *


def story(folder):
    net, began = Net(folder), time.monotonic()

    def holds(what, test, seconds=20):
        if not (answer := until(test, seconds)):
            raise Bug(f"not so after {seconds} s: {what}")
        print(f"{time.monotonic() - began:5.1f} s: {what}", flush=True)
        return answer

    def works(what, ran):
        holds(f"{what} ({str(ran)[:20] if ran.code == 0 else ran})", lambda: ran.code == 0, 0)
        return ran.last

    is_ready = lambda name: call(net.nodes[name]["http"] + "/ready")[0] == 200
    settle = lambda *more: run([TALLYLINE, "settle", "--network", net.network, "--statements", folder / "books", "--json", *more], 30)
    first = net.paid("alice", net.bob, 100, "first")["id"]
    net.archived(first)
    cut = ["archive-0", "archive-1"] if "--cut-both" in sys.argv else ["archive-0"] if "--cut" in sys.argv else []
    if not cut:
        net.signal(signal.SIGSTOP, "validator-5") if "--frozen" in sys.argv else net.kill("validator-5")
    view, names = net.view({net.file["validators"][5]["address"]: NOWHERE}), ["archive-0", "archive-1", "bank-0", "bank-1"]
    net.kill(*names)
    config = lambda name: tomllib.loads((net.dir / "config" / f"{name}.toml").read_text())
    shutil.rmtree(net.dir / "config" / config("archive-0")["data"])
    for name in names:
        net.start(name, view if name in cut else None, ready=False)
    holds("archives and banks are ready", lambda: all(map(is_ready, names)), 40)
    holds("the old payment is confirmed", lambda: [it["id"] for it in net.confirmed(net.alice)] == [first])
    works("a payment", net.pay("alice", net.bob, 10, "second"))
    holds("it is credited", lambda: net.limit(net.bob, 1) == 1_000_110, 3)

    uri = works("a request", net.request("bob", 50, "sale"))["uri"]
    works("its payment", net.cli("alice", "pay", "--request", uri))
    works("the sale", net.request("bob", 50, "sale", "--wait", limit=20))
    late = works("a short request", net.request("bob", 60, "late", "--expires-in-s", 2))
    ended = net.request("bob", 60, "late", "--expires-in-s", 2, "--wait", limit=20)
    holds(f"it expires ({ended.last.get('state')}, {ended.last.get('holdup')})", lambda: ended.last.get("state") == "expired", 0)
    before, till = net.limit(net.alice, 0), net.watch("bob")
    works("a late payment", net.pay("alice", net.bob, 60, late["reference"]))
    holds("the till pays it back", lambda: net.limit(net.alice, 0) == before + 60)
    end(till)

    net.lose_all_but_the_key("alice")
    works("a restore", net.cli("alice", "wallet", "restore", limit=30))
    holds("the bill is not paid again", lambda: net.pay("alice", net.bob, 100, "first").last.get("id") == first, 0)
    print(balance := works("a balance", net.cli("alice", "wallet", "balance")))
    holds("it is right", lambda: int(balance["spendable"]) == 1_000_000 - 160, 0)

    stranger = works("a new wallet", net.cli("carol", "wallet", "create", "--bank", 1))["account"]
    before = net.limit(net.alice, 0)
    works("a payment to an account that is not open", net.pay("alice", stranger, 7, "astray"))
    holds("the bank pays it back", lambda: net.limit(net.alice, 0) == before + 7, 45)
    works("a statement", settle())
    works("its check", settle("--check"))

    limit, token = net.limit(net.bob, 1), net.token(1)
    net.kill("bank-1")
    shutil.rmtree(net.dir / "config" / config("bank-1")["data"])
    net.start("bank-1", ready=False)
    holds("a bank comes back from its mirror", lambda: is_ready("bank-1") and net.limit(net.bob, 1) == limit, 30)
    print(call(f"{net.banks[1]}/v1/accounts/{net.bob}")[1].get("horizon"), call(f"{net.banks[1]}/v1/recovery", token=token))
    return "everything goes on"


main(story)
