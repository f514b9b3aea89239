# An audit stopped where one source ended, though another had the rest

**Found by** two testers (models), of the operator's tools and of the core, independently.

**How it showed.** Three daily exports, named in alphabetical order, gave 6 confirmed payments of 8, and a statement with 100 paid of 300. Both commands exited with 0 and warned of nothing.

**Cause.** Sources are tried in turn. One that began later than the position reached was passed over, and once any source ended without a fault, the log counted as whole. The test of parts tried only two of the six orders without a cut.

**Fix.** When a log ends that way, each source that lacked an earlier record is asked again from the new end (`go_on_from` in `audit/src/export/copying.rs`). A source that gives something is not asked a third time, so a live one is not followed for ever.

**Cost.** One more request for each such source and log.

**Test.** `sources_that_each_have_a_part_of_the_log_give_all_of_it`, now in every order, and with both ways of saying that a record is not held.
