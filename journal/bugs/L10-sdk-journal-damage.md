# L10. The SDK believed a damaged journal

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** With its last kilobyte zeroed, a till's paid sale expired and was paid back. With one bit of an id flipped, one payment
was counted twice.

**Cause.** Lines had no checksums, and `FileJournal` cut off whatever followed the last newline, even where its own note of the length said
that those bytes had been saved. A browser that finds its database damaged empties or shortens it in silence.

**Fix.** `JournalWriter` begins each line with a checksum that covers the line before, so every kind of journal has it. `FileJournal` never
cuts below its noted length. `BrowserJournal` notes its number of lines in `localStorage`, and makes Chromium's one-time report of data loss
permanent. All three refuse with `damaged_journal`, and change nothing.

**Tests.** `sdk/typescript/test/journal.test.ts` changes every byte in turn, zeroes every tail, and drops, repeats and moves lines. The
explorer's browser test deletes a wallet's database. `storage/sdk-journal-damage` showed the bug, and now passes.

**Cost.** The journal's format changed. Each line costs one SHA-256, when written and when read.

**What remains.** A journal that loses whole lines from its end, and its note with them, looks like an old copy, and is treated as one. The
note is not synced, so damage to the last lines within seconds of a power cut can pass for a torn write. Chromium's report of data loss was
not provoked in a test.
