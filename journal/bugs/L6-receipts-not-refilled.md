# L6. Replacing archives' disks in turn lost receipts that both had acknowledged

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A receipt with a liar's hidden vote was posted to both archives. After one new disk at a time, both said pending.

**Cause.** An archive refilled logs and bodies from the others, and never asked them for receipts.

**Fix.** Each archive copies every receipt that the others have imported, for as long as both run, and journals how far it has got. That
covers payments of which no log shows anything. At a start, and every 10 s once a fork is known, it also asks for the receipts of the
payments that are nearly confirmed. `tallyline_archive_peers_not_copied` tells the operator when the next disk may be replaced.

**Tests.** `receipts_outlive_the_loss_of_each_archives_disk_in_turn`. `bank/receipt-not-refilled` went from BUG to ok.

**Cost.** One new message between archives (`Imported`), one new kind of journal entry, and one more table in the index.

**What remains.** `/ready` waits only a bounded time for another archive, so the operator must also look at the metric.
