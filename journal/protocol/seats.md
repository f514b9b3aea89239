# A new operator for a seat: designed, and not built

*Partly superseded: [an orderly handover](handover.md) is built. Mending a faulty seat, which this entry is about, is not.*

**The problem.** A validator that has lied, lost both disks or had a key stolen uses up one of the 29 for good. [A new key](keys.md) does not give that margin back.
That takes a retired key which counts for nothing beside 29 other liars, and a newcomer who has none of the old disks.

**The first design.** An amendment names a time T. The old key counts for payments issued before T, and the new one votes only on later ones. The newcomer first audits a quorum of the other logs.
It gives no yes to a rival of a confirmed payment, and only cancels get one where 60 logs have void yeses.

## What the model found

[seats-model.rs](seats-model.rs) extends the executable model of format 2, which is not in this repository, and uses its validator unchanged. Every retired key has signed everything, and when a liar's seat changes hands another seat turns.
The table counts bad runs among 100,000 random ones, with six validators and one liar. A run is bad if a *new* payment is confirmed and also dead, released, or the rival of another that is confirmed.

| Design | Keys leaked | Confirmed and dead | Spent and released | Spent twice |
|---|---|---|---|---|
| The first | 1 | 62 | 56 | 0 |
| **The one below** | 1 or 3 | 0 | 0 | 0 |
| The same | 6 | 0 | 1,627 | 0 |
| With rule 2 going by a vote's own payment | 1 | 15 | 11 | 0 |
| With rule 4 from s void yeses on | 3 | 0 | 35 | 0 |
| Without the later yeses of rule 4 | 3 | 0 | 0 | 2 |
| Without rule 6 | 3 | 45 | 45 | 0 |
| Rules 2 and 6 for a validator that keeps its disks | 1 | 0 | 3 | 0 |

The first design also leaves a payment with no end if it was signed before T and sent after: with the liar silent, too few may say no. Its wallet could never pay again.
Random runs are no proof. Floors, generations, pod's bounds and the ending of new payments are not in this model.

**What no design mends.** An *old* ending can be forged. A payment that died one yes short of a receipt gets one from the first leaked key, in 367 of those runs. And a quorum of leaked keys can release any point, by a backdated cancel.
Only a party with a memory can refuse those. So banks and archives should take no proof about a time before T that the audit of rule 3 lacks.

## The design

1. **Two amendments.** The first *vacates* the seat, and nobody dials it any more. The second *fills* it, with the new keys, T, and the last seal of the old log. Validators sign that only once the first is in effect, and with T in the future.
   With one amendment, a draft that is completed late would void the receipts that have the old key's votes.
2. **A retired key counts only in a proof whose subject was issued before T.** For a death that is the dead payment, and not the rival. For a release it is the latest void payment.
   Otherwise the payer signs a backdated cancel, and the old key's yes for that is a no against anything. A whole receipt of an old rival still proves a death.
3. **The newcomer audits** α logs to beyond T plus the longest deadline, and waits until every payment that has a yes in them has ended.
4. **It starts with a table.** Each confirmed payment is taken, with a yes in each later round up to the one that confirmed it. `top` rises over every point that has *any* void yes, so only cancels pass there. Floors and generations carry over.
5. **It says no in round 0 to an old payment** whose range is partly free, which is only the rule for deadlines.
6. **Nobody votes in a later round on a payment from before T,** once rule 3 is met. Leaked keys could support it, and honest yeses for it would count against its new rivals.
7. **Its log starts at the sequence number term × 2⁴⁰,** linked to the seal that the amendment names. Readers then only jump forward, even from the other branch of a fork. Evidence must be of one operator.

A stolen key needs all of this too, as the table's last row shows, so its owner would take its own seat as a newcomer.

## What building it takes

- Rule 2 changes whatever counts votes: the archive's tally and its proofs, the reader, the audit, the bank's releases, and the wallets in three languages. A mask of the seats that changed hands between two dates serves all, since a vote's term follows from its payment's date.
- Rule 7 changes the reader's chain, the archive's summary, scrubber and salvage, and exports and statements. Forks and convictions are kept by seat today.
- Rule 4 fits the present table, and can be written as a first checkpoint. But an audit starts from the first record, which at the peak is ten billion payments a day. It needs a checkpoint of the table that statements vouch for.
- Rule 6 needs a third message, or a wait after T, which says that the old payments have ended. That is the least settled part.
