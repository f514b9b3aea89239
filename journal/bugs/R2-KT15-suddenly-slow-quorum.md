# A quorum that suddenly took over 700 ms cost payments up to 12 s

Status: fixed, but for the moment before the first late answer under a heavy load.

- **Found by:** the fixer of [Z1](Z1-slow-quorum.md) (a model). The manual had it as a limit.
- **Causes:** the door shut after 450 ms of silence. Any delay over 700 ms passed for a queue, so the window shrank on each round trip until the path was learnt.
  And the first late answer swelled the slow validator's forecast, so that bundles went to a frozen one in its place.
- **Fix:** a light load of new payments, 768 for each gateway, leaves for as long as it could be in time, unless the delay has grown with no silence and at every validator.
  After a silence that ended within the second, new payments have no limit while bundles take no longer than that one did. Under a light load, silent validators rank after those that answer, and if one of them is needed, all get the bundle.
- **Tests:** the five after `a_quorum_that_is_slow_and_not_full…` in `crates/sim/tests/load/overload.rs`, and the third case of `overload/slow-quorum`.
- **Cost:** frozen validators wake to as many as 768 payments from a quiet gateway, where they woke to 450 ms of its traffic.

| A needed validator is 850 ms late | Slowest before, ms | After |
|---|---|---|
| 1,000 a second | 4,621 | 914 |
| The same from lone wallets | 5,141 | 913 |
| 120,000 a second (after: 800 ms late) | 9,815 | 1,387 |

## The trade-off, and what stays open

Until its first answer, a slow quorum cannot be told from a frozen one, and validators serve what they wake to in order. With the door open for a whole second at any load, the last row took 914 ms.
But just after an outage new payments then took 673, 680, 844 and 945 ms in four tests, against 486, 479, 652 and 563, and one of those failed. So a heavy load still waits: `nor_does_it_before_its_first_answer` is expected to fail.
A heavy load is also still parked if the delay passes 700 ms in small steps, and so is a light one if that happens at every validator.

Having both needs a message by which a relay takes back what it has sent, so that validators wake to nothing. That was not built.

**What failed.** With the light load always allowed, a network that carries 3,200 a second kept a queue of a whole second, and `an_overload_that_comes_through_edges…` stayed late. Withholding it for 2.2 s after an overload did not help.
Ranking silent validators last at any load took the p99 of `a_backlog_drains_among_stuttering_validators…` from 1,828 to 3,829 ms. So under a heavy load, one that froze in the last 2 s can still be preferred to the slow one.
