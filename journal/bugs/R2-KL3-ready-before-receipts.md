# A refilled archive said ready before it had the others' posted receipts

**Found by** reading the project's own documents (a model).

**How it showed.** One archive had a posted receipt and was down. The other got a new disk, and `/ready` was 200 within seconds. An operator who then replaced the first disk lost the receipt.

**Cause.** Readiness waited a bounded time for other archives, since it could not tell a refill from a restart.

**Fix.** A new journal has an empty file, `refilling`, until every other archive has been copied and the copies are durable. Until then `/ready` is 503, also after a restart or a salvage.
The file goes at once if nothing was stamped before the start, so a new network does not wait. The archive answers questions meanwhile, and `ready` in `/v1/status` still says just that.

**Test.** `a_refilled_archive_is_not_ready_until_it_has_the_receipts_that_were_posted_to_the_other`. The rig's `replace_disk` now waits for `/v1/status`, which is the same moment as before.

**Cost.** An archive that is down or lying keeps a refilled one out of a load balancer until it is back or removed. Nothing tells a journal that was put back from a snapshot from one that was only stopped,
so there only `tallyline_archive_peers_not_copied` shows an archive that has not been heard.
