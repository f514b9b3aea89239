# A cut-off takes the word of an archive of the last release

Status: open

**Found by** a reader of the code (a model).

**How it shows.** All but the archives were upgraded from `5de9e3f4`, in the manual's order. They had a timely receipt with a liar's hidden vote. Once the sixth validator had voted late, one cut-off owed 0 where it had owed 777, both with exit 0.

**Cause.** Such an archive ignores `before`, and gives its shortest quorum, which here has the late vote. `settle --until` takes that as its word that it has no earlier one.

**Fix.** None has been tried. The answer could say that it heeded `before`, and `settle` could refuse without that.

**Test.** `open-bugs/cut-off-trusts-an-archive-of-the-last-release.py`, which is expected to fail.
