# One payer must not decide how much work an archive does

Superseded in part by [archives as proposers](../endings/archives-as-proposers.md): a dispute now ends in a later round.

## The problem

One customer could stop every credit at its bank. A proof of death held every vote for every rival, because the bank worked
out refunds from it. So the archive capped the rivals at 2,048, and searched for them again whenever it served the proof. A
payer could push the rival that mattered off the list. The archive then took back "dead" and served a proof that failed, and
the bank refused the whole page for ever, while `/ready` said 200. Short of that, a few hundred payments with 2,048 rivals
each stood in front of everybody's credits.

The cap was the visible fault. Behind it were three others: a proof that did two jobs, one queue for cheap and costly things,
and searches whose length the payer chose.

## What was done

| Before | Now |
|---|---|
| A proof of death had every vote for every rival. | It has at most n votes, and verifiers refuse more. |
| The bank judged deaths itself, from rivals. | It gets each void payment's own votes, with the proof that it is void, and adds them up. A payment that gains a vote is sent again. Before, a late vote could be missed for good. |
| A death was searched for at each request. | The rivals are journalled with the verdict. No search has a cap on its answer, and votes are never removed, so an archive that searches again finds the same. |
| One feed. | Two, with their own cursors and threads. The second has void votes, and receipts spread over more than eight bundles. Split quorums go in the extract like any others. |
| One bad item spoilt its page. | The rest is taken. The saved cursor waits before the flaw, and a second one reads on. |
| Searches for rivals ran on the writer's thread, to their end. | The writer reads 64 rows. Longer searches run on a thread that gives way, with accounts taking turns. Queries do the same, with a lane of their own. |
| Every copy of a payment was examined, and read all the others. | A copy with no vote is indexed apart and never examined. Honest validators vote once, so a payer can make only n copies that count. |
| One outcome listed every copy, and an outcome over 2 MiB stopped the process. | It lists only copies that add a voter. This one was found by reading, and not reproduced. |
| Floors were read from 16 payments. | From all, so a contested payment no longer shows as pending. |
| One examination or page of history did all its payments. | It stops after a fixed amount of reading, and goes on later. |

## Options that were not built

- **An index of votes by payer, validator and range** would make every search O(n). It is 18 million rows a second at the peak, and
  9 million in an outage even if only undecided payments have rows.
- **An index of confirmed ranges** finds a confirmed rival in one read, for a fourth row for each payment. A payer avoids it with
  rivals that never confirm, so the long search would still be needed.
- **Skipping a bad item for good** is simpler, and loses a credit to one flipped bit if the bank has only one archive.
- **Making `/ready` the gate of the bank's API,** as it was. An archive's outage would then stop customers from fetching allowances.

## Votes that are in no log

A posted receipt's votes are now compared with the logs. One that a log has passed, by number or by time, is either there or is
evidence: a fork, an unlogged vote, or time going back. One that is ahead of its log is journalled, and compared when the log gets there.
A liar that never signs another seal cannot be convicted, and is then as good as down. The answer to a post waits for a sync.

## How it was checked

`cli/tests/end_to_end/disputes.rs` plays both attacks on real processes, `archive/tests/archive/fates.rs` has the floors, the evidence and
the power cut, and all seven failed on the code before. `archive/src/writer/tests/greedy.rs` counts reads.

## What remains

- A payer with m payments that stay undecided costs m² reads of the index for each round of examinations. That is at most one core at
  low priority, and delays only long searches, of which each account gets an equal share.
- A validator that lies can vote for one payment in any number of bundles, and each is read when the payment is looked up.
- A search stops once the payment is dead, so a liar's overlapping vote further along is left for audits to report.
- Dead payments that nobody voted for are no longer counted in `dead`, or sent to banks. They give nothing back. Their status and proof are served as before.
- One account's exceptions can delay another's at the same bank, by a bounded amount for each vote that it gets.
