# The bank's ledger: exactly once, by names kept for ever

Superseded by [a bounded ledger](bounded-ledger.md) as to disputes and the end of the line.

**Problem.** A bank hears of each payment from several archives, any of which may repeat, reorder, omit or lie, and it
can be killed at any step. Payments do not expire, so no window of recent ids is safe.

**Exactly once.** A cursor alone would do with one honest archive that never loses its disk. Instead each sum is raised
in the same atomic write as a permanent name: a deposit's name, a payment's id, a refund's points. Cursors only save
work. Ids are stored behind their `issued_at`, so new keys sort together. The bank follows every archive at once, which
verifies each payment once for each archive but needs no rule for when to give up on one.

**Refunds.** Judging each proof alone misses an even split, where neither proof shows a refund without the other.
Judging all of an account's stamps together costs more with each cancel that it has ever made. So stamps are kept in
disputes: groups connected by overlap, each with its refunded points. A dispute keeps at most 256 payments. Forgetting
one can withhold a refund, but never add one. A property test compares the result with the rule worked out point by
point, under a lying validator and any order of the news.

A point is refunded only when an archive shows a proof: a confirmed cancel, or proofs of death. A cancel that is itself
contested earns nothing, even where the rule would allow it.

**Deposits cannot be recomputed.** All else could be had again from the feeds, it seemed, though [not always](bank-mirror.md). So the operator's orders go to a log of
their own, with a mirror on another disk, and the books are derived. Either copy may be lost. The mirror was optional at
first, which let an operator lose deposits by leaving out one line. Losing both gives limits that are too low. Orders are
written one at a time, with three fsyncs each; their rate was not measured.

**Catching up.** A bank answers only after it has reached the end of the feed of every archive that is up, or of one
and waited 10 s for the rest. At first one was enough, and a check from outside showed a lying archive ending its feed
early. An old limit is safe to sign, but tells a customer that money is missing. The price is that a bank which restarts while every archive is
down gives no allowances, and wallets go on with those they hold.

**An archive that has lost history** ends its feed like any other, and at first that counted. A test with the whole archive away
for two seconds showed a rebuilt bank answering without a credit. Waiting for ever would stop a bank whose history is gone for good, or
let a liar stop it. So the wait is 10 s for an archive that is down and 10 minutes for one that answers (neither was tuned), and after
it every account shows the `horizon`. The books do not record how far they are whole, so a bank with a good disk waits and warns alike.
At first any feed that had once ended whole cancelled the horizon, even if its archive had died before the history was lost. A feed then covered only the time that it reached.
Both rules [have since gone](../bugs/N-bank-limit-too-low-without-a-horizon.md): every wait is 10 s, and no feed cancels another's horizon.

**A ceiling on deposits.** A deposit of 2⁶⁴ − 1 was taken, after which no credit could raise the limit. Now none may take a limit to
2⁶³. The check is made when an order is given and never on replay, so the log of orders means what it always did. Credits and refunds
cannot be refused: 2⁶³ more of them still reach the end of the line, where the limit stays and the 128-bit totals go on counting.

**Measured** on a devnet with two archives, on a machine with a load average of 120 on 32 cores; 20 probes each.

| From the payer's receipt to the payee's raised allowance | Median | Worst |
|---|---|---|
| no other payments | 40 ms | 63 ms |
| beside 20,000 payments a second | 160 ms | 850 ms |

In that run the two banks credited 240,020 payments, exactly as many as were made, for 18 µs of CPU each and under 140
MiB (with two compaction threads; there is now one). Pages are taken at most every 50 ms, since each costs a quorum of
signatures and an fsync. A bank was not measured with 150 validators, or with millions of accounts.
