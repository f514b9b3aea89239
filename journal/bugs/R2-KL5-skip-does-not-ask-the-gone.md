# A skip did not ask a validator that was named as gone, though it was up

**Found by** reading the project's own documents (a model).

**How it showed.** Validator 5 had the last copy of a bundle, and the config still said `skip_lost_history = [5]`. The archive skipped the other voters' records, and lost a confirmed payment.

**Cause.** The hunt for a bundle left out the gone.

**Fix.** They are asked like the rest, and waited for while they keep giving records, up to ten minutes. Naming one must still get past a liar.

**Test.** `a_validator_that_is_named_as_gone_is_still_asked_for_a_bundle_if_it_is_up`. The row's other half had gone with the hunt: `a_salvage_waits_for_a_validator_whose_stamp_it_has_never_read` passed unchanged code.

**Cost.** A skip takes up to 10 s more if a gone validator's address hangs.
