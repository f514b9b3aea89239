# `wallet serve` called a replaced key an internal error

**Found by** the tester who checked a record against every promise (a model).

**How it showed.** On a closed network, `GET /v1/balance` answered 500 once the bank had replaced the key.

**Cause.** The bank's refusal of a pass, `not_the_signer`, had no case among the shop's problems.

**Fix.** It is 403 `other_key`, as on an open network.

**Test.** The test of a new key in `crates/cli/tests/end_to_end/privacy/mod.rs` now asks such a shop for its balance.
