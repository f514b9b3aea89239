# H19. Another bank keeps a payer from being paid back

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

This is one of the three bugs under H19.

**How it showed.** Behind 50 payments of one cent a second, from ascending keys, a mistaken 700 had not gone back after 45 s.

**Cause.** Pay-backs went in the order of their payers' keys, and began again from the lowest only after the highest.

**Fix.** Paying banks take turns, and so do each bank's payers. A round leaves out the payments that came after it began.

**Tests.** `bank: no_bank_and_no_payer_keeps_another_from_being_paid_back`. In `bank/pay-backs-starved` the payer was paid back after 7 s. On a machine with a load average of several hundred it still
took over 45 s, since each pay-back waits for its marker's writes. The Rust test has not been run without the fix.

**Cost.** None.

**What remains.** A bank that makes new payers faster than they are paid back delays its own customers by the length of that queue, and no other bank's.
