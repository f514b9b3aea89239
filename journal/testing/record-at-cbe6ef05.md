# The record and the fault scripts after the last fixes, at cbe6ef05

A model that wrote none of the product ran this, on optimised debug builds. **The books were exact in all three records, and no confirmed payment was lost or paid twice.** Two events of tills were wrong.
Two networks shared eight cores of a machine whose load average was 20 to 610, and a compiler ran there at the lowest priority during runs 601 and 602. So no promise of time is shown to hold.

## The record

It is [the last record](record-at-9248b818.md), with the same seeds and options. Each ran once. Runs 603 and 605 were not made.

| Seed | Confirmed | Faults | Wrong | Over 1 s |
|---|---|---|---|---|
| 601 | 14,244 | 115 | One exit code | 2 of 475 payments (1.1 s), 4 of 38 credits (up to 4.1 s) |
| 602 | 3,130 | 145 | Two events | 2 of 12 credits (up to 4.3 s) |
| 604 | 17,613 | 80 | None | 1 of 284 payments (1.2 s), 1 of 19 credits (1.6 s) |

- **Two events (KW3, open).** Each is of a sale that was paid twice, at a shop with two tills that have the key. Just one payment stayed each time. In the first, a till called both payments `paid`.
  In the second, a till that never failed had both, and called one `paid` and the other `doubtful`. The daily limit held up its pay-back, and the other till then returned the one that it had called `paid`.
- **One exit code (open).** `follow` takes signals only after it has asked for amendments, as at `71bb985d`. SIGTERM 1.3 s after its start ended it by the signal, before any output.
- **Leads.** Ten reads of a bank had no `horizon` and lacked a payment dated over 1 s earlier. None lacked what a wallet had been told was final. In the two that we traced, the payment was still pending while witnesses were held up.
  Of 425 payments that were timed to a till, 258 reached it later than 1 s, which we did not trace. Of 6,032 answers to payers, 157 were `unknown`.

## The scripts

Of the 24 scripts of faults, 22 passed. One needs the deleted skip of a bank. The one for a lost index needs 1.2 million payments, and was not run. Of the 93 scripts of bugs, 90 passed. One control was run, that of the last row.

| Script | Outcome |
|---|---|
| `request-never-ends-after-lost-history` | It fails. That is AJ1, as at `71bb985d`. |
| `one-accounts-split-votes-end-late` | The gateways shed its load. In a second run it failed, with 7.7 s where 5 are promised. It fails at `71bb985d` too. |
| `daily-limit-locks-an-account` | No verdict, twice: the payment beat the limit, which the rig now orders only after a refusal and a read. A copy that reads the generation first passed with three delays, as did the control. We did not show that its payment was signed before the limit. |

## Changed tests, read by a model that did not write them

| Change | As strict? |
|---|---|
| The simulator's operator vouches (`cbe6ef05`) | **No, in one narrow case.** The four seeds show a real wait, which the promises now name, and the product is unchanged. The operator never acts in seeds 0 to 299 with wallets. With a planted bug that forgets excuses, 11 of 100 seeds fail, and the operator acts once in the others. |
| A paid sale may name its payment later (`5355fa31`) | The name must still be right. **These tests no longer require it in the first answer,** even with every archive up. |
| `split` ends the wait after a deadline (`5355fa31`) | Slightly weaker: that helper no longer demands a final answer for a late payment. |
| The cancelled refund (`5355fa31`) | The assertions are the same, but **the fault is milder**: the merchant is cut off and no validator is paused, and the refund may be tried again. |
| A bill repeated while archives are frozen | It is as strict about paying once. With most archives frozen it now demands `unknown` and the same id, where it demanded success. The changelog lists that break. |
| The simulated shops' lagging archives claim no freshness | The model is milder, and the judge stricter. With the old model and without the new fifth rule, seeds 0 to 4,999 still pass, so the change hides nothing from the older rules there. |
| Settling while keys change (`dfe04e5f`) | Yes. The refusal that it allows was in the manual at `71bb985d`, and equal statements are still demanded at a quiet cut-off. |
| A receipt posted twice (`538b6ca6`) | Yes, about counting once. That the bank holds the payment is replaced by its refusing every read. |
| `497e07e9`, `2109651a`, `2f18a19f`, `be93939b`, `50ecc72f`, `1ba58d6f` | Yes, or stricter. |
| The scripts' rig adds `replaces` | No assertion changed. It adds two requests before an order, which can lose a race, as above. It must not carry a late copy of an order. |
| The cut-off validator's wallets go through the relay | Yes. The judge is the same, and the cut is now whole, as the script says. |
