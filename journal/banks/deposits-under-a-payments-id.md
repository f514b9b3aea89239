# A deposit under a payment's id

**The problem.** Such a deposit and its payment count once. The books credited whichever came first, and a restored bank meets them in another order. So [its balance](../bugs/R3-deposit-under-a-payments-id-swallows-the-payment.md) could differ, and so could
[which event has the credit](../bugs/R3-restored-bank-has-its-core-book-a-payment-twice.md). The options were judged by reasoning, and only the chosen ones were built.

## The balance

| If the amounts differ | Verdict |
|---|---|
| The larger counts | It needs an event that credits a part of its amount, which no core system expects. |
| **Both count** | Chosen. Each event is then what it would be without the other. The bank refuses such a deposit whenever it can know of the payment. |

A journal's record says how it was counted, and a replay obeys that. So books that are rebuilt from an earlier release's journal do not change. A restore from the archives [credits what that release had swallowed](../bugs/R3-restore-changes-an-older-releases-balance.md).

## The events

A deposit alone must be credited, and so must a payment alone. A restored bank shows each before it knows of the other. So if both exist, the event that has the credit depends on the order, unless there is a third event or the stream waits.

| Option | Verdict |
|---|---|
| Give the deposit's event the payment's id | A core would skip the payment's event, and with it the debit if the payer is at the same bank. |
| Credit both, and add an event that takes one back | After a restore, that event would be new for every pair of an earlier release, so the core would debit money that it never credited twice. |
| The deposit always wins, and a restored bank shows no event until it has all deposits | The stream must also stop at a payment while a deposit for it is in flight, and earlier pairs, which the payment won, need a mark. |
| Refuse every id that the books do not know | Exact. But it refuses a bank that names its deposits by SHA-256, and the manual's steps for a bank that is added anew. |
| **Make no pair that can be foreseen** | Chosen. The bank polls the archives, and signs nothing for a payment that it has credited. |

**What is left.** A pair still arises if the operator deposits for a payment that is not final yet, or that the archives have lost, and that payment comes later. The balance is right in any order.
A core books it twice only if the bank loses both disks before the core has saved the payment's id, and then meets the payment first, although the archives list the deposit first.
