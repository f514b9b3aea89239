# A load generator that cannot flatter

**Problem.** The figure that matters is a p99 at 120,000 payments a second. A generator that waits for answers, or that
starts its stopwatch when it gets round to sending, hides exactly the payments that the figure is about. And making a
payment from a new wallet (key, allowance, signature) measured 35 µs, or four cores at that rate.

**Timing.** Latency runs from the due time, and a payment with no receipt is infinite. How late the generator itself was
is reported beside it. The payee's latency needs no channel to the fleet: a payment's `issued_at` is its due time. That
fixes the start before signing begins, so the signers are first timed on the machine as it is, and the start is put twice
as far ahead as they need. Signing everything first would take 29 GB for a 72-million-payment run (computed, not tried), so
they stay at most four million ahead and carry on during a long run.

**Shards** split by payer, not by row. Each generates all rows from the seed and keeps its own payers'. Splitting by row
would spread a hot payer evenly, but a shard that died would leave holes in every account of the others. Not measured.

**Cost.** One validator, two gateways and two readers, 720,000 payments at 120,000 a second, one run, on a 32-core machine
with a load average of 60 to 75:

| | CPU, µs a payment |
|---|---|
| Signing, beforehand | 35 |
| The pacing thread, with its book-keeping | 3.3 |
| The courier's tasks | 7.1 |
| Stand-alone wallets, 1% | 3.3 |
| Writing the fleet's history | 0.4 with hand-written JSON; 1.1 in a later run with serde, which was kept |
| Checking three observers' histories, afterwards | 8.5 |

Payments left 0.2 ms late at the median, 16 ms at p99 and 48 ms at worst. With 150 validators receipts cost more to check.

**What failed.** The first run with six validators at that rate was 19 s late, on a machine at a load average of 110. The
guess was that the signers, which ran at a low priority, had starved. With normal priority it was still 6.6 s late. The
pacer took one chunk of 1,024 payments a turn and then slept, and on a busy machine each sleep lasts many times what was
asked. It now takes up to 16,384 and does not sleep when behind. That made the run on the same starved machine worse: it
ended with 42% of its receipts, while readers had 82% of the payments. A long submission holds the courier's lock, which
receipts also need, so backlogs now go in slices of 256. The next run confirmed everything, though 5.7 s late: it was given about
ten cores of the twenty or so that it needs. That is one run, on a less busy machine, so the cause is likely and not
proved. In every case the report said that the generator was late, and by how much.
