# A stranger's audit gave a false past-perfect time

**Found by** a tester of readers, archives and settlement (a model).

**How it showed.** At 200 payments a second, 4 to 10 payments that an audit had not listed were later confirmed below its `past_perfect`.

**Cause.** That time promises only that no *unlisted* payment appears below it. A stranger's audit had the auditor's time, but listed only confirmed payments.

**Fix.** It lists every id that has a yes or that a loss notice names, as a stranger's `follow` does, and counts them as `unconfirmed`. The public digest is unchanged.
Lowering the time instead would have stopped it for good at the first payment that a rival had killed, since a stranger cannot see that death.

**Test.** `a_stranger_lists_every_payment_that_can_still_be_confirmed_below_its_past_perfect_time` in `crates/audit/tests`.

**Cost.** A program that reads a stranger's listing must look at `state`.
