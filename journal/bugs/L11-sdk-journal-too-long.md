# L11. An SDK journal never opened again past 512 MiB

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** A till with 17,600 receipts of a network of 150 validators failed to open with `ERR_STRING_TOO_LONG`.

**Cause.** The whole file was made into one string.

**Fix.** `FileJournal` reads it in chunks, and makes a string of each line. A till then still kept every receipt in memory, so Node's heap bounded its history. It now reads its journal a line at a
time, and fetches a receipt from there when it needs one. A wallet does the same with the receipts of its cancels, since a shop signs a keep for every request.

**Tests.** `a journal that is longer than any string opens`, and `a till opens with more receipts than its heap could hold`, in `sdk/typescript/test/journal.test.ts`. `wallet/sdk-journal-too-long` showed
the bug, and passes now that it writes its lines with checksums.

**Cost.** A receipt is read again for each archive that it is handed to, and verified again unless it is among the last 64.

**What remains.** A till keeps an id and a mark for each taking in memory, and each request. Its wallet keeps the terms of each keep, and the receipts of what it has paid to others. A journal of the user's own has its receipts kept in memory unless it has `scan` and `line`.
