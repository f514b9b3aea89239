# The refund rule, without "every payment"

Superseded by [format 2](../../docs/protocol.md#releases-some-points-will-never-reach-anyone-else) as to the number of votes, which is now a quorum.
Superseded by [bounded disputes](../archives/bounded-disputes.md) as to what a bank is sent. What this entry and others
call a refund is now called a *release*, since a merchant means something else by the word.

**Problem.** The rule began as: refund a point once a fatal number of validators (n − α + β + 1) have stamps
covering it, and every payment to someone else that covers it is dead. A bank reads from archives that may
lie, and nobody can prove that a list of payments is complete. The second half looked uncheckable.

**Options.**

1. Have the bank follow the whole log, so that it knows every payment. It still cannot know what a liar has
   signed and hidden, and it costs a full reader for each bank. Not built.
2. Refund the range of each dead payment, or of each cancel. This mints money. Planted in the code, it failed
   the conservation test on its first case with "a point was paid and refunded".
3. Count only stamps for payments that are dead or that pay the payer, and refund a point when a fatal number
   of validators cover it with those.

**Choice.** The third. It is the same rule: if those stamps are fatal, any other payment on the point has all of
them against it and is dead, listed or not. And if the first form holds, every stamp on the point is for a dead
payment or a cancel. In this form more votes can only add points, so a bank may act on whatever it has been shown.

**What follows.** One proof of death is not enough for a refund. When two rivals split the vote, each one's
proof holds the other's votes, and the bank needs both. So the rule takes `Stamped` summaries, which a bank can
keep across proofs. `RefundProof` is the same thing as one stand-alone value, which
`tallyline wallet proof --refund` writes and `tallyline verify` checks.

**Checked by** `crates/protocol/tests/refund.rs` and `crates/audit/tests/audit/money.rs`. Two more planted bugs
(counting live payments; a threshold one short) also failed the latter on its first case.
