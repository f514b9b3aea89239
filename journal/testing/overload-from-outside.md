# Overload, from outside

Superseded in part by [One design for overload](../overload/overload.md): the scenario stands, but validators no longer shed, and the gateway's settings are gone.

**Problem.** The black-box check reads the whole log in Python, so it can judge some 100,000 payments. Real overload makes that many in a second.
The network needs a small capacity, the same on any machine.

| Tried, with 6 validators | Result |
|---|---|
| A gateway's `max_in_flight` of 2, with a seal every 100 ms | No overload: it carried all of 2,500 a second. |
| Gateways unknown to the validators, and a strangers' quota of 800 a second | 500 to 600 a second while the crowd lasted, then about 60 a second for a minute, with most answers `no_quorum`. |
| The same, with a bundle every 100 ms | About 630 a second, then 450 to 500 until the backlog was gone. Chosen at first. |

The second row was the same with a short memory of votes and a long one, so forgetting was the wrong guess. It was already slow at 100 payments a
second, before the crowd came: the quota seems to charge for each bundle, and retries come in small ones. That is an effect of so small a quota,
but it shows that a relay which is charged by the bundle can stay collapsed after the load has gone. [Rationing](../overload/rationing.md) mended that.

With the third row and 40 s of patience, 4,606 of 32,000 were still waiting when the crowd gave up, so it was given 60 s. Both changes fitted the
test to a fault of the system, and both have been undone: the scenario is the second row, with 40 s. [Rationing](../overload/rationing.md) is the cure.
With that alone, all 32,000 were confirmed, but four payments took up to 1.3 s before the crowd came. With bundles that gather for longer once one is half late,
all 57 checks passed, and the slowest timed payment took 759 ms. Each is one run.

**Limits.** This sheds at validators, each of which drops different bundles, but by quota and not for want of CPU. The machine was heavily shared.
