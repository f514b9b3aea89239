# Damage to an SDK journal's last lines passed for a torn write after a power cut

Status: fixed

**Found by.** A review of the journal (a model).

**How it showed.** With the note of its length as a power cut leaves it, a journal silently dropped a saved line whose end was zeroed.

**Cause.** The note was never synced.

**Fix.** It is synced before the line is acknowledged.

**Tests.** "damage to a saved line does not pass…" in `journal.test.ts`. It imitates the power cut, by putting back the name that was last synced.

**What it costs.** A second sync for each line, so on every SDK payment's path. It was not timed.
