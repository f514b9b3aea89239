# With skewed clocks a request never ends

Status: open

**How it showed.** In `late-readers` of [the check](../testing/check-after-first-fixes.md), three validators' clocks were 2 s fast and three 2 s slow. Three
requests were paid within half a second after their expiry. They stayed `undecided`, and the money was neither counted nor paid back. No disk was lost or old.

**Cause.** [The fix for restored tills](M8-restored-till-changes-outcome.md). A receipt whose votes straddle the expiry is neither timely nor late, and a till
that has not run ever since the request was opened leaves that to the merchant. It cannot tell a restart from an old disk. The stretch in which this happens
is as wide as the validators' clocks are apart.

Since a payment that is first heard of after the expiry also leaves a request undecided, no skew is needed. In `wallet-snapshots` the archives were down for 8 s, and
4 of 44 requests never ended, though their tills' disks were sound.

**Tests.** `promises/request-never-ends` says BUG. At `aeb8a07` it says ok.

**What remains.** All of it. `tallyline request settle` ends such a request by hand.
