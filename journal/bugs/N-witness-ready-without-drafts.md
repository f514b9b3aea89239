# A witness was ready without its validator's drafts, and after its validator had stopped

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** A witness on a new disk took only one connection from its validator. Both said that they were ready, so the validator's disk was replaced next. The validator then signed a rival
of a draft that it had signed before.

**Cause.** Readiness went by the log alone. Amendments and drafts come over a second link. Nor was readiness withdrawn when the validator went.

**Fix.** A witness is ready only while its validator is connected, and once that connection has been followed by a comparison in which both disks held the same amendments and drafts.

**Tests.** `a_validator_starts_with_an_amendment_that_it_or_its_witness_cannot_save`, `a_witness_is_ready_only_while_its_validator_is_connected`, and `known/witness-ready-without-drafts`.

**Cost.** One more round trip on the second link. Votes do not wait for it. `NodeNotReady` now fires for the witness of a validator that is down.
