#!/usr/bin/env python3
"""Two pain.001 files have different bills under one EndToEndId and amount. The second is tried in an outage, and its payment dies.
After the outage both are run, in order. The first pays. The second pays nobody, and reports ACSC with exit 0.
The control does not try the second file in the outage."""

from rig import *


def story():
    net = Net().start()
    firm, bob = Wallet(net, "firm", 0, 10**6), Wallet(net, "bob", 1)
    files = {}
    for name, age in (("first", -120), ("second", -60)):
        files[name] = pain(DIR / f"{name}.xml", name, stamp(age), [("1", bob.account, 50000)])
    run = lambda name, *more: firm.run("pay", "--report", DIR / "paid.xml", "--batch", files[name], *more)
    firm.must("wallet", "balance")
    if not CONTROL:
        [it.stop() for it in net.validators[:2]]
        tried = run("second", "--within-s", "5", "--timeout-s", "3")
        print("in the outage:", tried)
        need(tried.code == 1, tried)
        [it.start() for it in net.validators[:2]]
        need(until(lambda: all(it.ready() for it in net.validators), 40), "the validators are not back")
        time.sleep(5), print("resume:", firm.run("wallet", "resume"))
    need(bob.balance() == 0, "the payment of the outage went through")
    first = run("first")
    need(first.code == 0 and until(lambda: bob.balance() == 50000, 10), first)
    second = run("second")
    print("the second file:", second), time.sleep(2)
    if second.code == 0 and "<GrpSts>ACSC" in (DIR / "paid.xml").read_text() and bob.balance() == 50000:
        raise Bug("two files of 50000 each both exit 0 and report ACSC, and Bob has 50000: the second took the first's payment for its own")
    return f"exit {second.code}, and Bob has {bob.balance()}"


main(story)
