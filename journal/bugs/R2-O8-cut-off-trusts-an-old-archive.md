# A cut-off takes the word of an archive of the last release

**Found by** a reader of the code (a model).

**How it shows.** All but the archives were upgraded from `5de9e3f4`, in the manual's order. They had a timely receipt with a liar's hidden vote. Once the sixth validator had voted late, one cut-off owed 0 where it had owed 777, both with exit 0.

**Cause.** Such an archive ignores `before`, and gives its shortest quorum, which here has the late vote. `settle --until` takes that as its word that it has no earlier one.

**Fix.** An archive that has heeded `before` says `earliest` with its receipt. A late receipt without that is no answer, so `settle` refuses and names the archive. A timely receipt, or the word that there is none at all, counts from any release.

**Test.** `a_late_receipt_shows_that_there_is_no_timely_one_only_if_it_is_called_the_earliest`. In the story above the second run now exits with 1, and with upgraded archives both owe 777. The test was later seen to fail with the fix taken out.

**Cost.** On a busy network, cut-offs wait until every archive is upgraded. The banks can still agree on a cut.
