# With skewed clocks a request never ends

Status: fixed

**Found by.** The promise check.

**How it showed.** In `late-readers` of [the check](../testing/check-after-first-fixes.md), three validators' clocks were 2 s fast and three 2 s slow. Three
requests were paid within half a second after their expiry. They stayed `undecided`, and the money was neither counted nor paid back. No disk was lost or old.

**Cause.** [The fix for restored tills](M8-restored-till-changes-outcome.md). A receipt whose votes straddle the expiry is neither timely nor late, and a till
that has not run ever since the request was opened leaves that to the merchant. It cannot tell a restart from an old disk. The stretch in which this happens
is as wide as the validators' clocks are apart.

Since a payment that is first heard of after the expiry also leaves a request undecided, no skew is needed. In `wallet-snapshots` the archives were down for 8 s, and
4 of 44 requests never ended, though their tills' disks were sound.

**Fix.** A right payment that is not late pays its request, whenever it is heard. At first, one that was confirmed only after its request had expired still waited for the merchant if the till had been
restarted, since a lost run might have sold on it. Now [every request ends by a keep](../wallets/keeps.md), so an expiry shows that no run has sold, and the payment goes back by itself.

**Tests.** `promises/request-never-ends` said BUG, and says ok. `wallet: a_payment_that_is_confirmed_after_its_request_has_expired_unwatched_goes_back` was expected to fail, and passes.
`a_payment_that_is_not_late_pays_by_a_keep_whenever_it_is_heard`, `cli: a_timely_payment_pays_though_the_till_was_off_and_a_late_one_goes_back`,
`a_till_whose_archives_are_away_at_the_expiry_gives_one_answer_when_they_are_back`, and the same in the SDK. The black box's shops settle nothing.

**Cost.** Every expiry needs an archive and comes a second later, so a till that is cut off, or whose network has no quorum, leaves its requests open. If every archive has lost the request's time,
it expires, and a payment that turns up goes back. The rest is [the cost of keeps](M8-restored-till-changes-outcome.md).

**What remains.** Nothing.
