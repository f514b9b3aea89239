# Attacks on the fixes to banks and tills

## Banks

No way was found to make money. [Markers](../banks/markers.md) were read against a kill between any two writes, snapshots with a marker in flight,
two live copies, crafted proofs of death, validators' holes, and skips. The random test of the real ledger had no lying validator and no skip.
`nor_is_one_both_with_a_validator_that_votes_twice_and_an_operator_who_skips` has both. It passed 150,000 histories, and fails if a skip holds nothing. The mending of headers and the
bounds on an archive's pages were only read.

By reasoning, two things about a skip were missing from [operations](../../docs/recovery.md#restoring-a-bank), and are there now. A disk from before
the skip can credit a held payment that the operator has also deposited. A bank whose earlier skip is lost needs one more.

## Tills

| Attack | How it ended |
|---|---|
| The mirror is put back, and later the till's own folder is lost | A paid request was lost in Rust. [Fixed](../bugs/N-till-mirror-stays-old.md). |
| The mirror is given to a till that runs | A pay-back was dropped in Rust. Fixed there too. |
| A pay-back is held across a silent snapshot | "Paid", with no money. [Fixed](../bugs/M8-restored-till-changes-outcome.md) since, in Rust and the SDK. |
| A reference is flooded until archives cannot answer in time | By reading: a request stays open or undecided, and no money moves. |
| The wallet adopts payments while a duplicate goes back | By reading: it signs nothing again by itself, so each new pay-back passes the check for the kept payment's. |
| Rust against TypeScript | By reading: the outcomes agree. A mark that does not fit makes Rust doubt the mirror too, which is only more careful. |

## Changed tests

- **Put back.** The deleted `after_a_restore_a_refunded_sale_is_still_paid_and_a_refunded_late_payment_still_late` was the only test that the refund of a
  payment which was turned down takes number 0. `a_refunded_payment_that_the_till_had_turned_down_pays_no_request_after_a_restore` now does that.
- **Weaker, and rightly.** A backup with no mirror may now say `undecided` where tests demanded `paid`. The same demand is made with a mirror, and none
  may give another outcome. The explorer's count is compared with the archive's and a least number, since the number of markers depends on timing.
- **As strict, or stricter.** The other changes to the banks' tests, the checkout's, the black box's checks and the reproductions. Counts that leave out
  markers are still exact. The SDK's checkout tests were compared by name only.
