# A payroll that is run again calls a refunded row paid

- **Found by:** a reader of the code, and then a tester (both models).
- **How it showed:** Two logs reached the archives 0.9 s late. The refund had its receipt before the run began, and the run exited with 0.
- **Cause:** Archives gave no fresh list of incoming payments. So wallets borrowed the freshness of an empty outgoing list, which shows only that a payment has been seen, and not that it is listed.
- **Fix:** An archive gives fresh incoming lists, by the rule of its feeds, and the borrowing is gone from Rust and the SDK. See [a fresh basis](../wallets/a-basis-for-every-claim.md).
- **Test:** `no_incoming_list_is_fresh_while_a_payment_that_it_lacks_may_be_final` in `crates/archive/tests/archive/fresh.rs`, and `an_incoming_list_is_whole_only_if_it_is_fresh…` in `crates/wallet/tests/liars/polls.rs`.
- **Cost:** The check needs a quorum of the validators in the archives' reach, where 2β + 1 were enough, and archives of this release.
