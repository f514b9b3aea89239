# AC2: an archive on an empty disk is ready without copying an added archive
Found by a tester (a model), at d0e2f22f.

**Promise.** B19, B20, F42. operations.md: "Replace no other archive's disk until it is ready, which needs every other archive".

**Trigger.** An amendment has added archive `east`, which alone has acknowledged a receipt (with one liar's unlogged vote), and is down. Archive 0 starts on an empty disk 3 s before the validators, gateways and other archives. Its network file is the founding one. The manual does advise `amendment fetch` on each node's file, and with that the archive waits (1 of 1, AC-rigs/stale.py).

**Seen, 3 of 3.** Archive 0 is ready while east is down. In stale.py, `peers_not_copied` was 0 too. East then gets a new disk. The payment that was `confirmed` is `catching_up` at all four archives. Validator 5 stayed stopped, and its return was not tried.

**Control, 1 of 1.** Started last, with the same file, archive 0 stays at 503 "refilling".

**Cause.** crates/archive/src/recall/tracking.rs:53 takes the awaited list before any amendment is learned. `relist` (line 45) awaits a later one only in place of a removed one. While the journal is refilling, every listed archive should be awaited. This is the empty-disk half of KL3, which is said to be fixed.

**Fix.** While the journal is refilling, every archive that the list gains is awaited. An archive on a snapshot that learns of an added one as late is not covered.

**Test.** `an_archive_that_is_first_heard_of_during_a_refill_is_awaited`.
