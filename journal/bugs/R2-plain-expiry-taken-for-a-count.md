# A plain expiry was taken for a count of removals

- **Found by:** a tester of the fix of [KS1](R2-KS1-removed-node-uses-passes.md) (a model). The report was lost, and a fixer (a model) worked the fault out from an unfinished fix. The fixer found the whole seconds.
- **How it showed:** `tallyline pass` refused 1 of 3,000 passes from a bank of the last release, saying that a node had been removed. And after a removal, a fresh pass that an auditor's own program had signed got 401, since it expired on a whole second.
- **Cause:** any expiry in the first millisecond of a second was a count.
- **Fix:** only 1 to 999 µs after a whole minute is one. No clock of seconds or milliseconds gives that, and one of microseconds does once in 60,000 times. A client then asks for another pass. None of 3,000 was refused.
- **Test:** `neither_a_round_expiry_nor_the_clock_of_an_earlier_release_is_taken_for_a_count` and the SDK's `pass.test.ts`.
- **Cost:** a pass lasts up to a minute less. Whole hours would make the mistake 60 times rarer, but take up to an hour from every pass.
- **What stays:** delivery nodes answer that one old pass in 60,000 with 503, so a till of the last release has only the archives until it renews.
