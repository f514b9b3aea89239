# A witness was ready without its validator's drafts

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A witness on a new disk took only one connection from its validator. Both said that they were ready, so the validator's disk was replaced next. The validator then signed a rival
of a draft that it had signed before.

**Cause.** Readiness went by the log alone. Amendments and drafts come over a second link.

**Fix.** A witness is ready only once its validator's newest connection has been followed by a comparison in which both disks held the same amendments and drafts.

**Tests.** `a_validator_starts_with_an_amendment_that_it_or_its_witness_cannot_save` and `known/witness-ready-without-drafts`.
The first fails when the witness is ready with the log alone.

**Cost.** One more round trip on the second link. A validator waits for it only as it starts.
