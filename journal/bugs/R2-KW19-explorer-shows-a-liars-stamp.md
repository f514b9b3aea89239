# The explorer's "Lately stamped" could show a liar's stamp

**Found by** reading the project's own documents (a model).

**How it showed.** A payment with one vote was listed like any other.

**Cause.** The page read one log.

**Fix.** It asks the archive for each new payment's votes, and shows only those with more than β.

**Test.** "shows as stamped no payment that only liars may have voted for".

**Cost.** Up to nine more requests every 3 s.
