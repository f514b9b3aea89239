# One flipped bit let another journal overwrite the only good copy

*What it left open is closed by [a later rule](../banks/unproven-tails.md).*

**Found by** a tester of the operator's tools (a model). It is what W5's fix left.

**How it showed.** A bank's mirror was put back from before a restore, and in the good copy the first header after the fork had a flipped bit, or was zeros.
The bank logged a repair, and copied the wrong journal over the good one.

**Cause.** `mirrored/kinship.rs` looked for a file's later headers only where the other journal has its own, and doubted a file only after a read error.

**Fix.** It searches all that follows a file's last linked header. A whole header there whose place, link or checksum does not fit the other file shows a fork, and nothing is written.
If the damage covers every header after the fork in either journal, no header tells the two apart, and the damaged records are still mended from the other copy.

The same tester saw that a refusal advised emptying a folder which could hold the only readable records. That message, the one for a single damaged log, and the manual now say to move it aside.

**Tests.** In `crates/store/tests/sectors.rs`, `damage_that_hides_a_fork_lets_neither_log_be_written_over_the_other` and `no_refusal_advises_destroying_a_copy` failed without the fix.
`a_payload_that_looks_like_another_log_does_not_keep_its_header_from_being_mended` guards against refusing too much.
