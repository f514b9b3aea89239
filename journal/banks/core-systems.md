# A bank's core system

## The problem

A bank's own systems had no way to learn what its accounts had paid or received, short of decoding the archives' feeds. They need each payment
exactly once across crashes and restores, and statements that add up and never change. None of it may slow the credits.

## Where it lives

| Option | For | Against |
|---|---|---|
| A separate command that follows the archives and verifies | It cannot slow the bank, and has its own disk. | It would verify every receipt a second time, and need the bank's key on a closed network. It would need its own mirrored journal, or a lost disk would renumber the stream. And it would have to repeat the books' rules for deposits that stand for payments, or its balances would differ from the bank's. |
| The bank writes an outbox beside each credit | A stream with numbers of its own | Every credit pays for it, read or not. |
| **The bank serves its journal** | That already has each verified payment once, on two disks, before anyone is shown it. A place in it already has a random tag that tells a restored journal from the original. | Readers share the bank's machine. The journal can never be pruned. |

The first two lost on paper, and were not built. Readers get a handle from the writer, and read on at most two other threads. A statement is made a piece at a time,
as its reader takes it. The only cost to a credit is one more byte in the journal, which says that a payment was a repeat.

Credits a second, while a bank refilled 400,000 from the archives, in turn:

| No reader | One that keeps up | Up to 20 that never read their answers |
|---|---|---|
| 189,000, 175,000, 170,000 | 179,000, 173,000, 180,000 | 172,000, 185,000, 209,000 |

The differences are noise. Credits were not timed while the statements' index was being built, which takes a core and some of the same disk.

**Webhooks are a separate command.** In the bank they would need config keys and a restart, or else a route that makes the bank call any URL. Outside it, a slow receiver
costs nothing, and the place survives the loss of the bank's data disk. The command saves each page before it posts it. Saving only a mark would have been smaller, but
after a kill the same id could then come with a longer page.

## When a period is complete

Past-perfect says that no *unseen* payment can get an earlier timestamp. One that has been seen can still end later, in another round or after an outage, and keeps the times of its first yeses.

| Option | Why not |
|---|---|
| Book by timestamp, and trust past-perfect | A statement could change after it was given. |
| Also wait until no earlier payment is pending | Liars can keep one pending, and so withhold every statement. |
| Book when the bank hears of it | A bank that was down over midnight, or was rebuilt, would put payments in the wrong day. |
| **Book by timestamp, and journal each period that has been given** | A straggler goes into the next period with its true timestamp beside it, as a late item does at any bank. |

A majority of the archives must have passed the period's end by 2 s, on both feeds. One archive is not enough, since nothing proves its `caught_up_to`. With the feeds' long polls
that makes about 4 s. Nothing wakes a poll for a statement.

## Balances

The index keeps, for each account and minute, what each load added. A balance is the sum of those rows and of under a minute's lines, so no row is ever rewritten, and payments
may come in any order. Each line is stored twice, by time and by account: 380 bytes a payment, and no search for each line.

Format 1 did not date deposits. Working forward from them was given up, because the upgrade also holds back unsettled payments, and a bank that loses both disks may lose the old deposits' names.
Working back from the deposit `format-1` always ends at the bank's real balance. The price is that an old balance is too high if a deposit came after it, and too low by what was held back.

## The worst gaps, for 100,000 payments

| Change | Before | After |
|---|---|---|
| A till keeps its `paid_back_until` in memory. It had read that file on another thread for each taking. | Events: 8.1, 4.1, 5.4 s | 1.4, 2.8 s |
| A wallet looks up 1,024 entries of its history at once | The payer's report: 2.2, 2.5, 2.5 s | 1.4, 2.1 s |
| `pay --batch` checks three runs at once. **Left out.** | Again: 1.5, 1.6 s | 1.5, 1.5 s |

The last gained nothing, since the look-ups of one run already use every core. It spawned `Wallet::foresee` for each run and buffered three. What remains in both is a random look-up in the
wallet's index for each payment. A third of a JSON statement's time is writing addresses.

A million rows took 39 and 35 s, against 3.6 to 4.0 s for 100,000, so the time is linear. Once, 100 sales that usually open in 0.14 s took 4.2 s; each waits for a sync on a disk that others were filling, but that cause was not confirmed.

References in an audit's entries left its digest as it was, and its time too: 0.62 to 0.71 s for 300,000 payments before, and 0.65 to 0.76 s after. With `--csv` it went from 1.1 to 1.5 s to 1.9 to 2.3 s.

## What went wrong

- Counting a row's cells could not show that a comma had cut a number, since a row may leave out its last cells. A row is now refused if joining two cells gives a payment too.
  That refused our own report, whose amount came just before a reference such as `12`, so its columns changed places.
- `Jan-27` got no apostrophe in a report, and `'Jan-27` in a batch was paid with its apostrophe. Both directions now share one test of what a spreadsheet would convert.
- `wallet list` left out withdrawals and other devices' payments until some other command had asked the archives.
