# A stalled file of orders asked for an unfreeze to be sent again

**Found by** a tester of the bank (a model), as a lead.

**How it showed.** An account's new key was refused, and the request then stalled. Its unfreeze got 503, so the operator would send that line alone, and the old key could pay.

**Cause.** A stall returned before the rule that an unfreeze shares its key's refusal.

**Fix.** A stall now only stops the ordering. Every line still passes that rule.

**Test.** `an_unfreeze_shares_the_refusal_of_its_new_key_though_the_request_stalls_between_them` in `crates/bank`.

**Cost.** None.
