# An archive's horizon

**Problem.** Told to skip lost history, an archive took its horizon from the latest hole in any log. A validator chooses both whether it has a hole and
the time at which its log goes on, so one liar could give a whole archive a horizon, years ahead and for good. Every answer then said that it might be incomplete.

| Option | |
|---|---|
| Cap a hole at the time of the jump | The liar jumps again, and the horizon follows the present. |
| Count a late hole only for payments that are stuck for want of it | A liar and one payer can make such a payment whenever they like. |
| **Leave out the β latest holes,** as a reader does | Chosen. What remains is no later than an honest validator's. |

**What it gives up.** The β holes that are left out may be honest. A confirmed payment above the horizon still has α − 2β votes in the archive, so it is never unknown,
and each log's hole is still allowed for in its sway range. But it may be short of a quorum there. It is then re-sent, as when liars hide votes, which fails if its payer's floor has passed it.
No rule can tell that from a liar's pretence. So the archive does not move its horizon, but logs the payment's id and counts it in `archive_bundles_in_doubt`. Its receipt settles it.
