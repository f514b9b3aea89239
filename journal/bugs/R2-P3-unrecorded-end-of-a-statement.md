# A restored bank changed an earlier release's statement that ended before another

**Found by** a tester of the operator's tools (a model). It is what O5's fix left.

**How it showed.** `5de9e3f4` gave a statement, and then one with an earlier end, which closed at 1,000. After the upgrade and the loss of both disks that closed at 6,000, with 200.

**Cause.** That release journaled only an end that was later than all before it. The others got no order, so a restored bank took them for new.

**Fix.** Before it orders the ends that it knows, an upgraded bank gives the order `Unrecorded`, with the last of them. A journal that meets this order before it has booked that far is not the one that
gave the statements. It answers 409 `other_journal` for a boundary in between that has no order, if any line is near enough to have changed sides.

The old figures themselves cannot be given: nothing says which ends were asked for, so that would take an order for every line's time.

**Test.** `only_a_restored_bank_refuses_an_end_that_an_earlier_release_may_have_given_without_a_record`.

**Cost.** A new kind of order, which older programs cannot read. Such a restored bank also refuses old boundaries that nobody had asked for. The statements' index is built again, once.
