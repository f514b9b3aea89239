# H6. Liars' forgeries stopped an account's restores and refunds

Status: partly fixed

**How it showed.** Three liars stamped 129,024 forgeries in one account's name, and its restore gave up among the empty pages.

**Cause.** A payment is listed under its payer before it is checked. Forgeries were dropped only at a checkpoint, which may be 256 MiB away.

**Fix.** A checkpoint is started early when over 4,096 payments have had a second to get an honest stamp, and have none.

**Tests.** `many_forgeries_leave_a_history_within_seconds`. `bank/padded-history` went from BUG to ok.

**Cost.** Liars can cause a small checkpoint each second.

**What remains.** A history holds the forgeries of the last few seconds. One thread checks them, so many liars at their full budgets could
outrun it. That was not tried.
