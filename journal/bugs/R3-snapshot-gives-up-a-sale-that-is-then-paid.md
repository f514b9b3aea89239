# A server on a snapshot gave up a sale that the first server then called paid

**Found by** a tester of the clients (a model).

**How it showed.** A second `wallet serve` ran on a snapshot of the shop's disk, and gave up a sale of the first. The customer paid, the first said `paid`, and the second paid the money back.

**Cause.** The right to give up belonged to a folder, which was told from its copies by an inode and a time of birth. A snapshot keeps both.

**Fix.** The right belongs to the run that made the code. See [giving up a code](../wallets/giving-up-a-code.md).

**Test.** `no_other_run_gives_up_a_code_that_its_opener_would_call_paid`. In the shops' simulator every copy is now a snapshot.

**Cost.** A server that has restarted cannot give up its earlier codes.
