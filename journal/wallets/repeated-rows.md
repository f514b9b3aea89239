# A batch judges a repeat by payee, amount and time

## The problem

A payee and a reference name a bill. Offices export a file again, and the references come out otherwise. About 900 lines tried to tell that from the text:
code pages, month names in six languages, spreadsheet serial numbers, rounded digits and the stumps of cut files. Each round of testing found another spelling, and each new rule refused some honest file
([a counter of 16 digits](../bugs/R2-AH2-numbered-pain001-is-refused.md) was refused every tenth run).

A last test paid eight bills, each twice under two references that an office might produce, such as `wage Jan 2027` and `wage January 2027`, a mended typo, or a pain.001 with `NOTPROVIDED` and a new `MsgId`. Seven of the eight were paid twice, with exit code 0.
[An earlier entry](../bugs/R2-spellings-that-no-list-has.md) had already shown that no rule about text can be whole. Its wrong guess was that a window of days "refuses daily pay", as if that were worse than paying twice. A refusal names its way on, and a second payment does not.

## Options

| Option | Result |
|---|---|
| More spellings | 1 of 8 caught, and the other seven differ in words. |
| A mandatory row id | It moves the problem to the id, which exporters number anew. pain.001 files with `NOTPROVIDED` have none. |
| Remember files by hash | A file that is saved again has another hash, and a restored wallet has none. |
| Same payee and amount within five days, with `--force` | A script would always pass `--force`, and then nothing guards its rerun. |
| **The same, with `--new-since TIME`** | 8 of 8 refused. The option waives only what came before the time, so the same command line refuses a respelled rerun. |

Five days cover a long weekend, and let weekly pay pass even a day early. The cost is that a respelled file which is run later pays again, where the old rules caught some spellings at any age.

## Details that needed a decision

- **Another device, or a restored wallet.** The rule reads only the wallet's payments, which a wallet relearns from the archives, so it needs no state of its own. If the archives are silent, the first new payment collides with the unknown one and dies.
  The wallet then learns, answers `Outdated`, and the rows are compared again before anything else is signed.
- **A row whose own payment is open** is compared too. The old code compared only rows with no payment. But an open payment that dies is signed again, and a killed run's row then escaped the comparison.
- **A fast clock.** A clock that is six days ahead sees no recent payment. Its first payment is dated ahead and called off, and the wallet then pays with the archives' time, which would be a second payment.
  So the batch asks the archives for the time first, and a correction of the clock later on counts as learning, like an adopted payment. The archives' time is never used to move the window forward, since one liar could then switch the guard off.
- **A slow clock** only widens the window. Validators take a payment for at most an hour after its date, so dates are that exact. A receipt's timestamp is more exact, but costs a verification for each payment.
- **A time in the future** for `--new-since` is refused, since it is `--force` again. A first version allowed 30 s of slack by the machine's clock. A tester then paid twice with a time 25 s ahead, and with a clock that was 10 minutes fast,
  because the first run's payments were dated before the time. Now nothing is signed until the wallet's own date has reached it.
- **Payments that went back in full** do not count, or the advice for a bounced wage, to give it a new reference, would be refused. If the archives are silent, the payment counts.
- **What a cell means must never change,** because the reference is the bill's name. One such change had happened: `'maj 27` was once paid with its apostrophe, and later without. The spelling rules had hidden that, so a marked row is now also looked up with its apostrophe.
- **`1.2E+11` is still refused.** That is no guess about a repeat: every month's long number becomes the same text, so a new bill would be reported as paid before.

## Two files that were read wrongly or refused

`3250,EUR` under the heading `Amount` was paid as 32.50. Telling `Amount` from `amount` would have kept programs' files working, but a clerk may type either. So `amount` beside a currency is refused, and `amount_minor` says the unit. A list of headings for the currency missed `Curr` and `Unit`, so any cell that holds its code or sign counts.

A last row with no line end was always refused, and Google Sheets saves every file so. A reference that is cut is now paid as it stands, since the guard refuses the whole file afterwards. Only a cut that could change the amount, or hide a currency or a day, is refused.
