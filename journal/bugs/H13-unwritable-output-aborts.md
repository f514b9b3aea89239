# H13. Output that could not be written aborted nodes and commands

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A node aborted at its next log line once its log's disk was full. `pay > /dev/full` paid, and aborted before it wrote the
receipt. One node's answer of 70,000 characters aborted `status`.

**Cause.** The standard printing macros panic on an error, and the logger used one to report its own. A column's width came from a
stranger's text.

**Fix.** The program has printing macros of its own under the same names. A command does all its work and then exits with 1, and `wallet
watch` stops at the first line that fails. The logger drops what it cannot write. Cells are cut at 256 characters, and a probe reads at most
1 MiB.

**Tests.** `output::a_node_serves_and_a_payment_gets_its_receipt_with_nowhere_to_print`, and `a_stranger_s_long_text_is_cut_short`.
`known/unwritable-output-aborts`, `wallet/closed-output-aborts` and `known/status-aborts-on-a-long-answer` showed the bug, and now pass.

**Cost.** None.
