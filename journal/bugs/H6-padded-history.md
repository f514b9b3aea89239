# H6. Liars' forgeries stopped an account's restores and refunds

Status: partly fixed

**How it showed.** Three liars stamped 129,024 forgeries in one account's name, and its restore gave up among the empty pages.

**Cause.** A payment is listed under its payer before it is checked. Forgeries were dropped only at a checkpoint, which may be 256 MiB away.

**Fix.** A checkpoint is started early when over 4,096 payments have had a second to get an honest stamp, and have none.

**Tests.** `many_forgeries_leave_a_history_within_seconds`. `bank/padded-history` went from BUG to ok.

**Cost.** Liars can cause a small checkpoint each second.

**What remains.** A history holds the forgeries of the last few seconds. `liars_fresh_forgeries_do_not_lengthen_a_history` is expected to fail:
after two liars have stamped 3,000 each, twelve empty pages of 500 come before the account's one payment. A wallet gives an archive no more
patience for an empty page. The budgets let 29 liars bring some 7 MiB a second, and eight times that at once. One thread checks them, so they could
outrun it. Whether that makes a restore give up was not tried.

No fix was tried. One would be to list a payment under its payer only once its bundle has an honest stamp, or its signature has been checked.
A liar's [copies](H4-repeated-stamps-and-copies.md) of true payments slow a history too.
