# A period's past-perfect time was false

**Found by** a tester of the core (a model).

**How it showed.** At 200 payments a second, with two validators far away and one down, each `audit --since` confirmed 1 to 17 payments below the past-perfect time of the audit before. No audit had listed them.

**Cause.** Past-perfect means that nothing *unseen* can be confirmed below it. A whole audit lists every payment with a yes. A period left out those with too few first yeses to tell them from late votes on an old payment, and still worked the time out from the heads alone.

**Fix.** A period lists those payments by id, with the state `unplaced`. All four listings take their rows without entries from one function.
Lowering the time to the earliest such payment would also have been true. But one that stays stuck is carried for good, so any customer could have stopped the clock.

**Cost.** A row for each such payment, and 32 bytes of scratch space. No digest changes.

**Test.** `a_payment_that_may_yet_be_confirmed_below_the_past_perfect_time_is_listed`.
