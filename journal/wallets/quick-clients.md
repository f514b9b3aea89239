# Wallets and tills that do not age

**The problem.** Opening a wallet replayed its whole log, so `pay` took 2.9 s after 180,000 payments. Each bill kept 10 kB of votes, and a
till synced a file for each order. The SDK took 229 to 313 ms over a receipt, and paid 29 bills a second.

Every figure here is from 8 cores of an overloaded machine, with scripted servers. Only the first two rows of the table were timed in turn with what came before.

## The stores

The log stays the truth. An index beside it has the payments that have ended and a snapshot of the rest, and can be thrown away.

- **A stale or foreign index would pay a bill twice.** So each write to the log has a random token, and the index names that of its last record. The SDK uses its chain of checksums.
- **The payer does no I/O.** Its shell hands it the filed payments that a task bears on, and it refuses a search that is older than what it has forgotten. A trait that reads
  the disk from inside would have been shorter, but would have made every look-up serial and every decision fallible.
- **Payments of one bundle share a record of votes:** 0.9 kB a bill. An archive is asked about one of them, drawn at random.
- **A till's takings left `Tables`,** which replays up to 16 MiB at a start and copies every receipt at each merge. That was decided on paper.
- **Orders are in SQLite,** since any process may change one, and our own stores have one writer. Each row has a checksum. At first, damage to
  SQLite's write-ahead log dropped the latest orders unnoticed, and a sale that was given up could then be paid. Now the database counts its commits, and a note
  that is written after each sync has the count. A second sync would only have covered a power cut and damage together.
- **The SDK's index is a hash table in two files,** read synchronously, since Node 20 has no database. A browser's journal has none.

## Speed

| Change | Before | After |
|---|---|---|
| A sieve in memory for new bills, as look-ups were 36% of the CPU; hashing on every core | 17,500, 32,600, 30,600 bills a second | 36,200, 35,500, 33,600 |
| The wallet's steps off the runtime's threads | 30,200, 30,600, 35,900 | 29,000, 38,300, 38,900 |
| SDK: WebCrypto first, and ZIP 215 only for what that refuses | 229 ms a receipt | 11 to 14 |
| SDK: 512 bills to a request, signed by WebCrypto | 29 bills a second | 1,500 |
| SDK: bytes in place of arrays of numbers, a short way for ASCII references, and one reason for every abort | 1,500 | 2,370 |

A run of 4,096 took 100 ms before the second change: 40 to check and save receipts, 18 to judge and record, 10 to sign, 8 to save, 13 to hand over and 12 at the gateway.
I expected 70 ms after it, and the noise hides whether it gained anything near that. A run cannot begin before the last has ended, so these stages add up. What is left to try is
signing the next run ahead without saving it, and checking a link's batches on several cores.

Two more changes gained nothing, and are kept as [a patch](fewer-wakes.patch). In turn on 8 quiet cores, handing over the next run before telling the last one's callers, with encoding on two cores, gave
42,500, 43,000 and 46,000 bills a second against 45,100, 42,400 and 43,700. The deciding thread's profile is flat, at 15 µs a bill. Judging 32 takings in one task gave 19,400, 15,100 and 15,100 sales a second
against 18,400, 15,500 and 15,400, although 17% of the till's CPU had gone to waking threads. One earlier run had shown 30,000 against 21,000, and did not repeat. The till may be waiting for its syncs, which were not timed.

## What went wrong

- A till that was 2 s behind asked the archives about every payment, and so could only fall further behind. It now reads the account's own latest payments once a second.
- A stall of pay-backs after kills was, by my reading, no stall. The till saw from the archives that they were final, and never opened the wallet, whose list went on saying
  `pending`. `wallet list` now asks the archives about open payments.
- Files saved as spreadsheets save them showed a real way to pay twice: a reference that is only a date comes back in another spelling. Those spellings are now refused.
  `007` and `7` now have one appearance. Refusing `007` outright would have barred real invoice numbers, and looking up every padding of `7` costs 90 look-ups a row.
  A day's serial number costs one look-up of its date.
- A transaction with no `EndToEndId` was named by its place in the file, so removing one paid all the later ones again. They are now counted for each payee.
- A pain.001 is named by its `EndToEndId`. Remittance text such as "Salary" comes again each month, and would have been taken for paid.
