# A slow till believes archives that lag

Status: open

**Found by.** A tester of the till's fixes (a model).

**Cause.** `Findings::sight` compares `caught_up_to` with the till's clock. So a slow Rust till says `returned` 0 until the archives are 10 s behind, and refuse.

**Why it is open.** No fix was built. The till would have to learn each archive's time, as the SDK's does.

**Test.** `open-bugs/slow-till-believes-archives-that-lag.py`, which is expected to fail.
