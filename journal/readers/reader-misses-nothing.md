# A reader misses nothing

## The problem

At full size, readers broke P3 and P1 in three runs: an outage, a freeze during a leap in load, and 29 liars who withheld and then forked.
They listed payments below a past-perfect time that they had already reported, and ended 0.8 to 1.6 million payments short of the archive.
Every checker passed them, because each exempted whatever lay below the reader's horizon.

There were three causes. The first two were reproduced in virtual time, in tests that failed before this change. The third was a rule with a test of its own.

1. **The horizon excused listing.** Memory held about 8 s at the peak, and the horizon followed. A payment issued earlier than that was never
   reported as pending, and the past-perfect time went past it.
2. **Forgetting an undecided payment lost it.** Gateways spared slow validators and counted on liars, who answered them promptly and hid from
   readers. Most payments then stood a few votes short, and re-sends could finish 2,000 a second. They filled their half of memory, and were `abandoned`.
   When the liars' logs came back, their votes met no others. The archive has a disk, so it still had the rest. The records of the full-size run
   were not at hand, so that this is what happened there is inferred. A run of 11 validators at 60,000 a second stayed within memory, and lost nothing.
3. **A log that was pruned, or stuck for a minute, was jumped over,** with its votes.

## What a reader does now

- It lists everything that has a vote. The horizon only decides whether heads may narrow a range.
- It never jumps. An archive is one more source of records and of bodies, used when the validator is away, has pruned, or is not gaining on the archive.
- It keeps the id of a payment that may be final, long after its votes, and asks the archives for the receipt. The answer brings the bundle, so one
  receipt's votes confirm all its neighbours.
- It keeps a 16-byte row for each forgotten payment, in one table for each second of `issued_at`. The horizon is the last second dropped. With the default
  memory that is about 70 s at the peak, where it was 8.
- While memory is filling with undecided payments, no log is read far ahead of those that a quorum needs.

## Options

None of the rejected ones was built.

| Question | Chosen | Rejected |
|---|---|---|
| Undecided payments outgrow memory | Keep ids, and ask for receipts | Stop reading: any cheat could then stop every payee. A disk: that is an archive. |
| A hole in a log | That log waits, with one cursor | Read on and fill the hole behind, with two cursors. New payments would confirm while no archive is up, but both halves would need keeping in step. |
| Not listing a decided payment twice | Rows by second | Confirmed ranges for each account, as validators keep: exact for ever, but some 450 MB for 14 million accounts. |
| Finding rivals | Search memory for the payers of payments that are still unconfirmed at their review | An index by payer, as before. Every payment paid for it, and its caps (32 rivals, 4,096 overlapping claims) let a payer hide a death. |
| Re-sending | One bundle of 256 every 250 ms, to each validator that has answered the last | The early re-send, which guessed at overload from how rare late payments were. |

## Where one account decided the work

Rivals are found with an interval tree that knows who voted below each node, so a search returns at most n and no cap changes an answer. Rounds of
reviews are put off in proportion to their work. A payment lists a later copy only if that brings a vote that counts, so at most n. Holes are filled for
one validator at a time, and only in answer to a re-send.

Two caps remain. Beyond a million open inquiries, a reader stops asking for those that every archive has denied for over a minute; a later vote in any log
opens one again. And a death is reported only while the rivals are remembered.

## What failed on the way

The simulator found three faults in the first version. With very little memory, a record's first bundle was forgotten before its last had come, for ever.
A bundle that only a liar's stuck record named could be the first copy of a payment, and took the payment's entry with it when it was dropped.
And an archive that denied a liar's invented bundle was passed over for honest validators' pruned ones.

## After an outage

Six of 11 validators were killed for 8 s, with 80,000 payments a second offered to a machine that could confirm less than half of that. Both readers ended with all 2,463,893 honest payments.

## Limits

If no archive has a pruned stretch, that log waits for good and counts as down; with more than n − α of them the reader stops, and warns. Start it again
later in the log. A log that trails by more than about eight minutes at the peak, at the archives too, is read only as fast as its budget for bodies allows.
A death or an overlapping vote was reported at the next review, up to 2 s away. [It now takes about 300 ms](work-that-can-wait.md#reviews), and a narrow early re-send is back.
