# Attacks on the storage fixes

The fixes to the validator, the witness, the log and the archive were read by a model that did not write them. The reproductions were not run again.

## Shown by a test, and mended

| Attack | What happened |
|---|---|
| An old disk that ends in an unsigned seal, with the other copy damaged there | The [whole resync](../bugs/L2-ready-before-whole.md) passed over the damage, and an honest validator served a fork. It now refuses that disk. |
| An old disk with little room | The resync kept what the other copy had pruned, and failed on a full disk. It now drops that first. |
| An archive on a snapshot, its clock behind, one validator away | It [took back "confirmed"](../bugs/A1-archive-takes-back-confirmed.md). The level logs now say when the start was. |
| Rot in the same bundle at both archives | [The scrubber's salvage](../bugs/L5-unnoticed-rot.md) began, and could not end. It now mends in place, or goes on serving. |
| Two salvages, one allowed to skip | It [skipped](../bugs/L4-refill-stops-at-a-hole.md) what the other had only in its damaged journal. It now waits for that. |

## Left, by reasoning only

- One silent archive keeps a restarted one from answering about old double spends with α − β votes. That is the stated cost of taking nothing back.

## Read, and nothing found

A kill at each step of a resync; pruning during one; a body and its head damaged on different disks; a full disk at either copy; the majority
of one to four archives; the salt and the log of patches; a replay in a crowded shard; a receipt before, with and after its bundle, with a kill between; a liar's place in a bundle that
cannot exist; a lying archive's pages of receipts and its offers for a skip; each answer that must wait for a sync; and the sizes of padded records.

## Changed tests

| Test | Verdict |
|---|---|
| The validator's and the command line's tests of lost bodies | As strict. They asserted the loss. The notices are still checked, with both copies rotten. |
| `payments_outlive_every_validators_disk_...` | Accepted. The workload changed from 80 bundles of 10 to 2 of 500, but small entries always went to the witness whole, so the old one could not fail by default. |
| The simulator's judge and the black box's exemption | Stricter. The simulator no longer makes an honest loss notice, so only the tests above check what one names. |
| The planted bug `witness-before-the-disk` | Rightly replaced. A unit test still pins the order. |
| `an_empty_disk_votes_from_the_checkpoint_...` | It lost its check of `last_before` across skipped entries, though a resync still skips damage. Put back, in `an_old_disk_whose_end_matches_is_resynced_past_damage`. |
| `a_discard_that_leaves_only_skipped_entries_...`, the fuzz target `witness_link` | As strict. The target has lost an excuse, and leaves out resyncs of over 65,536 entries. |
| The archive's tests of a receipt before its bundle | Stricter: also across a restart and a review. |
| `votes_add_up_over_bundles_and_restarts_...` | Accepted. The second archive now runs, and the case with it away is in `receipts_outlive_the_loss_of_each_archives_disk_in_turn`. |
| The two tests of skipping, and the black box's `_skip` | Accepted. Skipping while an archive was unasked was the bug. |
| The scripts for one archive down | Accepted, but **the promise is narrower**: with one of two archives down, payments still stop once the disks are full. The longer wait is only for the load to end. |
| The scripts `witness-clock-hides-outage` and `receipt-of-a-lost-body` | The first is stricter. The second has the same assertion, but as adapted it cannot run on the old code, so it has not been seen to fail. |
