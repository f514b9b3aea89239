# A cut-off goes by the logs alone, and its hash by the figures

**The problem.** Banks agree on a settlement by comparing one hash. Testers (models) found three ways in which two honest banks both exit with 0 and differ for good, and a fourth was known:

| | Cause |
|---|---|
| [A repeated `--until` or `--cut`](../bugs/R3-repeated-settle.md) adds an empty statement | Nothing recorded what the last statement had been asked for. |
| [A cut-off validator](../bugs/R3-cut-off-validator-changes-a-hash.md) | The hash covered each log's last heartbeat, on which the banks had never agreed. |
| [A liar's hidden, backdated vote](../bugs/R3-hidden-vote-changes-a-cut-off.md) | An archive's receipt counted if its dates were early enough, and a liar can sign such a date at any time. |

They have one cause. The banks agree on a time, and the statement depended on more than that time and the logs.

## What the hash covers

| Option | Verdict |
|---|---|
| Refuse until every log has passed the cut-off | One dead validator stops every settlement. |
| End each log at its last stamp before the cut-off | It removes the heartbeats. But a validator that gateways reach and the bank does not has stamps too, which change no payment. |
| Hash only the figures, in every statement | My first choice. But the upgrade from format 1 relies on the last statement's hash to fix its cut, and `--cut` would have changed for no gain. |
| **Hash what was agreed, and the figures** | Chosen. That is the cut for `--cut` and a plain run, as before, and the time for `--until`. |

The cut and the receipts of such a statement are now evidence, which two banks may have differently. An edit to them is found by `--check` if it changes a figure, and is otherwise another true statement.
The index used to recognise its statement by the hash, and now compares the heads too.

## Which votes count

[The last attempt](false-dates-and-cut-offs.md#a-trial-of-counting-only-the-logs) showed that no code can both settle a timely receipt and be stable. It kept the receipt. The brief promises that anyone can rebuild the same result from signed output, so I gave the receipt up.

| Payment | Before | Now |
|---|---|---|
| With a hidden vote | In its period, if every archive answered | In the period in which the archives have it completed in the logs |
| Hanging on a log that ends early | Settled if an archive had a timely receipt | The run refuses, as it did with no such receipt |
| With lost votes | Settled by an archive's receipt | Named at each run. From the second on its receipt is saved, and the banks give it with `--receipt`. |
| Needing a leapt validator's logged vote | By a receipt, or silently left out with no archive | By a receipt, or the run refuses |

I considered taking a receipt unasked where more than β loss notices name its payment, since a liar cannot bring that about alone. But whether an archive has that receipt yet still depends on when a bank asks, so every archive would have to answer, and most of the deleted code would stay.

**Gain.** A cut-off needs no archive. Before, one dead archive stopped nearly every cut-off of a busy network. The handing of receipts to a majority of archives is deleted.

**Cost.** The table's second and third rows, and a new hash that all banks must take up between the same two cut-offs.

**What is left.** A validator that forks its log, or shows one bank a bundle and another a loss notice for it, can still make two statements differ. The first leaves evidence.
Archives still answer `?before=` for a receipt, which no program of this release asks.

## Tests that were replaced

Each required the receipt rule. Three were in `crates/audit/tests/audit/cut_offs.rs`, as the last attempt had listed them, three in `settling.rs`, and two in `cli/src/overdue/tests.rs`.
Their successors require that the same payment is settled exactly once, and that a bank with the receipt and one without get the same hash. Two tests that excused a refusal for a silent archive now excuse none.

## What a tester of this change found

A model that had written none of it found that I had deleted too much, and had left three ways to add a statement.

| Find | Cause | Fix and test |
|---|---|---|
| **A bundle that rots after one bank has settled makes the next bank differ,** with no liar. The earlier release refused. | The rule that asked every archive had also covered lost votes, and I deleted it whole. | A payment that lost votes could complete holds up its cut-off, as one that hangs on a short log does. That also ends the liar's notice under "What is left". `a_cut_off_is_refused_once_if_lost_votes_could_complete_a_quorum` |
| Two banks that give one proposed cut get two hashes, and a retried `--until` after that cut adds a statement. | A proposed cut did not say which cut-off it stood for. | It names it, and gives a statement of that kind. `a_cut_off_that_hangs_on_an_absent_validator…` |
| After an outage, an earlier cut-off was settled again. | It was compared with the logs' time, which had stood still. | It is compared with the last cut-off too. `a_receipt_that_two_cut_offs_leave_out…` |
| `--check` passes a statement whose `until` is later than its cut goes. | A log may rightly end early, and the statement has no seal from beyond the cut-off. | **Open.** Such a statement has no honest bank's hash. A fix would carry a quorum's next seals. |

It also found the replaced tests weaker in three points: a vote in the last second, "exactly once", and `books/left-over`. Each has a test again.
