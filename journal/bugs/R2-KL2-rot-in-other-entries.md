# Rot in a posted receipt, an outcome or a loss notice was never mended

**Found by** reading the project's own documents (a model).

**How it showed.** One flipped bit raised the alarm for good, with a whole copy at the other archive. So did one in the last record before a hole.

**Cause.** The scrubber mended only what a hash names.

**Fix.** A notice is fetched by its record and bundle. The record before a hole is taken on its signature, as a salvage would take it, unless its validator is known to fork.
No other archive has the bytes of a receipt or an outcome, so the archive salvages itself. [An earlier attempt](L5-unnoticed-rot.md) at that could wait for ever. This one begins only once every named entry is whole,
each log is linked across the damage, the disk has room, and every other archive is up, level and able to list its receipts. Archives take turns.

Two other ways were weighed. Matching a peer's receipt by the surviving checksum fails for a wiped sector, and for a peer with another receipt. Rebuilding an outcome in place needs rows that the index does not keep.

**Tests.** The four that begin `a_rotten` in `crates/archive/tests/archive/rot.rs`.

**Cost.** That archive answers nothing while it salvages, and leaves `salvaged-1` for the operator to remove. If a condition fails, the alarm stays as before.
Damage that no scan has found yet, and that every archive shares, holds such a salvage up.
