# AC1: a removed archive that restarts acknowledges receipts that nobody copies
Found by a tester (a model), at d0e2f22f.

**Promise.** B20, F42. operations.md: "A removed archive acknowledges no more receipts ... It is not ready".

**Trigger.** An open network. An archive is removed by amendment, and the listed ones restart in turn. The removed one is then started again, as at a reboot, with a network file that has its removal. Someone posts it a receipt.

**Seen, 3 of 3.** `/ready` is 200. `POST /v1/receipts` gives 200 `confirmed`. Ten seconds later all three listed archives still say `pending`. The receipt rests on one liar's unlogged vote (`Hidden` of receipt_rig.py).

**Control, 1 of 1.** Without the restart it answers 503 "an amendment has removed this archive".

**Cause.** crates/archive/src/node.rs:213 counts it as removed only if it was a member at the start of this process. It should look for a removal under its own link key. The journal's KW7 notes that it may be ready, but not that it acknowledges receipts.

**Fix.** An archive is removed just if the newest amendment about its link key says so. That is looked up before it serves anything.

**Test.** `a_removed_archive_acknowledges_nothing_after_a_restart`.

**Cost.** A removed archive cannot go on as an unlisted follower under its old key. One that was never listed still can, and what is posted to such a follower is on its disk alone.
