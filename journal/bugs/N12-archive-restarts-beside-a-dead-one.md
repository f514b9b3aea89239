# An archive that restarted beside a dead one stayed unready, and gave horizons for good (N12)

- **Found by:** a tester (a model).
- **Cause:** any start may be from an old disk, so the archive waited to copy every other. Until then `/ready` failed, evidence and amendments were `catching_up`, and every bank's exceptions had a `horizon`.
- **Fix:** an archive that fails to answer is excused once a majority has been copied. The starting archive counts itself, unless it began on an empty folder or missed the addition of an archive.
  The few payments that a liar's hidden votes could confirm still wait for every archive, or for the validators to end them. So no receipt is taken back.
- **Test:** `every_other_node_comes_back_from_two_power_cuts_beside_an_archive_that_hangs_for_good`.

| Other option | Why not |
|---|---|
| A majority alone, with no failure needed | With all archives up, one would be ready before it had the third's receipts, and the operator would replace that disk next. |
| Wait again when the excused archive returns | Every other archive would turn unready at that moment. It is copied all the same. |
| Count an empty disk towards the majority | With one dead and one wiped of three, a single copy is left, and `/ready` should say so. |

**A wrong guess.** At first an empty archive had to copy a majority. A tester (a model) then added a successor beside a dead archive of three, and it was never ready, since two of four are no majority.
It is enough that every majority includes one that it has copied. That differs only for an even number of archives. `an_empty_archive_must_copy_one_of_every_majority` has the numbers.

**A guard that the fix broke.** `an_archive_on_a_snapshot_waits_for_one_that_it_hears_of_late` then failed, and load was not the cause. An archive whose disk had never heard of the third counted itself and the second as a majority, and excused the third.
A missed addition shows that a disk is behind, just as an empty folder does. So such an archive no longer counts itself. The list is compared with what the disk knew before any node was asked, or the rule would turn on how soon the amendment came.

| Other option | Why not |
|---|---|
| Call the test outdated, since its dead archive is a minority | It would ignore the one sign of an old disk that there is. |
| Never excuse an archive that the disk did not know | With three founders and a dead fourth, a founder that was down during the addition would never be ready. |
| Stay unready while any payment is nearly confirmed | A cheat can leave one undecided, and so keep the archive unready. |

The cost: an archive that was only down during an addition cannot be told from a backup. If the list is odd and the largest minority is dead, it answers but stays unready until it is restarted, or one of the dead returns or is removed.
The sign lasts for one start, since the amendment is then saved.

**What it gives up.** An archive on an old disk, beside a dead one that alone had a side of some validator's fork, lists no evidence of that fork, and no unconfirmed payment that only that side had.

## The sign of a missed addition is gone

The cost above was a stoppage: with three archives, one dead, an archive that had only been down never became ready by itself. So the rule about missed additions was removed, with `was_known` and the copy of the network that it needed.
An archive now counts itself unless it began on an empty folder.

The rule was a guess, and guarded little. It lasted for one start, so a second restart lifted it on a backup too. And a backup from after the addition never met it, although it can lack the same receipt.
What is true of any backup is now true of this one: it may be ready while a dead archive has a receipt that it has lost. The payments that such a receipt could confirm still get `catching_up`, and `peers_not_copied` still counts the dead archive.

| Other option | Why not |
|---|---|
| Real evidence of an old disk: another archive asks with a cursor of a run that this journal lacks | It needs no new message, and would catch most backups. But one liar could show such a cursor and refuse to be copied, and so keep an archive of five unready beside one dead one. A restored backup beside a dead archive would never be ready either. |
| Restart by itself once the amendment is saved | It gives the same answer as removing the rule, later. |

**Two tests changed, and are less strict on purpose.** Neither had a snapshot: both stopped a sound archive, and so pinned the stoppage itself.

- `an_archive_that_missed_an_addition_does_not_count_itself` is now `an_archive_that_missed_the_addition_of_a_dead_third_becomes_ready`.
- `an_archive_on_a_snapshot_waits_for_one_that_it_hears_of_late` is now `a_restarted_archive_waits_for_a_majority_that_counts_one_that_it_hears_of_late`. It still requires that the added archive is awaited. It now also requires that the archive is not ready before it has copied the second, and that it is ready afterwards. Its twin on an empty disk keeps every assertion.
