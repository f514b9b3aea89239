# Whose payment it is

## The problem

A tester showed six wrong results within an hour of [the last guard](rows-under-other-names.md). They had one cause: **a time stood in for an identity.**
`CreDtTm` stood for "this file", and was compared with another machine's clock. `--new-since` stood for "the payments that I have looked at", and covered every other one too.

## The rule

A payment is a row's, or is none of its business, only by something that names it: the wallet's note that it had the file before it paid, or the user's answer to a refusal that listed the payment. Otherwise the file is refused.

| To tell a file's payment from an earlier file's | Verdict |
|---|---|
| A better reading of `CreDtTm`. | Impossible. A payment that is 57 s older than its file's time is the file's own if that clock is 60 s fast, and an earlier file's if it is right. |
| Wait until `CreDtTm` has come. | Own payments are then never older, but a zone makes the wait hours long, and a slow clock still passes an earlier file's. |
| The file's id in the reference. | Payees would see it, and half-paid files would pay again after the upgrade. |
| Note each file's hash. | A mended row makes it another file, and it does not say whose a payment is. |
| **Note each bill with its file's id and the wallet's date, before signing.** | Chosen. The wallet's date is compared only with dates that it gave its own payments. It costs 40 bytes for each dated row, and two syncs for each run. |

I had rejected state in the wallet's folder, since a backup or a second device lacks it. That holds for what prevents a second payment, which still reads only payments. The notes only decide between "paid" and a refusal.
A note has a date because a wallet from a backup may note a row as unpaid, and then learn of last month's payment.

**What is left.** For a payment with no note, only dates exist. To refuse them all would refuse every rerun on a second device, from a backup and after the upgrade. So such a payment counts unless it is older than the file says, in the machine's zone if it names none, and a time in the future is believed.
A clock that is ahead then costs a refusal. One that is behind lets an earlier file's payment pass if that was made within the error. A mark of the file inside the payment would close this, and is a change of protocol.

## What an option may excuse

- `--new-since` had three jobs. It now only moves the start of "recent". The rule for a changed directory ignores it, since that rule is all that protects an unchanged file.
- A refusal lists every payment that its advice would excuse, however many. It gives no advice while some row could not be compared.
- A row that was paid before the time is in no such list, since it is not stray. It is noted with the time, so that rewording it later is refused.
- "These are the same bills" is `--same-bills`. It takes a hash of the file, since a script would keep a bare flag for next month.
