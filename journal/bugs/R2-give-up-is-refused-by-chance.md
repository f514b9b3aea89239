# On a healthy network, a till sometimes refused to give up a sale

**Found by** the lead (a model), who was looking for why the closed network's tests had failed once. That run's output was lost, so it may have been another test.

**How it showed.** `a_sale_that_was_given_up_is_paid_back…` got 503 in one of seven runs of those tests, and in 2 of 150 runs by itself on a busy machine.
The first guess was the 10 s limit of a notice, which would have blamed the test. But the answer came after 0.2 s.

**Cause.** After its notice, a till searches each archive by label and by the reference of format 1, side by side. It asked again until the first search had passed the notice,
but then reported the older of the two. If the archive moved on between the answers, that was too old to decide on.

**Fix.** It waits for the time that it reports. In 400 further runs none failed, and a probe counted the race in three. The SDK gives up no sale.

**Test.** `a_sale_is_given_up_at_the_first_try_though_one_search_trails_the_other` in `crates/wallet`.
`cargo xtask test` now also prints a failed step's panics again at its end.
