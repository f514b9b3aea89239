"""One account splits more votes than its quota of later votes allows. With nothing down, the rest stay open until a floor passes them.
`tuning.later_votes` is lowered, so that an account has 32 at each archive, and not 65,536.

Breaks E1. With --control each pair has an account of its own, under the same quota."""

from stress_rig import *

PAIRS = 150


def story() -> str:
    net = Net().spread(0.3)
    [it.set(**{"tuning.later_votes": 2048}) for it in net.validators]
    net.start().banks[0].stop()  # It has not opened these accounts.
    payer = Customer(net)
    places = [(Customer(net, payer), 0) if CONTROL else (payer, offset) for offset in range(PAIRS)]
    pairs = [(it.sign(offset, 0), it.sign(offset, 0)) for it, offset in places]
    split(net, pairs)
    state = lambda id: call(f"{net.archives[0].http}/v1/payments/{id}")[1].get("state")
    states = lambda: collections.Counter(state(id) for pair in pairs for id, _ in pair)
    need(until(lambda: None not in states(), 20), "the votes were not split")
    if not until(lambda: set(states()) <= {"confirmed", "dead"}, 45, 1):
        raise Bug(f"45 s after their first votes, the payments are {dict(states())}")
    return f"the payments are {dict(states())}"


main(story)
