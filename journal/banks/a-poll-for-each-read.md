# A read polls the archives, and no timer says that the books are fresh

**The problem.** A bank called its books current while a majority of the archives' feeds had risen in the last 10 s. Testers (models) found two faults in that.

- For the first 10 s of a cut, it gave an old balance with no `horizon`. Bob was paid 400, and 4 s later his bank said 0.
- After a restart it gave a `horizon` until it had read *every* archive once, since "any one may be the only honest one". Beside one dead archive that was for good, and the SDK's `balance()` threw.

The two rules disagreed: a running bank trusted a majority, and a restarted one trusted nobody. The promises assume only a minority of liars, so a majority is right for both.

| Option | Verdict |
|---|---|
| A shorter timer | [Tried twice before](../bugs/R2-A5-bank-behind.md), with 1 s. It leaves a wrong second, and any stall of the process changes answers. |
| Wait until the feeds' `caught_up_to` passes the time of the read | Exact, but it rests on the bank's calendar, and the past-perfect time trails by a second or more. |
| Interrupt the feeds' held requests, and count their next ends | A roll call of the validators would then sit in the path of every credit, for up to 2 s. |
| Poll without a roll call | My first plan. An archive that is cut off together with the bank goes on ending its feed for 10 s, so the timer would only have moved there. |
| **A request of its own to each archive, from the saved cursor, with `fresh=true`** | Chosen. |

**How it works.** A read takes the next number. One task for each archive asks for the ids beyond the saved cursor, waits until those payments are on disk, and then reads the exceptions.
Its answer counts for every number that was taken before it asked. `feed/polls.rs` judges the answers by the shared poll, with no I/O. The only timer left can add a horizon and never remove one.

**Details that I got wrong first.**

- I meant to use the horizon with which each feed had last ended. A dead archive's old "nothing lost" and a liar's would then outvote the one honest archive that had just lost history. Only answers to the poll count.
- A hung majority would have cost every read 2 s, and a wallet waits only 3 s. An archive that has timed out is now not awaited, and is asked again unprompted, so only the reads of an outage's first 2 s wait.
- Polling before every page of events would have held a reader that is behind to one page for each poll. Only the last page polls.
- I first answered a credit that the books had with no poll, and so with a horizon. A test that compares that answer with the account failed, and the question is rare, so it polls like the rest.
- I first gave the operator a horizon too. The promise is that a node which is behind waits or refuses, so the operator gets 503. But an unfreeze needs the account's `generation` even while the archives are down, and so `fresh=false` exists.

**Costs.** A read takes a roll call and two requests to an archive, where it took none. A deposit or a withdrawal waits for a poll before it is signed, and any other order only before it is answered.
Archives of an earlier release never say `fresh`, so until most are upgraded the operator's reads are refused.

**What stays.** A roll call shows that an archive has *seen* each final payment, and it lists a payment only once it has a quorum of its votes. So a read can miss a payment whose last vote is still on its way to the archives,
or whose last vote a liar keeps out of its log. The bank credits it when it comes.

**A message that misled.** After a power cut, restarted archives give a horizon until they have heard every validator and each other. Banks then said that "an archive has lost history". A feed does not say why it has a horizon, so the bank now says only that.

**Tests.** `the_first_read_after_any_kind_of_cut…`, `a_read_without_a_horizon_has_every_payment…` and `reads_that_come_together_share_a_poll…` in the bank's service tests, and `a_bank_that_restarts_beside_a_dead_archive…` on a real network.
