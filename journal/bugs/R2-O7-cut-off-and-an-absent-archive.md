# A cut-off left out a payment whose receipt was at archives that were down

**Found by** a tester of the archives (a model).

**How it showed.** Two archives took a receipt with a liar's hidden vote, and stopped. The third had only a late quorum. One cut-off owed 777 and then 0, both with exit 0.

**Cause.** `settle` took an archive's silence for "no receipt".

**Fix.** One archive may have the only copy of a receipt, so only the word of all of them shows that there is none. The books name the overdue payments that β hidden votes could have made final in time.
`settle --until` refuses unless each is dead, has a timely receipt, or has an answer from every listed archive. It asks with `before`, and gets each archive's earliest quorum of any round.
Such a transfer is asked about at every cut-off. A cancel, a payment of format 1 or a lost one may never end, so it holds up only a statement that has news of it.

**Tests.** `a_cut_off_waits_for_an_absent_archive_just_while_a_receipt_that_only_it_has_could_change_the_statement` and `a_receipt_for_a_cut_off_has_the_earliest_quorum`.

**Cost.** While a payment was stuck near its quorum at the cut-off, one archive that is down, behind or lying holds the statement up, and so does a `--from` that leaves one out. The banks can still agree on a cut.

**What no fix can reach.** A vote that is cast or handed in between two runs, with a date before the cut-off or one that has leapt, makes them differ. The signed matter is the same as if it had been cast in time and hidden.
Refusing would mean refusing for ever every cut-off at which a payment lacked one vote. Ignoring such receipts would keep a final payment out of every cut-off. It is still in just one statement of each chain.

**What is left for its cost.** A payment that had waited under a second is not asked about, so a hidden vote puts it into the next statement, against D55. Otherwise every cut-off under load would need every archive.
`open-bugs/cut-off-misses-a-receipt-of-its-last-second.py` shows it.
