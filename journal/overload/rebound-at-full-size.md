# The rebound at full size

**Problem.** With 150 gateways and a wallet for each payment, most new payments took over a second for 9 s after an outage, and 1.5% of all had no receipt
28 s after it ([the sixth question](../measurements/whole-scheme-at-full-size.md#the-sixth-question-written-before-the-run)). The simulator's wallets had recovered at once.

## What that run's own figures say

| Suspect | Found |
|---|---|
| None of ours | **The bundlers' network was full.** Its one thread was 62 to 75% busy at the peak, and 80 to 97% in the rebound, and each bundler's machine dropped 23,000 to 127,000 packets. Twelve bundlers confirmed about 125,000 a second and sixteen 170,000, so each carried 10,500. The rebound was 143% of that capacity. |
| Wallets' pauses leave the tail idle | No. At 40 s one shard held 89,000 of the 122,000 payments still waiting, and it alone never finished. Its machine had lost 45% of its time. |
| Hedges double the load | Hardly. They were 1.6 of 13 million requests. In the simulator the outage itself brings 700,000 refusals a second, which would be most of the 7.8 million. |
| Edges cut tiny bundles | No. They cut 6,786 bundles for 6% of the payments. |
| The window takes its own queue for the path | The run could not show it. The simulator does, once the validators are what is full. |

Payments that passed took 610 ms at the median, and new ones 700 to 1,900. The rest was probably spent waiting for the lab's sockets.

## The simulator

It lacked no cost. But no case had links that fill, or gateways that come back, and its many gateways never had a backlog for long. `wallets-150` and `wallets-150-weak` now do.
Each figure below is one seed, with 6 or 11 validators at 1:8.

### More bundlers

| In the rebound's first three seconds | 16 | **32** |
|---|---|---|
| New payments' median, ms | 633, 689, 685 | 438, 481, 525 |
| Their p99 | 7,805; 9,690; 6,936 | 619, 687, 709 |

That is with nothing else changed. **The price:** among more than 16 gateways a payment waits up to 24 ms for its bundle and not 16, and the peak takes a third more bundles, which delivery nodes check too.
A bundle of 128 payments still waits only 16 ms. Without that, an edge took 404 ms to leave a bundler that was cut off, where its test allows 400.

Not built: 24, of which three quarters carry only 189,000 a second; reserves that bundle only when asked, which is one more rule; and edges that bundle their own excess, which [has lost before](noisy-paths.md#an-overload-through-edges).

A bundler cannot pass on its own wallets' payments, and all of a dead gateway's wallets went to the next in the list. By arithmetic that alone is 9,000 a second in this rebound.
The SDK's and the lab's wallets now go on from a random gateway if their first is out of reach, as a courier's payments already spread. Hedges still keep to the list, since scattered copies each cost a quorum of signatures.

### A deeper cut

Once a second a relay cut its copies to 80% of the path, and took the next bundle's time for the path. But the queue belongs to all 32, so that bundle met most of it. The believed path rose from 200 to 370 ms in six seconds, and hedges began.

| `wallets-150-weak`, from 1 to 11 s after the rebound | New payments' median in each second, ms | Duplicates a second, at most |
|---|---|---|
| Before | 460 to 640 | 66,000 |
| All cut together, by the clock | 473 to 598 | 54,000 |
| Together, to 160 ms | 346 to 470 | 24,000 |
| To 100 ms, together or not | 265 to 409 | 7,000 |
| To 100 ms only if the path seems longer than 200 | 322 to 499 | 40,000 |
| **The same, or if nothing has been prompt for 2 s** | 285 to 421 | 10,000 |

Always cutting to 100 ms made a pause of 2 s cost 2,361 ms, where its test allows 2,300. **Wrong guesses:** that the cuts had to coincide, and that filling small bundles up to 16 payments let the backlog past the window.

### Shares against the longest queue

Edges had evened out the 16 bundlers' loads, and do less of that for 32. A validator measured each gateway's queue against the mean, and gave none less than one share. So the quiet majority saw no queue, and sent backlog while the busy ones' new payments waited.
Now the longest queue gets four shares, and the others theirs in proportion. Through 64 uneven gateways the slowest new payment went from 2,178 ms, with a draft of the cut, to 660.

## Real processes

These ran once each on a busy machine, and **do not confirm the gain.** In `stand-alone-rebound.py`, which has four gateways, the slowest new payment took 701 ms, against 761 before. On starved cores it took 4.1 s.

With 150 gateways, six validators and one shard, new payments kept their second only from 2 to 3 s after the quorum's return, at 3,000 and 6,000 a second. In six runs at 12,000 a second or on busier cores, they stayed late until the load ended.
Gateways' mean answers mostly took 100 to 300 ms, so the wait was before or after them. One cause is that the lab's wallets share threads, which a backlog keeps busy.
Making those look for new payments at every turn took the median from 6.6 s to 1.2 s, in one pair of runs.

## Left

- If 150 gateways are listed and only the 32 uneven bundlers have payers, each cuts as few bundles as a small gateway. New payments then keep their second, but the backlog gets 89% of the spare capacity. With 16 bundlers that test passed.
- `an_overload_that_comes_through_edges…` passes, but failed with five of the drafts above, when new payments were still parked a second after the overload.
- Simulated lone wallets are a courier that compares nothing. They have no sockets to wait for, and their requests take nothing of a gateway's link.
- A gateway that withholds receipts behind a queue has few payers, so it sees little of that queue and serves its neighbour's hedges. In the test that is 8% more work at 96% load, so its payers wait as in any overload.
