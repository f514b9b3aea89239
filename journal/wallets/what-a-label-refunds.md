# What a label refunds

**Problem.** The first refund by label looked for the refund's number among all of the sale's payments, and otherwise took the payment that stood for the sale.
A tester (a model) found four ways in which that misdirected money. They have one cause: a refund in the log names a payment and a number, and no sale.
With two payments, "the duplicate was given back by hand" and "the sale was refunded, and then paid again" leave the same receipts. Only the order of hearing differs, and tills do not agree on that.

**Options.**

- Mark a sale's refunds in their reference. That answers every case, but changes a format, and earlier refunds have no mark.
- Remember in the till's folder which refunds were by label. An old copy or a second device would pay twice.
- Allow a number that no payment has used. The first call is then safe, but its repeat is ambiguous again once both payments are empty.
- Let a label stand for a payment only when there is just one that it can mean. Chosen.

**The rule** is `Sale::to_refund`, and `toRefund` in the SDK, with 22 cases in `vectors/refunds.jsonl`. Set aside each payment that was turned down or given up, or that the bank returned in full.
If one is left, the label means it, and the wallet's guards for that payment do the rest. If several are left and none is refunded in full, the duplicates go back first.
Otherwise the answer is `paid_twice`. The refund's number plays no part.

Rust pays the duplicate back within the call, since `refund` runs with no till. A till of the SDK that can refund is already paying it back, so it only says to try again.

**Cost.** After `paid_twice` the shop must name the payment. A repeat of a whole refund gets that answer too, if the code has been paid again since.

**Wrong guess.** That a number which is found on some payment of the sale was the sale's.
