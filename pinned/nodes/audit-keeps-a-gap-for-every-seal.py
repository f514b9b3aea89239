"""One witness's clock is 10 s wrong, so its validator declares a gap in every seal, as recovery.md says. `follow` joins those into one gap for every ten
seconds. An audit keeps each in memory and prints each, so one such spell makes its memory and its report grow with the log, in every later whole audit too.

Breaks D48, and auditing.md's "memory hardly grows with it". With --control no clock is wrong."""
from kit import *


def story():
    net = Core()
    net.witnesses[5].start = lambda: Node.start(net.witnesses[5], () if CONTROL else wrong_clock("+10s"))
    net.all.remove(net.validators[5])
    must("validator", "--config", net.validators[5].config, "--create-log"), net.validators.pop().start(), net.start()
    ann, bob, end = Payer(net, 0), Payer(net, 1), time.time() + 15
    while time.time() < end:
        ann.pay(bob)
    ran = net.audit()[0]
    need(ran.code == 0 and ran.last["confirmed"] > 100, ran)
    gaps = [it for it in ran.last["gaps"] if it["validator"] == 5]
    spells = 1 + sum(one["to"] != other["from"] for one, other in zip(gaps, gaps[1:]))
    if len(gaps) > 20 * spells:
        raise Bug(f"the audit holds {len(gaps)} gaps for {spells} unbroken spell of {(gaps[-1]['to'] - gaps[1]['from']) / 1e6:.0f} s, and its report has {len(ran.out)} bytes")
    return f"{len(gaps)} gaps for {spells} spells"


main(story)
