# One stale archive made a resumed reader lose a payment

**Found by** a tester of the bank's fixes (a model). A8's fix was incomplete.

**How it showed.** As A8, with one archive cut off from the validators, and the other two half a second from the reader.

**Cause.** The reader counted denials, not who gave them. The near archive denied the payment three times before the others were connected.

**Fix.** A sweep's question stands until most of the archives have each denied it.

**Test.** `one_archive_that_denies_a_payment_again_and_again_does_not_speak_for_the_others` in `crates/reader`.

**Cost.** While such a payment waits, the past-perfect time needs most archives, where one was enough. An archive that is behind still denies, so one of those that answer must be current.
