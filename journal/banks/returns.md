# A return is a refund that the bank signs

**The problem.** In a trial as a bank, sending a fraud victim's money back took six improvised steps, and it arrived as an unrelated payment. Neither bank's books linked it to the original, and the shop's till still called the sale paid.

| Option | Verdict |
|---|---|
| A withdrawal, and then a payment from the treasury | Two payments can be half done, and the second is not from the original's payee, so no till or wallet would count it. |
| A new kind of reference | Every till, wallet, archive and statement would need a rule for it, in two languages. |
| A pay-back with the number 0 | That says that all of the payment is owed, so a till would pay back the rest after an unfreeze. The bank's books also take it for a payment that was never credited. |
| A number that is kept for banks | A holder can write any number. The highest one would also leave wallets no next number. |
| **The payment's next refund, signed by the bank** | Chosen. No client changed, and events and statements already linked a pay-back to its original. |

**Why it happens once.** It is a payment on the customer's own line, as a withdrawal is. Validators confirm it only if the bank knew all that the account had paid before, which includes every refund and any earlier return. So a bank on old disks cannot return a payment twice, or beyond what the holder has left unrefunded.
For the same reason a refusal is given only once everything on that line has ended: an earlier attempt might otherwise be confirmed after a `not_frozen`.

**The books did not know of refunds.** They now keep two rows for each: a mark, so that it counts once and is never itself returned, and a total for the original. Books of an earlier release get those from one reading of the journal.
If both copies of the journal have lost the record of an old refund, the total lacks it.

**A wrong guess.** The total was first kept by account and original. But anyone can write a pay-back's reference on a payment to anyone, so a holder could have "refunded" the money to an accomplice, and blocked the return. The total is now kept by payee too, and only the original payer's counts.

**Not built.** The amount must be given, since "all that is left" would mean something else when the order is repeated. A second return of one payment, for money that reaches the account later, would need a name for each.
