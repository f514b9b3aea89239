# What a reader forgets

Superseded by [A reader misses nothing](reader-misses-nothing.md): a horizon now only widens ranges.

## The problem

A payment with its votes, and what it takes to prove them, is about 690 bytes: 82 MB a second at peak. A reader must
forget, and must never let a head stand in for a vote that it has forgotten.

## Options

None of these was timed. The first two fail on paper.

1. **Raise the horizon to the latest `issued_at` forgotten.** A payer may date a payment 30 s ahead, and liars may stamp
   one dated next year. Either would put the horizon in the future and make every payment historical.
2. **Forget only what is below the horizon.** Then payers choose how long things are kept, and memory has no bound.
3. **Move the horizon by the validators' clock, and keep the ids of forgotten payments until it passes them.** Kept.
   When ids from the far future fill half their room, their voters' logs are marked as having a hole instead. That is
   sound whoever the voters are, and costs nothing if they are liars.

Decided payments go after ten minutes, or when 672 MiB is used, which at peak is about eight seconds. Undecided ones may
stay an hour, in up to half the memory. So at peak a payment that is first stamped more than eight seconds after it was
issued is reported as historical: still confirmed, with the range that a receipt gives.

## Rules that were added

- **Historical is decided when a payment is first listed.** One that the horizon passes later keeps its full bounds,
  because none of its votes was missed.
- **A historical payment is never reported as pending,** and is re-sent only if it has more votes than the stragglers of a
  confirmed payment could be. Otherwise one slow validator's backlog would come back as millions of stuck payments.
- **`abandoned`** is a new event, for a pending payment that had to be forgotten. The reader may then never confirm it,
  and says so rather than staying silent. It happens when a quorum is down for long under heavy load.
- The horizon rises by itself as far as is needed for all but β heads to be usable, so liars that hide the start of
  their logs cannot move it. The simulator then found that one honest hole on top of β liars stopped the past-perfect
  point. A stall of five seconds now raises the horizon past the hole.
- **A log that begins just below the horizon** may have stamped a payment that is dated above it. The check from outside met one, with a bare quorum and a
  rival: the reader called it contested, and had reported nothing as skipped. (That this log began late was inferred from the record, and reproduced in virtual time.)
  Raising the horizon past every such start would let a liar cost every reader 30 s for nothing. So it rises only past a payment that can no longer be confirmed
  without that log. A liar and a payer together can do that once for each liar's log. Fetching the missed records from an archive would confirm it instead, and was not built.

## What failed

At first, payments from the far future always took the hole and never kept their ids. The property test found that a
reader whose view of the clock lagged could then list a payment as pending twice.
