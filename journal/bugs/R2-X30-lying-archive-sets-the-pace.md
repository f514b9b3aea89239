# X30. A lying archive could set the pace of the SDK's reading

Status: fixed

**Found by.** A tester of the clients (a model) gave the lead, and the fixer (a model) showed it.

**How it showed.** One archive gave 300 true receipts with neighbours swapped, so that each was checked and saved alone. The wallet took them all from it, in 634 lines and 28 s, while an honest archive's page waited.

**Cause.** A page kept its turn for as long as it settled any point every 500 ms.

**Fix.** Pages take turns of 500 ms, still one at a time. The same test then took 5 s.

**Tests.** "is not kept to the pace of an archive that shuffles its page" in `catching-up.test.ts`.

**Cost.** A liar still gets its share of the turns.
