# A liar's first record keeps its log out of audits, and out of nothing else

Status: fixed

**Found by.** A tester of the fixes to archives.

**How it showed.** Both archives confirmed a payment by four honest votes and a liar's. An audit of an archive's cut still had it pending 24 s later.

**Cause.** The liar's record 0 named a predecessor. The audit ended its log there. Readers and archives counted the log, since no kind of evidence covers that, and so [never sent the payment again](N-check-forkers-votes-stop-resending.md).

**Fix.** The audit's special case is deleted: nobody checks what record 0 names. Two different first records are a fork, as before.

**Tests.** `a_log_counts_whatever_its_first_record_names_as_its_predecessor`, and the script `reader/liars-unlinked-votes-stop-resending`.

**Cost.** None.
