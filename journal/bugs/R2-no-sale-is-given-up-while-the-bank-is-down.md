# No sale is given up while the bank is down

Status: open

**Found by.** A tester of the till's fixes (a model).

**Cause.** A notice needs an allowance, which a shop that has only received does not hold. Giving up answers 503 meanwhile.

**Why it is open.** No fix was built. It costs only time.

**Test.** `open-bugs/no-sale-is-given-up-while-the-bank-is-down.py`, which is expected to fail.
