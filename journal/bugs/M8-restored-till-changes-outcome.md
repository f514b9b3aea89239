# M8. A restored till changed outcomes, and paid back a sale

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** After a backup was put back, an expired request became paid. With a slow clock, a paid one became expired and its sale went back.

**Cause.** The till decided by its own clock, and after a restore guessed from the archives what it had decided. A till that saw a payment in time and
one that missed it can leave the same backup and the same log.

**Fix.** [Every request ends by a keep](../wallets/keeps.md), and all the confirmed keeps of a request say the same. A reference is made from the key, so a request that a backup lacks is opened
again as itself. [The protocol](../../docs/protocol.md#requests-and-pay-backs) has the rules.

The first design let any timely payment pay on the word of the archives that answered. That gave "paid" with no money, since an archive can hide a pay-back,
and none can show one that is held. The second left all such requests to the merchant, so that [they never ended](N-check-request-never-ends.md). The third signed a keep only where
a lost run could have returned the payment. Its other answers had no second record, so a paid request could still expire, name another payment, or be paid with no money.

**Tests.** `wallet/snapshot-changes-outcome` said BUG, and says ok. `wallet: a_snapshot_that_reaches_no_archive_names_the_same_payment` and
`a_clock_that_goes_back_with_the_disk_makes_no_returned_payment_a_sale` were expected to fail, and pass. `all_confirmed_keeps_of_a_request_say_the_same` runs real wallets through random old disks, held keeps and
missing quorums. `cli: a_backup_gives_the_answers_that_the_lost_run_gave`, `a_sale_is_not_paid_back_when_a_snapshot_and_the_archives_hide_it`, and the same cases in the SDK.

**Cost.** Each request that ends is one more payment in the log, and its answer comes a round trip later. One account ends one request to a round trip, and the command line opens the wallet for each.
A till needs its account's key and a quorum, so one that is offline, has no wallet or whose bank is suspended ends nothing. A keep puts one unit out of reach until the bank releases it.
A late payment goes back only once its request has ended. A new request asks the archives, which takes a second if one is frozen. A label and an amount name one sale for as long as the account lasts, so
two tills of one account must not share labels. `request settle`, the request's state `undecided`, and the SDK's `settle` and `restored` are gone. A request's file and journal entry have changed.

**What remains.** No second answer. A till from a backup says `open`, and not "paid", for as long as no archive shows the sale, or no quorum answers its wallet. Before the expiry it cannot say that it is behind, since
a till that was never paid has the same disk and hears the same. A payment that comes meanwhile goes back as a duplicate. A request that only a lost disk had is unknown until its label is opened again, and a
payment that the till takes before then is `unrequested` [until it is](N-till-reopened-request-keeps-duplicate.md). The mirror prevents that.
