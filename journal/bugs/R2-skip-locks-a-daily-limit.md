# After a skip, an account with a daily limit cannot pay

Status: open. `open-bugs/skip-locks-an-account-that-has-a-daily-limit.py` shows it.

**Found by** a tester of the core (a model).

**Cause.** The day's allowance begins at what the books show as used, which lacks the account's lost payments. It is short by their sum on every day.

**Options, none built.** The holder's word for that sum would let it widen its own limit. The operator's word would count twice if the history turned up.
The wallet still has the receipts, so it should hand them in whenever its bank's `paid` is less than its own, as it does with releases. That would mend the balance too.
