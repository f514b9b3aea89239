# An outage of over an hour moved a payment into an earlier cut-off

Its rule for false dates [has been superseded](../readers/false-dates-and-cut-offs.md).

**Found by** a tester of the operator's tools (a model). M11's fix brought it.

**How it showed.** A payment lacked one vote at the cut-off, and was confirmed in a later round 62 minutes on. `settle --until` left it out before that, and took it afterwards. Every clock was right.

**Cause.** A vote that was dated over a lifetime after its payment counted as falsely dated. That holds only in the first round, since later ones have no deadline. An hour's silence in a log was likewise taken for a leap.

**Fix.** In a later round a date is false only if it is that far after the present. Logs that have leapt speak only for a receipt of the first round, and if most logs seem to have leapt, that was an outage.

**Test.** `a_later_round_is_after_the_cut_off_however_long_the_outage_unless_its_date_has_yet_to_come` in `crates/audit`.

**Cost.** If a later round needs a falsely dated vote, two runs differ when that date passes between them. The signed records are the same as after an outage.
