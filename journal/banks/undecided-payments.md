# A fresh feed names what is undecided

Superseded in part: [a poll now names its accounts](a-poll-names-its-accounts.md).

**The problem.** A bank's balance could lack a final payment, with no horizon. An archive called its feed fresh once it was level with a quorum of the logs, but a receipt's quorum need not be the same one.
With six validators, it held four yeses, could not reach the fifth voter, and the sixth had yet to vote. [An earlier entry](a-poll-for-each-read.md#a-roll-call-that-sees-a-payment-and-cannot-confirm-it) left that open, and a test pinned it.
Reading showed a second, briefer gap: a payment whose quorum lies in two bundles is listed only once it has been reviewed, and the roll call did not wait for that.

| Option | Verdict |
|---|---|
| Fresh only with every log | One dead validator would end all balances. |
| No page is fresh while one of the bank's payments could be completed by a missing log | Exact, and only the archive changes. But with one validator down, any holder could split its votes again and again, and so deny a whole bank its balances. |
| The archive waits a while for those payments, and names the rest | It needs a timer, and one stuck payment slows every poll of that bank by that long. |
| **The archive names them at once, and the bank waits, for each read, only for its own account's** | Chosen. There is no new timer: a read waits as long as it did, and then has a horizon. |

**How the archive finds them.** The writer notes each open bundle that more than β validators have stamped, or that has a payment with so many yeses over several bundles. So liars alone add nothing, and an idle search reads nothing.
Under the same lock it notes how far it has taken each log, and the roll call now goes by that. The summary's heads would not do, since they move before the bundles are noted.
I first meant to ask the writer for its review queue, as a start does. Any stranger's request would then have cost the writer time.

**How the bank waits.** It remembers, for each named payment, the last question that the archive answered without naming it. A read waits only for payments that were named in the first answer after it came, and asks again until they are gone.
So a busy merchant, who always has a payment on its way, needs two polls and not a quiet moment.

**Costs.** None of these was measured under load.

- A fresh request reads the open bundles' payments, and looks up those of its bank.
- The last page of events, the list of accounts and a batch of orders are about every account. They often take a second poll on a busy network. While a validator is out of reach, a holder who splits votes can delay them by their 2 or 7 s, and give them a horizon, which is then true.
- With over 2,048 such bundles open, as after an outage, no feed is fresh until they have ended. Balances then have a horizon, and the operator's reads are refused.

**What is left.**

- A vote that a liar keeps out of its log. Counting β more votes would name every payment with 91 yeses of 150, whatever the archive holds, and such a receipt reaches the archives from the delivery nodes within seconds.
- A payment whose yeses lie in four or more bundles, each with at most β voters, and that came so far apart that the writer had forgotten the first. That takes over 110,000 other payments in between.
- A bundle that was parked before the archive's start, until it is next reviewed.

**Tests.** `a_fresh_feed_names_each_payment_that_a_log_out_of_reach_may_have_confirmed` replaces the test that was expected to fail. That one required a feed that is not fresh, which is the second option above.
The bank has `an_undecided_payment_holds_up_only_the_reads_of_its_account…` and `a_balance_has_a_horizon_while_a_payment_to_that_account_may_be_final`.
