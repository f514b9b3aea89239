# A sale that 5de9e3f4 called paid is now expired

Status: open

**Found by.** A tester of the till's fixes (a model).

**Cause.** That release let a payment for a later code pay an earlier one, and saved no ending. The fix of T8 judges the saved order again.

**Why it is open.** No fix was built. Both languages would have to mark the orders that were saved before.

**Test.** `open-bugs/paid-sale-expires-when-this-release-is-installed.py`, which is expected to fail.
