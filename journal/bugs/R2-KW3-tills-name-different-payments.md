# KW3. Two tills named different payments of one sale

Superseded by [naming a payment](../wallets/naming-a-payment.md).

Status: fixed

**Found by.** A model that listed what the project's own documents admit.

**How it showed.** A terminal called a payment `duplicate` that the key's till kept.

**Cause.** Each till called the second that it heard a duplicate.

**Fix.** A payment is `duplicate` only once it has gone back. Two tills may still each say `paid` of a different one, and the shop keeps
one. [The design](../wallets/one-judgement-of-a-sale.md) shows why nothing better is possible.

**Tests.** `a_till_calls_no_payment_a_duplicate_that_another_till_keeps`, and the simulator.

**Cost.** A second payment holds up the events for as long as its pay-back takes, up to 10 s.
