# A small reader took minutes to fetch what it had to forget

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** In `control` of [the check](../testing/check-after-first-fixes.md), on an overloaded machine, a reader with 16 MiB forgot undecided payments, and fetched their
receipts at about 900 a second. It still lacked 30,222 of 322,506 over two minutes after the last receipt.

**Cause.** Ids that find no room in memory wait in a scratch file. Each batch that was taken from there waited another second, as if it were new, and only a few batches had room to wait
at once. A payment with no receipt then added a pause of a second whenever it was the only one due. So timers set the rate, and not the archives.

**Fix.** Ids from the file go straight into the next question, to fill what new payments leave of it.

**Tests.** `what_a_small_reader_had_to_forget_is_fetched_as_fast_as_archives_answer` has 100,000 such payments, in virtual time. Before the fix 65,546 were still lacking after ten seconds.

**Cost.** None. A reader still has one question out at a time.
