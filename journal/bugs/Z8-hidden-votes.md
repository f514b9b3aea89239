# Z8. With f liars hiding votes, readers take 2.2 s

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** While f validators voted for gateways and kept those votes from their logs' readers, and two honest ones had slow disks, a reader took up to 2.2 s to confirm a payment.

**Cause.** A reader then needs every honest validator's vote, and a gateway spares a validator that is behind once it has its quorum. A slow disk is a longer path and not a queue, but the
gateway learnt a longer path only from a bundle that left on an empty link. Such a validator answers in bursts, and the first answer of each sends more, so its link was never empty. It
stayed spared, and was sent as little as a quarter of the bundles.

**Fix.** The path is also learnt from a bundle that had at most three ahead of it, if it took over twice its forecast and 50 ms more. Without that second condition, or with a leap of only 50 ms, validators
that are short of CPU had their queues taken for paths, and `forty_slow_validators_take_turns_though_none_is_down` failed. Letting a distant validator catch up faster did nothing, since it was never seen to be distant.

**Tests.** `validators_with_slow_disks_get_every_bundle_in_time_for_readers`, in virtual time. They lacked 1.7 to 3.0 s of payments before, and lack 16 ms now.
On a quiet machine `promises/hidden-votes` [passed three times of three](../measurements/format-1.md#what-the-later-fixes-cost), with a reader's slowest at 294 to 372 ms. The code before failed in turn with it each time, at 2.2 to 2.6 s.

**Cost.** None seen in the simulator.

**What remains.** A validator that is really short of CPU is still spared, so while β liars hide, readers wait for it.
