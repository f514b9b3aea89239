# A confirmed payment was in no statement with a cut-off

Its rule for false dates [has been superseded](../readers/false-dates-and-cut-offs.md).

**Found by** a tester of readers, archives and settlement (a model).

**How it showed.** A validator's clock had once leapt a year, and a payment's quorum needed its vote. Three `settle --until` runs left the payment out, and said nothing.

**Cause.** The cut ends that log at the leap. The command then fetched the receipt, counted it as found, and dropped it for that one date.
With two such logs it did not even ask, because it measured a payment's wait by the cut's heads.

**Fix.** `CutOff::admits` ignores a date that lies further beyond the payment's timestamp than any payment lives. The rule reads no clock, so it gives the same answer whenever it is run.
The books apply it themselves, ask again about a receipt that is truly late at the very next statement, and return those payments for stderr, with the number that a full statement had no room to ask about.
The wait is measured up to the cut-off.

**Tests.** The two tests of votes' dates in `crates/audit/tests/audit/cut_offs.rs`.

**Cost.** A leap of under an hour cannot be told from a late vote, and delays such a payment by that long. These payments need an archive; without one they are named as stuck, and a plain `settle` takes them.
