# A gateway answered `no_quorum` for a payment that the archives had confirmed

Status: fixed

**Found by.** A tester of the core, by reading.

**How it showed.** With one of six validators down and another refusing a confirmed payment, a gateway gave no receipt in two minutes of retries. The archives had it throughout, so a client that asks them, as the wallets do, was served.

**Cause.** The gateway asked the archives only after `overlaps`, which takes more refusals than a quorum can spare.

**Fix.** Over HTTP it also asks after `no_quorum`, provided that a quorum of validators answers. In an outage it does not, since every payment would then cost each archive a lookup.

**Tests.** `a_confirmed_payment_gets_its_receipt_while_one_validator_is_down_and_another_refuses_it` failed before the fix. Its validator refuses because it has stamped a rival, which looks to a gateway just like having forgotten.

**Cost.** Such a `no_quorum` comes up to a second later, and becomes `busy` if 32 lookups are under way.

**What remains.** That receipt comes after the 5 s for which a gateway waits for votes. Over a link a gateway never asks the archives, and the wallet does.
