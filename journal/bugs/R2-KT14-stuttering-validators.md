# Among stuttering validators p99 is 355 ms

Status: open. `stuttering_machines_keep_the_usual_delay_with_other_luck_too` is expected to fail. No payment misses its second: the slowest takes 415 ms.

- **Found by:** the simulator's load tests, with another seed.
- **Cause:** four validators on two machines lose a quarter of their time, which leaves each 90% of the load, and three of them are needed. So either machine's stall is the quorum's, and is made up with a sixth of their capacity. No second copy is sent.
- **Tried:** [three changes to sparing](../overload/noisy-paths.md#still-marginal) gave 342 to 354 ms. Sparing every validator as soon as it queues for 50 ms, behind or not, gave 327, which still misses 300. It was not kept, since readers would get fewer votes in time.
- **Tried since,** while looking for [the standing queue](../overload/the-standing-queue.md): counting the last delay in the forecast gave 383, and 338 if a validator is behind after 100 ms. Calling on the spared later gave 336.
  Halving the slack as well gave 301, and failed eight other tests, among them the one in which validators with slow disks get every bundle in time for readers.
