# A sector that could not be read stopped an archive's salvage

**Found by** reading the project's own documents (a model).

**How it showed.** The read error ended the salvage, the start or the answer to another archive's skip. Nor could the entry be written back, since the disk takes only a whole sector.

**Cause.** The journal took only a wrong checksum for damage.

**Fix.** Its reads report a lost sector as damage. A search for the next entry steps over the sector, and mending writes it whole first.

**Tests.** The two that begin `a_lost_sector` in `crates/archive/src/scrubber/tests.rs`, on a simulated disk.

**Cost.** It [lost a receipt](R2-passing-read-error-loses-a-receipt.md), so a salvage past a read error now needs the operator.
