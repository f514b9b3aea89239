# `pay` with no reference paid again after it was killed as it ended

Status: fixed

**Found by.** A fixer of the wallet (a model).

**How it showed.** A command that had saved its receipt, and died before it said so, paid anew when it was run again. So did one that timed out, if another command finished its payment first.

**Cause.** Only an open payment counted as one that a command might repeat. Nothing recorded whether anyone had been told.

**Fix.** Before it signs, the command leaves a note in the wallet's folder, and it removes that as its last act. An equal command that finds the note and a final payment refuses, as `repeated`, until `wallet resume` has shown that payment. Refusing only once would let a script that retries pay twice, and a time limit would trust a clock. An entry in the log would have needed a new format.

**Tests.** `a_command_with_no_reference_that_was_cut_short…` in `crates/cli/tests`.

**What it costs.** One small synced file for each `pay` with no reference.

**Why the last instant has no fix.** Closing the wallet and waiting for a canvass used to follow the removal, and could take seconds. The command now exits straight after it.
A kill between those two system calls leaves the same disk and the same output as a success, after which an equal command must pay anew. No program can tell the two apart, whatever its last write is. The result has been printed by then, and a reference closes the gap.
