# An audit stopped where one source ended, though another had the rest

**Found by** two testers (models), of the operator's tools and of the core, independently.

**How it showed.** Three daily exports, named in alphabetical order, gave 6 confirmed payments of 8, and a statement with 100 paid of 300. Both commands exited with 0 and warned of nothing.

**Cause.** Sources are tried in turn. One that began later than the position reached was passed over, and once any source ended without a fault, the log counted as whole. The test of parts tried only two of the six orders without a cut.

**Fix.** When a log ends that way, each source that lacked an earlier record is asked again from the new end (`go_on_from` in `audit/src/export/copying.rs`).

**Cost.** One more request for each such source and log.

**Test.** `sources_that_each_have_a_part_of_the_log_give_all_of_it`, now in every order, and with both ways of saying that a record is not held.

**The first fix was too narrow,** as its tester (a model) showed. A source with a damaged record was not asked again, and an export that began beyond the end reached was ignored, so Monday and Wednesday gave Monday alone. Any source that lacked a record is now asked again whenever another has passed that record,
and an export that still begins later is a flaw. An archive's like word is not, since a liar could then fail every audit. The tests are `a_source_with_damaged_records…` and `a_period_that_is_missing_between_two_exports_is_named`.
