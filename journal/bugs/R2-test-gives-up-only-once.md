# A test of giving up failed by chance

Status: fixed, in the test

**Found by.** A fixer (a model), on a busy machine.

**How it showed.** `a_shop_with_no_money_gives_a_sale_up_at_its_terminal_and_its_old_copy_too` failed 2 times in 79. The one whose message was kept had no `state` in the answer to its `DELETE`.

**Cause.** A loop of the same calls on real processes got 503 `unavailable` for 3 of 624: "it is not known yet whether the sale is paid or given up". The one that was repeated then said `given_up`.
The shop's guide says to ask again after a 503, and the tests asked once. Why the till could not tell at once was not traced.

**Fix.** The tests' `Shop::give_up` repeats the call after a 503, and after nothing else. What they assert of the final answer is the same.
