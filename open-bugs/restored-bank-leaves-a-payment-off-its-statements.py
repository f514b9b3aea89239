"""Three validators' clocks are 2 s slow. A deposit is made just after a period's end, so that period's statement lacks it. The bank then
loses both disks, and is restored from the archives. It dates the deposit anew, by another quorum of its votes, and has forgotten which
periods it has given. So the first statement changes, the next does not open where that closed, and the customer gets no statement with the
deposit on it. The bank answers 200 throughout.

That breaks D52 (a statement never changes, and opens where the last closed), though docs/bank.md excepts the loss of both disks.
It needs libfaketime. `--control` loses only one disk."""

from bank_rig import *


def story():
    library, net = need(next(Path("/usr/lib").glob("**/faketime/libfaketimeMT.so.1"), None), "no libfaketime"), Net()
    for node in net.validators[:3]:
        node.start = lambda node=node: Node.start(
            node, ["env", f"LD_PRELOAD={library}", "FAKETIME=-2", "FAKETIME_DONT_FAKE_MONOTONIC=1"]
        )
    net.start()
    bank, alice = net.banks[0], Wallet(net, "alice", 0, 1000)
    statement = lambda query: need(
        until(lambda: (it := order(alice, f"/statement?{query}", method="GET"))[0] == 200 and it[1], 40), "no statement"
    )
    time.sleep(3)
    net.validators[0].kid.send_signal(signal.SIGSTOP)
    end = int(time.time() * 1e6)
    need(insist(alice, "/deposits/wages", {"amount": "5000"})[0] == 200, "no deposit")
    net.validators[0].kid.send_signal(signal.SIGCONT)
    first = statement(f"to={end}")
    bank.stop(), empty(bank.data), CONTROL or empty(bank.mirror), bank.start()
    second, again = statement(f"from={end}"), statement(f"to={end}")
    names = [line["reference"] for line in first["lines"] + second["lines"]]
    if first["closing_balance"] != second["opening_balance"] or names.count("wages") != 1:
        raise Bug(
            f"one statement closed at {first['closing_balance']}, and the next opens at {second['opening_balance']}. Together they list {names}. "
            f"Asked for again, the first closes at {again['closing_balance']}"
        )
    return "the statements join"


main(story)
