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
Archives of an earlier release never say `fresh`, so until most are upgraded the operator's reads are refused. See "The order of upgrades" below.

**What stays.** A roll call shows that an archive has *seen* each final payment, and it lists a payment only once it has a quorum of its votes. So a read can miss a payment whose last vote is still on its way to the archives,
or whose last vote a liar keeps out of its log. The bank credits it when it comes.

**A message that misled.** After a power cut, restarted archives give a horizon until they have heard every validator and each other. Banks then said that "an archive has lost history". A feed does not say why it has a horizon, so the bank now says only that.

**Tests.** `the_first_read_after_any_kind_of_cut…`, `a_read_without_a_horizon_has_every_payment…` and `reads_that_come_together_share_a_poll…` in the bank's service tests, and `a_bank_that_restarts_beside_a_dead_archive…` on a real network.

## No poll on a payment's path

**The problem.** I had made the poll the default, and left the clients as they were. So a wallet that needed a new allowance waited for a roll call in the middle of paying, and each till caused one every minute.
With `--real-clients` on 32 cores, one payment in ten needed one. It took 103 to 126 ms at the median with 6 validators, and 200 to 225 ms with 150, where other payments took 23 ms. The p99 of all payments rose from about 40 ms to about 190 ms.
[Timed in turn](../measurements/real-clients-ceiling.md#without-the-poll-for-an-allowance), the payer's p99 fell from about 190 ms to 36. An allowance is signed, and is safe however old it is. Only a balance, or a reason to refuse, needs the poll.

| Option | Verdict |
|---|---|
| Make no poll the default | Older wallets would get a horizon on every balance, and the SDK's `balance()` would always throw. |
| The wallet says how much it needs, and the bank polls if the limit is lower | It saves a round trip before a refusal, but adds a parameter, and tells the bank of payments that are never made. |
| The wallet asks at once, and asks again fresh before *every* refusal | My first plan. With no poll an unknown account is `catching_up`, so each of three wallets and two tills would need the same list of codes to repeat. |
| **The wallet asks at once. The bank polls by itself before its own refusals, and the wallet asks fresh before those that it derives** | Chosen. |

- The bank polls before `unknown_account`, `account_frozen` and `not_credited`, whatever the request says. A closing is for good, so it needs no poll, and a till still hears of it within its 250 ms.
- A wallet derives two refusals: too little money, and an allowance for another key. A task that is still short after one answer makes the next question fresh, and only a fresh answer can end it. Waiting for a release needs no poll.
- An answer with no poll always has a horizon. A wallet ignores that one, or every payment would leave its balance marked as incomplete.
- Only a fresh answer makes a wallet with a daily limit offer its receipts again, since the bank's total always trails a little otherwise.
- These stay fresh, since they rely on what the books lack: how much of a line is settled, whether an account has never had another key, and the public `fetchAllowance` and `Inquirer::allowance`.
- Banks of `5de9e3f4` and `71bb985d` read no query on these routes but `issued_at`, and ignore the rest.

**Costs.** A refusal for lack of money takes one more request. Wallets of earlier releases still wait for the poll. A payment that follows its credit at once may still need one.

**Tests.** `a_bank_polls_the_archives_for_a_balance_or_a_refusal_and_for_no_payment` and its twin in the SDK count `bank_polled_reads_total` at real banks. `nothing_is_refused_for_want_of_a_credit…` and its twin have a credit that only a poll finds.

## The order of upgrades

The manual had banks upgraded before archives. A tester (a model) followed it from `71bb985d`: from a bank's upgrade until most archives', which are other members' and may take days, every `balance()` of the SDK threw, and the operator's reads got 503.
With the archives first, every step was clean, so that is now the order. Taking an older archive's word without a roll call would have let a cut-off one give old balances again, and would be code that only serves old programs.
One case must keep the old order: [passes of `5de9e3f4`](../network/passes-with-no-archive.md) are void on a closed network that has removed a node.

## A roll call that sees a payment, and cannot confirm it

A tester stopped one validator of six, and cut the archives off from another. They held four of a receipt's five votes, the roll call passed with its 2β + 1 logs, and for 9 s the payee's bank gave the old balance with no horizon.
I had counted that under "a last vote on its way", but the vote was not on its way at all.

| Option | Verdict |
|---|---|
| **A feed is fresh only with a quorum of the logs** | Chosen. An archive with fewer stops ending its feeds after 10 s anyway, so this only makes it say so at once. A poll now waits for the 120th of 150 logs and not the 61st, which no payment waits for. |
| Wait for the end of each of the bank's undecided payments, as a search does | Exact, and not built. A search has an index of its few payments, but nothing lists a bank's undecided ones. And anyone could leave a payment a vote short to deny a whole bank its balances, so the horizon would have to be one account's. |

What stays is a receipt with one vote in a log that is out of reach, while a validator that is in reach has yet to vote. That was [fixed later](undecided-payments.md).

## A longer wait for the operator

**The problem.** One limit of 2 s did two jobs. It ended a read's wait, which a wallet needs, and it also broke off the poll. So on a slow line no poll ever ended, and one stall of 2 s refused the operator's reads,
who has no use for a quick 503. That once failed `splits-and-liars` on a starved machine. An archive's own roll call gives up after 2 s too, with the same effect.

| Option | Verdict |
|---|---|
| 2 s for each request of a poll | It serves slow lines, and keeps a hung archive's 503 at 2 s. But a starved machine is slow in one step, and only waiting tells it from a hung one. |
| One longer limit for the poll, and a shorter wait for wallets | On a slow line each wallet's read would wait 2 s for nothing, where it is now answered at once. |
| **After 2 s an archive is slow, and after 7 s silent** | Chosen. Only the operator's reads of accounts wait for a slow one. An archive that fails after 2 s is asked again within the 7, and one that fails at once is not. |

The operator's read of one account, with real processes, before and after. Each is one run.

| | Before | After |
|---|---|---|
| Each request to an archive is 1,100 ms late | 503, five times of five | The balance, in 2.2 s |
| All archives, or two validators of six, stall for 3 s | 503 after 2 s | The balance, after 3 s |
| All archives hang | 503 after 2 s, and then at once | **503 after 7 s,** and then at once |
| All archives are dead | 503 at once | The same |

## Left open

- **Slow lines.** A poll takes four round trips, so at 600 ms a holder's balance always has a horizon, and a denial becomes `catching_up`. Older wallets wait only 3 s. Reading both feeds in one request has not been tried.
- **Under load** a poll's time is spread evenly over 200 ms. That is the pause between pages of ids (`IDS_EVERY`), so it may be waiting for those. Nobody has checked.
