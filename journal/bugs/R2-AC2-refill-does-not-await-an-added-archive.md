# AC2: an archive on an empty disk is ready without copying an added archive
Found by a tester (a model), at d0e2f22f.

**Promise.** B19, B20, F42. operations.md: "Replace no other archive's disk until it is ready, which needs every other archive".

**Trigger.** An amendment has added archive `east`, which alone has acknowledged a receipt (with one liar's unlogged vote), and is down. Archive 0 starts on an empty disk 3 s before the validators, gateways and other archives. Its network file is the founding one. The manual does advise `amendment fetch` on each node's file, and with that the archive waits (1 of 1, AC-rigs/stale.py).

**Seen, 3 of 3.** Archive 0 is ready while east is down. In stale.py, `peers_not_copied` was 0 too. East then gets a new disk. The payment that was `confirmed` is `catching_up` at all four archives. Validator 5 stayed stopped, and its return was not tried.

**Control, 1 of 1.** Started last, with the same file, archive 0 stays at 503 "refilling".

**Cause.** crates/archive/src/recall/tracking.rs:53 takes the awaited list before any amendment is learned. `relist` (line 45) awaits a later one only in place of a removed one. While the journal is refilling, every listed archive should be awaited. This is the empty-disk half of KL3, which is said to be fixed.

**First fix.** While the journal is refilling, every archive that the list gains is awaited. That left out an archive on a snapshot, and its test called only `relist`.

**Fix.** Every archive that the list gains is awaited until this one is first ready. And it does not become ready before it has asked for amendments again, once a quorum of logs is level.
The validators are up by then, which they may not have been at the start of the process.

**Rejected.** Awaiting every added archive at any time. A new archive is started after its amendment, so each addition would make all the others unready.
An amendment has no date, so an old one cannot be told from a new one.

**Tests.** `an_archive_on_a_snapshot_waits_for_one_that_it_hears_of_late`, and the same on an empty disk.

**Cost.** A node that hangs can put off an archive's first answers by a second or two. An archive that is added while another is not ready keeps that one unready until it has been started.

**What is left.** Each node has a second to give its amendments. If every archive and validator that is asked takes longer, and every known archive then gives its receipts, the added one is not awaited.
The manual's `amendment fetch` on each node's file rules that out.
