# A stuck order set the bank's calendar back

**Found by** a tester of the bank (a model), as a lead.

**How it showed.** In a test, a receipt that came ten minutes late left the calendar ten minutes slow until the next order. Dates, horizons and daily limits go by it.

**Cause.** Votes were taken to have been cast when they came.

**Fix.** They were cast between the sending and then, and the calendar is moved only as far as that requires.

**Test.** `a_receipt_that_was_long_on_its_way_does_not_set_the_calendar_back` in `crates/bank`.

**Cost.** None.
