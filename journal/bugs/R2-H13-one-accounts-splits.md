# H13. One account's split votes ended late, and held up others

**Found by** a tester of the system under load (a model).

**How it showed.** One account split 2,000 votes a second for 10 s, with the whole network on two cores. The last took 16 to 27 s to end. With an account for each pair they took 2.2 s.

**Causes, and their fixes.**

| Cause | Fix |
|---|---|
| Each bundle's search read all the account's rows again. | A turn takes up to 8,192 of the account's payments, and reads each row once. |
| Each payment was compared with every row, and on the writer's thread with every payment that was backed. | Every 64 claims have a *hull*, and a block that can hold no news is passed over. The rivals found are the same. |
| The searches ran at low priority, though payments wait for them. | Their one thread has the usual priority. |
| A payment whose search was under way was judged and queued again. A loser whose rival was not yet known was sent to the validators again, 10,000 times by each archive. | The first is passed over unless its own votes end it. The second waits up to 4 s for its search. |
| Every account's results stood in one queue, and every account's proposals in one lane. | Accounts take turns with the results, and the other reviews get as long as each took. An account with over some 32 to 64 disputed payments a second goes in a lane for floods. |

The first two together gave 5.9 s. The third made no difference that showed, at 6.2 and 6.6 s. With the rest, eleven runs in a row took from 2.8 to 4.2 s, and the control 2.7 and 3.0 s.

**Tests.** `the_work_of_ending_a_split_does_not_grow_with_its_accounts_other_splits`, `a_split_does_not_wait_for_room_behind_another_accounts_thousands`,
`an_accounts_searches_share_one_turn_and_its_results_hold_up_no_other_accounts`, `searches_that_go_together_read_each_row_once_and_miss_no_rivals_yes` and `a_hull_hides_no_rival`.

**Cost.** A cheat can keep one core of an archive busy at the usual priority. Validators can have a second lane's proposals to check, and an honest run of very many split payments shares that lane with cheats.
Bundles still get their first review in the order in which they came, so splits beyond what the writer can review delay everyone's: see [KT1](R2-KT1-many-splits-at-once.md).
