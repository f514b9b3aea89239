# Cursors that outlive a disk

## The problem

A cursor named a run and an address. An archive on a new disk knew neither, so every bank and till read its whole list again. After 15 million
payments one healthy bank was still at it after three minutes, and the new archive used four to six times the CPU of its neighbour meanwhile. That grows with the age.

## Why it is hard

A list is in the order of *announcement*, and two journals do not share that order. A payment can be announced hours after its votes were signed: the
last log that it needs was away, its votes are split over bundles and wait for a review, or a liar's vote comes in a receipt. A journal that is filled later
reads the logs in step, and has the same payment in its place in time, well before the reader's cursor. So "go back a few minutes" misses payments.

## Options

| Option | Why not |
|---|---|
| The cursor holds the archive's `caught_up_to`, less a margin | It misses every late confirmation, as above. No margin is enough. |
| The cursor holds all 150 heads | 256 bytes do not hold them, and they say nothing of reviews that were still to come, or of receipts. |
| A payment's date is its `issued_at` | It can get a yes for an hour after that, so an hour is always read again. Late confirmations still need a rule. |
| The new archive lists again whatever the old one may have lacked: payments without a vote from everybody | With one validator down for a week, that is the whole week, for ever. |
| **A date that the old archive vouches for, and a front in the new journal** | Chosen. [dates.rs](../../crates/archive/src/dates.rs) has the argument. |

The old archive vouches for a date only once everything that it had seen by then has ended. The new one has a row for each second, which says where its logs
reached it. Clients change nothing: the date is a third number in the opaque cursor, and a stored cursor without one works as before, and gains one at its next page.

## What attacking it found

1. **Payments that go among a bank's exceptions.** One archive may put a payment there, because its votes are scattered, and the next in the feed. A bank that was
   further on in the feed than in its exceptions would get it from neither. I first meant to take the earlier of the two cursors' dates at the new archive. That is wrong,
   since the exceptions cursor may already have been renewed there. So the two are joined when the date is *given*: the bank sends its exceptions cursor along, and the date stops
   at the first exception that it has not read. A bank that sends none is safe, and keeps the date of its first exception.
2. **Exceptions themselves have no date.** A release needs every single yes, and the new journal may have one that the old lacked. They are read again from the start.
   They grow with disputes, and not with payments.
3. **A receipt that is handed in while the journal fills** lies early in it and is dated now. For safety it raises the front. But under load that happens in the first second, and
   everything would be read again. So an archive that is filling an empty disk answers `catching_up` to a receipt that is over 30 s ahead of its logs. That also spares it
   15 kB for each payment of the hours that it takes. My first rule refused until a quorum of logs was level, and a test showed that this took back a promise: 2β + 1 validators are enough
   for a receipt to be taken. The rule now ends there. Listing such receipts a second time, later, would need no refusal, but it needs a new kind of entry, and duplicates in an account's history.
4. **A reader that comes while the journal fills** must not be moved along with it. Its cursor stays as it is until the front reaches its date.
5. **A date in the future,** from an archive that lied before it was reinstalled, would silence the list for good. Once the archive is level, a date beyond its front is dropped.
6. **A liar that keeps opening old bundles** could hold the date back if all had to be closed at one moment. Each need only have been closed once since.
7. **Holes and lost bodies.** Such a log is not whole, and does not count. 2(n − α) + β + 1 logs are enough, 90 of 150, so liars cannot stop the date this way. After a skip of
   most logs no date is given any more, and all is read again as before.
8. **Payments of format 1** are never ended by a review, so an archive that has set one aside vouches for nothing until it has heard every validator since its start.
9. **Archives of earlier releases** parse each other's cursors for imported receipts. Those have no date, and keep two numbers.

What remains: a contested cancel counts as ended. A validator that has voted both ways can still confirm it, with a yes that only the new journal has. The bank
then gets that release from another archive or from the wallet, as it does if the yes is in no log. To wait for such cancels would stop the date for ever at the first race between two devices.
A payment that is stranded stays open, and does stop the date: the cost is the old one, from that day on.

An archive that is **added** under a new key and address is still read from the start. Any archive would understand another's date, but the client would then rest on the others' word,
and one may add an archive just because they lie. A client that wants it could send the earliest date among a majority.

## Measured

A devnet of the real programs pays five batches. One archive is then killed and started on an empty folder, and a reader goes on from its cursor in a bank's feed.

| Payments | Listed again, before | Now |
|---|---|---|
| 5,003 | 5,003 | 0 |
| 50,003 | 50,003 | 0 |

The last batch was five seconds old. In the writer's tests, where a payment comes every second, one is listed again. The cost is 16 bytes of index a second, and one more index read for each page of a bank's feed.
