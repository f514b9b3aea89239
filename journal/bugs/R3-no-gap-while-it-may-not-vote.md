# A validator that might not vote declared no gap

**Found by** a tester (a model), first by reading and then on real processes.

**How it showed.** A witness could not write its amendments, a bank had a new key, and the validator restarted. It rightly voted on nothing, but went on sealing with no gap. An audit showed it as whole over payments that it never stamped, which the brief forbids.

**Cause.** Three places each listed the conditions for taking payments: checking bundles, telling gateways, and declaring gaps. The last lacked one.

**Fix.** All three call `Node::takes_payments`. It costs nothing.

**Test.** `a_validator_that_may_not_vote_declares_a_gap`.
