# AD1. After a skip, a payment to a treasury does not go back

**Found by** a tester of the bank (a model).

**How it showed.** A bank that had paid back payments to its treasury lost both disks and the history, and was restored with a skip. A new payment of 500 to the treasury had not gone back after 26 s.

**Likely cause, by reading.** The lost pay-backs used the low points of the second account's line. `count_paid_back` raises the floor only for a `went-back:` deposit.

**Open.** No fix has been tried. It was seen once, and has no test.
