# False dates and cut-offs

Its rule for receipts [has been superseded](cut-offs-by-the-logs.md). This supersedes the rules for false dates in [M11](../bugs/R2-M11-payment-in-no-cut-off-statement.md), [O4](../bugs/R2-O4-long-outage-changes-a-cut-off.md) and [the late vote](../bugs/R2-late-vote-changes-a-cut-off.md).

**The problem.** `settle --until` ignored a vote's date if it was too late to be true. A payment with four votes of five was left out by one run. A validator whose clock had leapt then cast the fifth, and a second run took the payment. Both exited with 0.
It was found by reading, and `a_postdated_vote_between_two_runs_does_not_give_two_statements` shows it in three forms.

| Option | What is wrong with it |
|---|---|
| Believe every date | A payment that needs a leapt validator's vote is in no statement for a year. That was M11. |
| Count a false date as the payment's deadline, always | It is stable, but with one leapt validator and one away, every payment is settled up to an hour late. |
| `--until` only proposes a cut, and banks settle agreed cuts | Always right, but every daily job gains a round of agreement, for a case that needs a broken clock. |
| Take a payment that is final at any time, if α − β logs have its yes before the cut-off | It reads no date in a receipt, but takes payments whose quorum came after the cut-off, which a tester had reported as a bug. |
| Count only the logs, and settle a receipt's payment after its deadline | Stable even against backdating, and it needs no answer from every archive. But a timely receipt would no longer decide a cut-off while a validator is away. It is the next thing to try. |
| Refuse just while a false date could still change the answer | **Chosen.** |

**The rule.** A log that leaps over the cut-off has not shown that it has passed it. Its votes count, as before, and so a payment that lacks only such a vote now holds up the cut-off, as it does for a validator that is away. That ends when its yes or no comes, or for the first round when a quorum of the logs is an hour and 30 s on, since no deadline is later.
A log that passed the cut-off with a true date has shown that its later votes came after, whatever they say. A hidden vote counts as no later than its payment's deadline, so that a liar cannot keep the payment out for good. The wall clock is no longer read.

**A wrong guess.** The first version believed every date in a later round, on the view that a leapt vote there is rare. Its unit tests passed, and M11's script on real processes was refused. It is the usual case: a validator whose clock has leapt finds every payment past its deadline, says no, and says yes in round 1.
That version also overlooked those noes, and would have refused most cut-offs of a busy network. A payment is now open only if it is still so with the leapt logs counted.

**The cost.** Once the leapt date has come, a leap looks like downtime. A payment that needs that log's vote in a later round was then left out, though an earlier run had taken it. Now the run refuses, and the banks agree on a cut.

**What is left.** A liar can sign a backdated vote outside its log, after one bank has settled. The receipt is byte for byte one that the payer might have held all along, which the manual promises to settle. No rule that takes such receipts can be stable, so only the third, fourth and fifth options close this.
`a_hidden_backdated_vote_between_two_runs_does_not_give_two_statements` is expected to fail. The payment is still in exactly one statement of each chain, and the hashes show the difference.

## A trial of counting only the logs

The fifth option was then tried, in [a rough patch](cut-off-by-the-logs-alone.patch) by which a cut-off takes a receipt only if the logs confirm its payment. With it the two runs agree, and three of the other eleven tests of cut-offs fail:

| Test | What it requires, and the patch gives up |
|---|---|
| `a_payment_that_a_hidden_vote_made_final_in_the_last_second_is_asked_about` | A receipt with a hidden vote from before the cut-off is settled at that cut-off. |
| `a_cut_off_is_refused_just_while_a_log_that_ends_before_it_could_change_the_statement` | A timely receipt lets a cut-off go on while one of its voters is away. |
| `a_hidden_postdated_vote_keeps_its_payment_out_only_until_its_deadline` | A payment whose logs never gain a quorum is still settled. |

The first of those and the open bug's test show `settle` the same thing: four logged yeses, a fifth log that has passed the cut-off without one, and a receipt with timely dates. One requires the payment, and the other forbids it.
So no code can pass both, and the choice is between two promises. Three variants do no better:

- *Refuse, where a receipt has a vote that its log lacks.* It fails the same first test. A liar can also show one bank its log and another only the receipt.
- *Take a receipt only if most archives had it in time.* Settlement would then trust the archives, and an archive's new disk would change an old statement.
- *Settle the receipt's payment after its deadline.* The liar then shows its vote between two runs of that later cut-off.

**It did not land.** The manual has promised since `71bb985d` that a cut-off holds what had a quorum, by a receipt if need be. The patch also needs a rule for payments whose votes were lost, and for those of format 1, which no later round completes.
I still think that counting only the logs is the better promise. Archives already have a payment with a hidden vote completed in the logs, so it would be settled one period late at worst, and a cut-off would no longer need every archive.
It should come with a release that says so, and with those three tests replaced by someone else.
