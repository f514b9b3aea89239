# Rounds in readers, audits and statements

Format 1 had one kind of vote, and a payment's rivals overlapped it. Now a vote has a round and a choice, a liar can name any of 2³² rounds,
and two payments far apart on a line can be rivals. The honest payment must pay for none of that.

## The reader

**Where the votes go.** Round 0's yeses stay in the bit matrix that each bundle had. One such matrix for each round and choice was the obvious
step, but it takes up to 28 KB, which a liar could have for a stamp of 50 bytes. So noes and later votes are a list of stamps, grouped by equal
choices, behind a pointer that is null for nearly every bundle. Honest validators answer a proposal alike, so a payment's count is a few bit tests.

**The limit on a liar.** A validator may have 16 stamps on a bundle in rounds that at most β have stamped, and 32 in any other round. A stamp
beyond that is dropped, and its validator's head is set aside, so that it stands in for no lost yes. The first limit was 8, which the random liars
of the model test passed without trying.

**Rivals.** The interval tree pruned by validators not yet met. A payment's own run has the same voters and the same span, so each of a run's 4,096
payments would have visited all the others. A sweep that keeps, for each validator, the furthest claim and the furthest of another run costs
n steps a payment, whatever the payer does.

**Sending again.** Readers no longer fill holes. They stop at a payment's deadline, since only an archive's bundle gets its noes logged, and at 60
noes in round 0, where a payment used to die. Without that second rule a split's loser was sent for an hour.

## The audit

The sweeps up and down a line stay. Of two payments, the lower is a rival if it ends above the higher's start or, across runs, above its `known`. So
each sweep keeps four yeses for each validator and round. A confirmed payment that met no neighbour used to be skipped. It can no longer be, since
any later payment may have `known` 0, so its voters now travel with it through the sort, as 24 bytes.

A payment with noes and no yes is listed only once it is dead. Nobody ends such a payment, so it would otherwise stay `pending` for ever.

Neither audits nor statements work out releases: a release moves no money between banks, and an audit cannot see deposits, so it could check no limit.

## Deaths that a reader cannot count

A reader that started after a payment was confirmed listed its late rival as pending for good. So did one that had forgotten the winner, ten minutes on.
Archives stop at a death by rivals, so the loser never gets noes of its own. A reader now asks every archive for proofs of its stuck payments: 256 ids a second, and at once again after an answer that proves something.
Two tests in `reader/tests/reader/missed.rs` failed before that. The questions are not merged with those for receipts, which are kept for ever and which liars could then fill.

A stranger's reader is not helped. The proof has both payments' terms, and even the bare fact that two ids are rivals says that they have one payer.
Archives could instead propose a no for every such loser, so that the logs end it by id. But a liar's yes on any spent range would then cost every validator a later vote, from the quota that real splits need.
