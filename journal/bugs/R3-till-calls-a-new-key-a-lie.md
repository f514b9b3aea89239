# A till logged that a source lied, about a key that it had yet to learn

**Found by** a record under changes of keys (a model).

**How it showed.** The log said "a source of receipts lies" of an honest node.

**Cause.** If the amendment took too long to fetch, the failed check counted as any other.

**Fix.** The log says that the till has yet to learn the key. The till moves on to another source, as before.

**Test.** None, since only the line in the log has changed.

**Cost.** None.
