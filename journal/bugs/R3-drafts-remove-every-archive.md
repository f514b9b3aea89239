# Three drafts together removed every archive

**Found by** a tester of the operator's tools (a model), once, on real processes.

**Cause.** A validator refused to remove the last archive that was listed, and did not count the removals that it had signed and that were not published yet.

**Fix.** It counts them (`Drafts::check_subject`). A later draft that lists such an archive again takes its removal back.
The rule is not applied when an amendment is taken, since nodes take them in different orders and must end with the same list.

**What remains.** Each honest validator spares one archive, but they may spare different ones. To remove all of k archives, the n − β honest ones must be spread over them with at most n − α for each.
With six validators that takes five archives or more, and operators who each sign all the drafts but a different one.

**Cost.** With two archives, an abandoned draft that removes one blocks the removal of the other, until a third is added or the draft is taken back.

**Test.** `removals_that_are_signed_together_leave_an_archive`.
