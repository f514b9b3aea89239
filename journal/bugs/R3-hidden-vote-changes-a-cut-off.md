# A liar's hidden vote made two banks' statements differ

**Found by** a developer (a model), by reading. It was pinned as an open bug.

**How it showed.** A payment had four of five votes in the logs. After one bank had settled, a liar signed the fifth outside its log, with a date before the cut-off. The next bank found that receipt at an archive, and settled the payment.

**Cause.** A receipt counted by its dates.

**Fix.** Only votes in the logs count for a cut-off. [The decision](../readers/cut-offs-by-the-logs.md) has the options and the cost.

**Tests.** `a_hidden_backdated_vote_between_two_runs_does_not_give_two_statements`, unchanged and no longer expected to fail, and `a_cut_off_needs_no_archive_and_a_payment_with_a_hidden_vote_is_settled_once_the_logs_complete_it` on real processes.
