# A moment without a free descriptor ended `wallet serve`

**Found by** a tester of other systems' troubles (a model).

**How it showed.** With a limit of 256 files and 200 counters, the server exited with "inbox: Too many open files".

**Cause.** A failed listing of the till's inbox counted as a fault of the disk.

**Fix.** The inbox sits that error out, by the store's own function.

**Test.** None in the project, since the limit is the whole process's. The tester's script passes.

**Cost.** None.
