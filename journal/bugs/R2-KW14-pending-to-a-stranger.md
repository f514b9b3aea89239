# To a stranger, a payment that a rival killed stays pending (open)

- **Found by:** reading the project's own documents (a model).
- **How it showed:** on a closed network of six, 40 transfers each had one yes, and a rival with five. A stranger's audit called none dead.
- **Cause:** a yes for a rival counts as a no, and a stranger sees no terms, so it cannot tell what is a rival.
- **Tried:** in the archive's `dead_by_forkers`, a dead transfer of a closed network stayed open until its own logged noes killed it. Archives then proposed a no in the next round.

  | Dead in a stranger's audit | Before | With the change |
  |---|---|---|
  | Transfers | 0 of 40 | 40 of 40 |
  | A cancel, which has no later round | 0 of 1 | 0 of 1 |
  | Transfers that five validators' floors had passed | 0 of 20 | 0 of 20 |

- **Why it was undone:** those last 20 stayed open at the archive, and each was counted as stranded, which raises an alert. One validator that has missed a floor is enough for that.
  By the code, a liar's lone yes would also cost every validator a later vote, from the quota that real split votes need. That is worse than a stranger's `pending`.
- **Left to try:** a reader that takes a majority of the archives' word for such a death. That needs a new message, and a `dead` event with no proof.
- **Test:** `a_stranger_is_shown_something_of_a_proof_of_death`, which is expected to fail.
