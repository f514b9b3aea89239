# A row that was paid under another name, and a name that was used for another row

## The problem

A payee and a reference name a bill. [The first guard](repeated-rows.md) covered one way in which the name changes while the bill does not: new words. Testers found the others.
The directory changes the payee. A corrected export changes the amount too. And a staff number keeps the name while the bill changes.

## One rule for the first two

A payment that no row of the file names is *stray*. An unpaid row is refused if it is like a stray payment, and `Likeness` lists the three ways. All of it is read from the wallet's payments, so it holds on any device and from any backup.

| For the directory | Verdict |
|---|---|
| Put a hash of the IBAN in the reference. | Payees would see other references, and files that are half paid would pay again after the upgrade. |
| Keep each IBAN's addresses in the wallet's folder. | A restored wallet or a second device has none. |
| Excuse a stray payment whose address the directory now has for another IBAN. | It spares two departments with one reference. But a directory that was wrong, and has been corrected, looks just so. |
| **The same reference and amount, at any age, for rows that only the directory names.** | Chosen. `--new-since` was the way on at first; now only another reference is. |

My first draft matched whole references. A `NOTPROVIDED` transaction's reference counts that payee's transactions, so it changes when two IBANs gain or lose a common address. Such rows are matched by the message's id.

| For other amounts | Verdict |
|---|---|
| Any recent payment to the payee. | It closes the hole. But it refuses expenses after wages, and any second invoice in a week, so every script would always give `--new-since` the present time, and lose the guard altogether. |
| An amount within 10%. | A guess, like the spellings: a forgotten allowance is more, and a second invoice may be less. |
| **Judge the file as a whole.** | Chosen. One exact repeat makes every recently paid payee suspect, so whoever removes the refused rows does not then pay the corrected one. So does a file whose payees were mostly paid lately, from three up. |

A file of one or two payees whose references and amounts all differ has nothing in common with the first but its payees. It cannot be told from a second invoice, and is paid.

## A payment that is older than its row

This was the first design. [Notes in the wallet](whose-payment-it-is.md) have replaced most of it.

A row cannot have been paid before its day of execution, since the command refuses to, nor before its pain.001 was made. An older payment with its name belongs to another bill, or to an earlier export of this one, and only the user knows which. So the file is refused, and `--new-since` says "first exported then".

- A `CreDtTm` with no offset is read in the earliest zone, UTC+14. A program in Berlin and a container on UTC would otherwise refuse every rerun of a file.
- One that is over 30 s in the future is ignored, and a nearer one is waited for, so that a file's own payments are not older than it.
- `--new-since` only lowers that time. Raising it too would refuse the paid rows of a file that has grown by an equal invoice.
- A file's time of modification was no use: copying changes it.
