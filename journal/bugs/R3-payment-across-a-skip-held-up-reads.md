# A payment that straddled skipped history held up its accounts' reads for good

- **Found by:** the whole test. The story `history-is-skipped-as-documented` failed in some runs only, and looked like one more test that goes by the clock.
- **Cause:** an archive had just learned to count a hidden yes from each possible liar when it asks whether a payment may be final. A payment whose other votes lay in a skipped stretch then stayed "may be final" for ever, and every read of its accounts waited for it.
- **Fix:** hidden votes are not counted for a payment that the horizon covers. The page already says that it may lack such payments.
- **Test:** `a_payment_that_the_horizon_covers_holds_up_no_read`.
- **Lesson:** a story that fails now and then may be right. This one needs a payment in flight at the moment of the skip.
