# A second payment undoes a partial refund

Status: open

**Found by.** A tester of the till's fixes (a model).

**Cause.** A till that hears the second payment first keeps that, and returns the rest of the one that another folder has partly refunded.

**Why it is open.** No fix was built. Preferring the partly refunded payment is not enough: the till has already passed the other as owing nothing, so both would stay.

**Test.** `open-bugs/second-payment-undoes-a-partial-refund.py`, which is expected to fail.
