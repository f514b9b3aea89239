# How an archive decides, and tells, each payment's fate

Superseded by [bounded disputes](bounded-disputes.md) as to deaths, floors and the feed's proofs.

A payment's votes may be spread over bundles, over days and over restarts. Banks credit from the archive's feed, so
a confirmed payment that is never announced is lost money.

## Deciding

| Option | Why not, or why |
|---|---|
| Run the reader's view, and store its events | It forgets, by design: about 8 s at peak. A vote that comes later, or after a restart, would not be merged. |
| Look up each payment's id as it arrives | Always right, but 120,000 random reads a second, nearly all for nothing. Not measured. |
| Count by bundle, and look up only what lingers | Chosen. |

A bundle whose own stamps give a payment α votes announces it with no lookup. Any bundle that is still open 200 ms after
a stamp is examined from the index: its payments' other copies, and their rivals. A status query does the same, so it
is right at any age, whatever has been announced. The price was up to 200 ms more for a payment whose votes were split;
a recent split is now [examined at once](archive-backlog.md).

The quick way cannot announce twice, because a payment with α votes elsewhere leaves a new bundle at most n − α + β.
Two cases needed care. A bundle that is already held can reach α late, so an outcome marks the copies in the same entry. An
imported receipt can come before its own bundle, so the import waits for that bundle. It first counted the receipt's
votes part by part. A second reading found that a receipt with one vote in each part passed at once, and its payment was announced
and counted twice. Banks and tills count by id, so no money was affected. The votes are now added up by bundle.

Rivals are found by scanning the payer's ranges that end above the payment's start. The first idea, to scan down and
stop at a confirmed payment, misses a cancel that spans many.

## Telling

**Cursors name the run that issued them,** and now [a date](dated-cursors.md) too. One epoch for each disk, the first plan, misses a disk that was rolled back:
the epoch is the same, and the addresses now hold other things. With runs, a cursor is cut back to the last point on
which both journals agree. It also means that nothing waits for a sync, except the acknowledgement that lets
validators prune.

**The feed carries whole records**, as an extract, and not a certificate for each bundle. By arithmetic, for a bank in
every bundle at peak, certificates are 72 MB and 288,000 signatures a second; records are 10 to 13 MB and 12,000 to
24,000. Only the extract was built.

**Until it has caught up** past its own start, an archive serves only what is final. Anything else is a 503.

## Planted bugs

Leaving out the cut-back of cursors, or the sync before a checkpoint, failed the seeded crash test. Leaving out the marking
of copies did not, and now has a test of its own.

## Known limits

- With over 65,536 open bundles, those examined several times are parked in a table, and examined in rounds of a thousand
  a second, at most every 50 s. At first they were dropped, and so never re-sent or announced dead. The table only grows.
- A liar that stamps old bundles again makes the writer read their tallies from disk, bounded only by the follower's budget
  for its records. Examining has a budget too, but one examination does not: a liar can put a payment in many
  bundles. Neither attack was measured.
- A part of a log that no validator and no archive has is skipped only on the operator's word, `skip_lost_history`.
  Skipping after a timeout was the other way, but an archive cannot tell a peer that is down from one that is lost, and a
  hole is never filled. Past a hole, that validator's head counts only for payments issued 30 s later.
- Floors are read from the 16 highest payments that carry one, so a payment can show as pending when it is contested.
- Two votes for one payment in the same bundle count once, and are left to readers and audits to report.
