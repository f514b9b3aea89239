# L11. An SDK journal never opened again past 512 MiB

Status: fixed

**How it showed.** A till with 17,600 receipts of a network of 150 validators failed to open with `ERR_STRING_TOO_LONG`.

**Cause.** The whole file was made into one string.

**Fix.** `FileJournal` reads it in chunks, and makes a string of each line.

**Tests.** `a journal that is longer than any string opens`, in `sdk/typescript/test/journal.test.ts`. `wallet/sdk-journal-too-long` showed
the bug, and passes now that it writes its lines with checksums.

**Cost.** None.

**What remains.** A till still keeps every receipt in memory, so Node's heap bounds its history. That limit can be raised with
`--max-old-space-size`, and loses nothing.
