# Three faults in what earlier releases stored

Each was looked at again, by reading and reasoning. None can arise at a bank that only the present release has run. No code changed.

**A payment to the treasury within 30 s of a restore's end stays with the bank.** The cause is `kept_until`, which only an earlier release's completed skip of lost history sets. It lies 30 s ahead, since a payment may be dated so far ahead.
A present restore has no such window, which `a_payment_to_the_treasury_just_after_a_restore_goes_back` shows. For an old skip, a payment's timestamp could show that it came after the skip, and so that no lost order paid it back.
But the manual has told those operators to return such payments themselves, and the books cannot see that. Paying them back now could pay them twice.

**At a bank that skipped, a never-opened address keeps a payment, and a replaced key counts again.**

| Idea | Why not |
|---|---|
| Take a payment under a later generation as a sign of a lost order | Those payments lie in the same lost history, and no later one can exist, since the bank gives no such allowance. |
| Probe each account with a cancel under the books' generation | Silence is the only sign of a revoked generation, and proves nothing. It would not name the right key either. |
| Give no pass for an account that has had no order since the skip | That is nearly every customer of the bank. |
| Go on from a floor at the address with the lost pay-back | That is the guess which [was removed](leaving-a-lost-line.md), since it can pay back twice. |

**A statement of a bank that `5de9e3f4` upgraded lists a payment twice.** [The first look](a-line-that-is-listed-twice.md) rejected dropping the line, since every later checksum would change. That can be avoided: keep the line in the checksums, and leave it out only when a statement is written.
But the line can be told from a true one only by the deposit that follows it, which may come months later. Each statement up to that payment would then open with another balance than it was given with. That trades one wrong line for statements that change, so it stays.

**A lead beside these: one run of the lab ended with "BOOKS DIFFER".** It was not reproduced. By reading, the lab counts a merchant's onward payment only once it has the receipt, and stops waiting for those when none comes nearer.
Such a payment is still being sent, so banks and statements may have it while the lab's own sum does not. A report with `spent_again_confirmed` below `spent_again` would show that.
