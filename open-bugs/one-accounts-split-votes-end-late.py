"""Thousands of split votes of one account take tens of seconds to end, while the archives' reviewing threads are idle.

Two devices of one payer, in two towns, each send 2,000 payments a second for 10 s on the same offsets. Every vote goes four to two. Nothing
is down. The search for one payment's rivals reads every row of its payer above `known`, so the work is quadratic, and it is done anew
for each round, by each archive, on one thread of low priority.

Breaks E1 (an ending takes at most 5 s from a rival's first vote). With --control each pair has an account of its own."""

from stress_rig import *

os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:2])  # On 32 cores the bug does not show.

PAIRS, AT_ONCE = 20000, 200


def story():
    net, took, watchers = Net().spread(0.1).start(), [], []
    net.banks[0].stop()  # It has not opened these accounts.
    payer = Customer(net)
    places = [(Customer(net, payer), 0) if CONTROL else (payer, offset) for offset in range(PAIRS)]
    pairs = [(it.sign(offset, 0), it.sign(offset, 0)) for it, offset in places]
    for at in range(0, PAIRS, AT_ONCE):
        split(net, pairs[at : at + AT_ONCE]), time.sleep(0.1)
        at % (PAIRS // 10) or watchers.append(
            beside(lambda id: took.append(ending(net.archives[0], id, 60)), pairs[at][1][0])
        )
    [it.join() for it in watchers]
    need(len(took := [round(it, 1) for it in took if it]) >= 8, "the gateways shed the payments")
    if max(took) > 5:
        raise Bug(f"seconds from the first vote to the ending, for a sample: {took}")
    return took


main(story)
