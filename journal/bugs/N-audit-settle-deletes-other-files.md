# `settle` deleted other files in its `index` folder

Status: fixed

**Found by.** A developer or a tester, while the first list was being fixed. The record does not say which.

**How it showed.** Files that were already in `DIR/index` were gone after `settle --statements DIR`.

**Cause.** An index removes whatever it does not know from its folder, and `index` is a name that an operator may well have used.

**Fix.** The index has a folder of its own, `index/books`.

**Tests.** `settling_deletes_nothing_that_it_did_not_write`.
It fails without the fix.

**Cost.** An existing index is rebuilt once.
