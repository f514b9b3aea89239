# A new till catches up

## The problem

The busiest merchant sells 7,200 a second, and a new till of its account was slower than that. The SDK's till took 21 s for 320 payments.

The older benchmark had plain bills in large bundles, which a Rust till read at 40,000 a second. So we made a history as a shop has one: 4,500 sales by the lab's real clients at one till, most of them alone in their bundles,
and nine in ten for a request that could have been given up. A new terminal then read them all from a closed network of six validators.

## What was slow

| Where | Cause | Change |
|---|---|---|
| Rust | One list of the shop's own payments showed that nothing had been paid back. But a sale that another till had opened might have been given up, and that took five searches of each archive. | A notice and a decision are the shop's own payments too, so the same list now rules them out. The queue of pay-backs uses it as well, so a second till with the key asks once a second, and not for each of the first till's sales. |
| SDK | It had no such list, and asked two rounds of questions for each taking, one taking after another. | It has the list, and uses it while more than eight takings wait. |
| SDK | Each line of the journal was a write of its own, with two syncs and ten other calls. | The lines that come during one write share the next. |
| SDK | `next` waited until the note that a request was not given up was durable, behind a page of receipts. | With a backlog it does not wait. The archives can show that again. |

We had expected the list alone to mend the SDK. It took the first 320 only from 42 s to 20, and sharing writes only to 13. The last change gave the rest.

## Numbers

All ran on three cores of a machine with a load of 90 to 175, so the CPU is a better guide than the time. Each includes the start of the program.

| | Before | After |
|---|---|---|
| Rust, 4,500 sales: seconds, in three pairs of runs | 8.0, 7.6, 7.9 | 0.76, 0.67, 0.82, and 0.52 earlier |
| The till's CPU for each, in µs | 1,040 to 1,070 | 146 to 166 |
| Each archive's CPU for each, in µs | 680 to 740 | 9 to 16, in the earlier run |
| SDK, the first 320 of those: seconds, one run | 41.6 | 2.3 |
| SDK, all 4,500 | Not run | 17.9 |

## What is left

- The SDK reads about 250 a second, at 4 ms of CPU each. A third of that is the platform's cost of starting a check of a signature. It cannot serve the busiest merchant, and the Rust till must.
- The list has at most 4,000 payments. A shop that has signed more since an hour before a taking is asked about each taking, as before. Reading only the list's new end would mend that, but a payment can appear below the end for as long as its deadline lasts.
- With 150 validators, only `speed shop` was run, once for each size, with its scripted validators in the same process. It took 10,650 sales a second in bundles of 30, and 1,940 in bundles of 2. Its bundles share no seals, so each costs 120 checks, where real ones share most.
  So it is not shown that a till keeps up with the busiest merchant at full size, whose bundles hold one or two of its sales.
