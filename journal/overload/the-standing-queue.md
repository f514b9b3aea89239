# The standing queue before slow validators

**Problem.** [At full size](../measurements/where-the-time-goes.md), about 300 ms of a median of 528 was a queue that nothing timed. 64 validators were behind, and stamped 87% of the load.
Together they lacked eight validators' worth, where a quorum can spare thirty. So taking turns should have left almost no queue.

## Finding it

The simulator had never shown it, because its slow validators were short of cores. Their bundles then wait in the validator's fair queue, where a gateway that has sent little is served at once.
With validators whose *lines* were too narrow, it appeared at the first try. Nine of 21 were slow, behind 16 gateways. The median was 121 ms with slow cores, and 261 and still rising with slow lines.

A line, a disk and a witness serve all gateways in one order. A gateway forecast a validator's delay from its own unanswered bundles alone. Having skipped a few, it had few unanswered, forecast no queue,
and sent again, although its last answer had just taken 300 ms. Each gateway so refilled what the others had let drain, mostly with finished bundles that nobody waited for.

**The fix.** A validator that has been behind has room only if its last delay, less the time since, is within the slack too. An empty link always has room, since nothing else would show that it is prompt again.
The window was not changed. With payments that keep coming, a narrower one only moves the queue to the gateway's door.

## Options

Eleven validators and eight gateways, at 120,000 a second for 8 s, from one seed. With no queue a payment takes 105 ms. Cells are p50 and p99 in ms of the last 3 s.
In the first two columns five lines carry 75 to 95% of the load. In the third two carry 80 and 85%, and stutter, and a fast validator freezes at second 5.

| | Steady | Stalls of up to 60 ms | A quorum comes to need them | The single gateway's tests |
|---|---|---|---|---|
| Before | 194, 331 | 244, 366 | 768, 1,565 | Pass |
| A longer path is believed only after 600 ms with few bundles ahead | 194, 331 | 244, 366 | 548, 879 | One fails |
| The last delay counts for room and for choosing the quorum | 153, 220 | 216, 303 | 121, 293 | Three fail |
| Both | 132, 189 | 175, 282 | 114, 275 | Two fail |
| Both, with half the slack, and behind after 100 ms | 131, 196 | 176, 332 | 109, 183 | Five fail |
| Only the part of the last delay that the forecast had missed | 154, 223 | 217, 350 | 162, 356 | Three fail |
| **The last delay counts for room alone** | **127, 162** | **179, 320** | **119, 249** | Pass |

[The patch](the-standing-queue.patch) has all of these behind switches.

- **A wrong guess:** that gateways took the queue for a longer path, and so ratcheted it up. That happens, but the second row shows that it was not the cause.
- For choosing the quorum, the last delay is stale just when a gateway's own queue has drained. Forty slow validators behind one gateway then took 380 to 512 ms, against a limit of 350.
- **What it costs.** Slow validators are no longer kept quite full, so they miss a few more bundles.
- **Not run** at full size, so this shows a cause that is enough, and not that it was the only one. A validator's `validator_queue_seconds` and `validator_answer_seconds`, beside a gateway's `gateway_answers_seconds`, now tell a queue in it from one before it.
