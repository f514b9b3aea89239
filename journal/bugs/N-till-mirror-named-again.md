# A till that was given its mirror again paid nothing back, and went back to an earlier expiry

Status: fixed

**Found by.** A tester of the clients. The expiry was found by reading.

**How it showed.** A shop lost its folder, started its till, and then named its mirror. A late payment for one of the mirror's requests went back only after the till's next restart.
And a label that had been opened again meanwhile took the mirror's earlier expiry, so it could expire while its customer was still shown time.

**Cause.** The queue of pay-backs read the mirror's name only at its start. Of two records of a label, one was taken whole.

**Fix.** One mark covers the mirror and reopened requests, and the queue starts again when it changes. The SDK is given its mirror at its start, and did that already.
In both, two open records are joined: the later expiry, and the payments of each.

**Tests.** `a_till_that_is_given_its_mirror_while_it_runs_drops_no_pay_back`, `a_label_that_is_opened_again_before_its_mirror_is_named_keeps_the_later_expiry`, its like in the SDK's `outcome.test.ts`, and `wallet/mirror-named-again-returns-nothing`.

**Cost.** None that is known.

**What remains.** A label has one record. If it was opened again for *another amount* before the mirror was named, only the record that has come further is kept, and a payment for the other counts as unrequested.
