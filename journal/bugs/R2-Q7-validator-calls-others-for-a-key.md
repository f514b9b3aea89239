# A validator called others about a bank's unknown key

- **Found by:** a tester of [an earlier fix](R2-validators-talk-to-each-other.md) (a model).
- **How it showed:** with two of three archives down, a payment whose allowance named an unknown key made a validator connect to others, against B13.
- **Cause:** the ban was a flag on one `Amendments`. The search for an unknown key made another, without it.
- **Fix:** the flag is gone. A validator gets its network only from `Config::amendments`, which leaves out every validator's address, so nothing that is made from it can dial one.
- **Rejected:** a marker type on `Amendments`. It would not have stopped this very bug, since the search is a callback that builds its own from a plain `Network`.
- **Test:** `a_validator_calls_no_other_for_an_unknown_key_of_a_bank`.
- **Cost:** the network file's amendments are checked twice at a start.
