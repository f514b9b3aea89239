# A sale that was given up was paid at another till, and the money stayed

**Found by** testers of the clients and of the manual (models).

**How it showed.** A label was open at two tills. The server answered `given_up`, the customer paid the other code, and the shop kept that. A restored server did the same alone.

**Cause.** The request named a label, and the mark in the log named one code.

**Fix.** The request must name the code. A label gets 409. [Giving up a code](../wallets/giving-up-a-code.md) shows why no label can be bound.

**Test.** `a_sale_that_was_given_up_is_paid_back_and_events_go_on_after_a_kill`.

**Cost.** Programs must put the sale's `reference` in the path.
