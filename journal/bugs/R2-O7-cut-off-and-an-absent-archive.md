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

## A payment of the last second

**How it showed.** A payment became final with a hidden vote under a second before the cut-off. `settle` had it while the sixth validator was down, and left it out afterwards.

**Cause.** To spare cut-offs the need for every archive, a payment that had waited under a second was not asked about.

**Fix.** Every payment within β votes of a quorum is asked about, whatever its age.

**Rejected.** Asking about young payments, but going on without an absent archive. That passes the story, and is the first bug again.

**Test.** `a_payment_that_a_hidden_vote_made_final_in_the_last_second_is_asked_about`. As first written it passed without the fix: two logs had no record before the cut-off, so the payment counted as overdue anyway. Now they have one, and it fails without the fix.

**Cost.** A busy network nearly always has such a payment. So there, `settle --until` needs every archive, and refuses a `--from` that leaves one out. Payments, `settle` without a cut-off, and `--cut` do not.
