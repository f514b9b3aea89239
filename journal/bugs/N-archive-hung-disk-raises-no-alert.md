# An archive whose disk hung stayed ready, and its gauges stood still

Status: fixed

**Found by.** A tester of [the operator's procedures](../testing/operators-skips-and-alerts.md).

**How it showed.** Its writes and syncs hung. It was 31 s behind and ready, and its lag gauge showed a second, so no alert could fire.

**Cause.** The thread that sampled the gauges waits for the writer. Readiness never went back once it was reached.

**Fix.** The serving runtime samples them, and makes the archive not ready while no sync has finished for 20 s. That also covers a disk that takes writes and never syncs.

**Tests.** `money/hung-archive-raises-no-alert` and `an_archive_whose_syncs_do_not_finish_is_not_ready`. `money/hung-disks-raise-alerts` tries a validator, a witness and a bank, which needed no change.

**Cost.** A proxy that goes by `/ready` takes such an archive out. It still answers whoever asks.

**What remains.** No alert comes before a witness's, archive's or bank's disk is full. The operations page says so, and what to watch.
