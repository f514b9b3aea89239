# Damage that no later header vouches for is not mended from the other journal

**The problem.** A bank's two copies of its journal can be different logs, if one was put back from before a restore. A repair looked for a header that contradicts the other copy.
If damage covered every header after the fork there was none, and the other journal's records were written over the damage. [An earlier fix](../bugs/R2-N21-one-flipped-bit-mixes-two-journals.md) left that open.

**The plain rule, and why it is not enough.** "Refuse unless a later header links" would stop a bank for one flipped bit in a file's last header, since nothing follows that.
It would also stop one that crashed while it filled an empty copy. Existing tests demand both repairs, and rightly.

**The rule.** A damaged record that no later header of its own file vouches for is written over only in these cases:

1. What is left of it proves it: its header's fields, its header's checksum, or its contents match the other copy's.
2. This copy had never noted the record as durable, as when a crash cut its filling short.
3. The damage fits one page, and a copy is longer than the noted records, as when a crash tore an append.
4. Both files are closed and equally long. Two logs that have parted do not fill a file to the same byte.

Otherwise neither file is changed, and the bank says which copy to check.

**Cost.** If the end of the newest file reads back as zeros, the bank no longer starts by itself, and its operator moves that copy aside. No byte tells that case from a fork whose records are as long as the lost ones,
and the first record after each start is always the same size.

**What stayed, until [runs were marked](../bugs/R3-an-unreadable-end-was-mended-from-another-journal.md).** A sector that gives a read *error* at the end of one of two equally long files is still mended, since a dead sector must not keep a bank down. A fork hidden just there is not seen by the journal.
The books then refuse it, if they have survived, since they know the checksum of the entry that they have reached.

**Test.** `damage_that_hides_every_header_after_a_fork…` in `crates/store/tests/sectors.rs`.
