# With skewed clocks a request never ends

Status: partly fixed

**How it showed.** In `late-readers` of [the check](../testing/check-after-first-fixes.md), three validators' clocks were 2 s fast and three 2 s slow. Three
requests were paid within half a second after their expiry. They stayed `undecided`, and the money was neither counted nor paid back. No disk was lost or old.

**Cause.** [The fix for restored tills](M8-restored-till-changes-outcome.md). A receipt whose votes straddle the expiry is neither timely nor late, and a till
that has not run ever since the request was opened leaves that to the merchant. It cannot tell a restart from an old disk. The stretch in which this happens
is as wide as the validators' clocks are apart.

Since a payment that is first heard of after the expiry also leaves a request undecided, no skew is needed. In `wallet-snapshots` the archives were down for 8 s, and
4 of 44 requests never ended, though their tills' disks were sound.

**Fix.** A right payment that is not late pays its request, whenever it is heard. Where a lost run could have returned it, the till first has a
[keep](../wallets/keeps.md) confirmed. With its wallet, a till that shows no sign of a backup has no need of `undecided`.

**Tests.** `promises/request-never-ends` said BUG, and says ok. `wallet: on_a_sound_disk_a_request_ends_once_by_itself_and_all_but_the_sale_goes_back`,
`a_payment_that_is_not_late_pays_by_a_keep_whenever_it_is_heard`, `cli: a_timely_payment_pays_though_the_till_was_off_and_a_late_one_goes_back`,
`a_till_whose_archives_are_away_at_the_expiry_gives_one_answer_when_they_are_back`, and the same in the SDK. The black box no longer settles for a shop whose disk is sound.

**Cost.** Every expiry needs an archive and comes a second later, so a till that is cut off, or whose network has no quorum, leaves its requests open. A keep costs a round
trip, waits for the bank's credit, and needs one unit to spend, which comes back. A till with no wallet still says `undecided` where it needs one.

**What remains.** Every request ends, but one payment can still wait for the merchant: it has over β votes from before the expiry, it is confirmed only after an archive has shown
the request unpaid, and the till has been restarted since the request was opened. That till cannot tell it from a sale that the archive had hidden, and returning that would
give away the goods. `a_payment_that_is_confirmed_after_its_request_has_expired_unwatched_goes_back` is expected to fail.

The receipt's own dates do not tell the two apart, even if every archive is honest. With four early votes and a late fifth, the payment may be just what it seems. Or a liar gave the payer
an early fifth vote that is in no log, a lost run sold on that receipt, and the liar has now voted again. So the payment can go back unasked only if no till ever sells on a receipt alone.
