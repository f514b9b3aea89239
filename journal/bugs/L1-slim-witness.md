# L1. The slim witness lost confirmed payments

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With the archives down and default settings, validators' disks were replaced one at a time. Over 20,000 of 240,000 confirmed
payments were then on no disk. One lost disk also stranded honest payments while f other validators were down.

**Cause.** To save bytes, a witness got only some of the bodies that came from gateways ([the design](../validators/slim-witness.md)). A vote was
given out while what proves it was on one disk. The simulator and the black box had been taught to excuse the loss.

**Fix.** An entry goes to the witness whole, and both keep its bodies once, as the record's attachment. The scrubber reads and repairs bodies too. A validator
signs a loss notice only after its witness has shown that its copy is damaged as well. The setting `witnessed_body_kib` is gone, with the turns that witnesses took.
In the simulator any loss by an honest validator is a violation, and no payment is excused for one. The black box's exemption is gone, and a lost disk no longer excuses a notice.
The lab had no excuse of its own.

**Tests.** `every_body_outlives_each_disk_in_turn`, `a_rotten_body_is_repaired_and_is_called_lost_only_once_both_copies_are_gone`,
`payments_outlive_every_validators_disk_however_large_their_bundles`, and the planted bug `witness-without-the-bodies`.
The scripts are `validator/confirmed-payments-lost`, `validator/lost-body-strands-payment`, `promises/disks-in-turn` and `promises/lost-votes`. The first three now pass.
On an overloaded machine the last still had about 10,000 payments queued at its 30 s, and all 120,000 confirmed given 100 s. On a quiet one it passed three times of three,
in turn with the old code, which stranded 722, 646 and 654 payments.
The first two tests fail with the bodies left out again. Seeds 500,000 to 507,999 pass with no excuse.

**Cost.** A witness's link and disk carry as much as its validator writes: about 35 MB/s at the peak, where they carried 7 to 13. Earlier runs at full size with whole
entries moved 725 bytes a payment against 377. Each scrubber reads up to 45 MB/s at the peak. The witness's link and the entry's payload change format.
[With 11 validators at 20,000 a second](../measurements/format-1.md#what-the-correctness-fixes-cost), a witness's link went from 120 to 280 bytes a payment, its disk from 150 to 310, and its CPU from 2.5 to 3.0 µs.
A validator's disk went from 377 to 311 bytes, and its CPU did not change. The p99 was 59, 57 and 74 ms, against 58, 59 and 57. Those runs include the other fixes.
