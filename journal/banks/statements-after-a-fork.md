# Statements after a fork

**Problem.** In a check from outside with forking validators, a statement could be recomputed from its own export and from
no archive. The message was "the record is signed, but the cut names a different one", and no way out was offered.

**Exactly when.** A cut's head commits to every record before it, so it already names one branch. Archives, exports and
honest validators each keep one branch. A source fails on a cut if and only if, for some validator, it lacks the chain that
ends in that head. With a fork at sequence f and the head at s:

| | The source | What the recheck meets |
|---|---|---|
| s < f | any | nothing: the fork is outside the cut |
| s ≥ f | took the same branch | nothing |
| s ≥ f | took the other, as far as s | a signed record at s with another hash, which proves the fork |
| s ≥ f | stopped before s, on either | a missing record, which looks just like a source that is behind |

Cuts only extend, so once one statement is in that position all later ones are.

**Options.** None was measured.

1. Recompute without that validator. A payment with exactly α votes, one of them on the branch, would move to another
   statement or to none, so a right statement would be called wrong.
2. Cut only where the archives agree. A validator can show each archive a different branch, or a new archive another one
   next year. It also lets an archive that is down or lying hold up settlement.
3. Have statements carry the branch. Whoever settles does not know that there is another one, so each statement would
   have to carry every log. That is the export.
4. Have archives keep every branch that they are sent. A liar could then fill their disks at will.
5. Take each log from whichever source has the branch, and say which log is lacking.

**Choice.** The fifth. Nobody can compute from bytes that they do not have, so the need for the branch cannot be removed.
But signed bytes are as good from one hand as from another. A checker takes the honest logs from a source of its own
and the one branch from whoever settled, and trusts neither. `--from` can be repeated for that.

A lacking branch is never reported as a wrong statement, nor the reverse: no figure is compared before every log has been
read up to its head.

**What remains.** If every copy of the branch is lost, the statement cannot be recomputed. The chain stays on its branch for
good, so that validator's later votes count only through receipts. It is one of the β.

**Checked by** `a_recheck_names_the_validator_whose_branch_it_lacks_and_takes_it_from_another_source`, with a scripted
liar over real links, and `books_do_not_follow_a_validator_onto_another_branch`.
