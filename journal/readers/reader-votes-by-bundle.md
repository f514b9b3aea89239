# Counting 18 million votes a second

## The problem

At peak a reader gets 120,000 payments and 18 million votes a second, and has two cores. Bounds are defined payment by
payment, and a liar can make every payment's votes different just by leaving payments out of its stamps at random.

## Options

1. **A row of 150 timestamps for each payment.** Not built into the product, and not timed: it writes 144 MB a second
   before any sorting. It is the model that the tests compare against (`crates/reader/tests/reader/world.rs`).
2. **Stamps kept by bundle; one result shared by the payments that no stamp leaves out; the rest worked out one by one.**
   Built first. It cost 1.7 cores with 29 liars, on one thread, which is too slow.
3. **The same storage, but one sort for each bundle.** Every value that could be in any payment's list is sorted once,
   and a payment steps over the few that are not in its own. Kept. The ordinary case has nothing to step over, so it
   needs no path of its own.

A payment lives in the first bundle that carried it. Only votes from elsewhere (a hedge, a receipt, a second stamp) are
kept with the payment, at most one for each validator. A list of all the bundles that hold a payment would have been
simpler, but a gateway could then put one payment in every bundle and make the work quadratic. That proved too dear in a
storm of retries, and there is now a short list: see [reader-pipeline.md](reader-pipeline.md), which also has later figures.

## Figures

`cargo run --release -p tallyline-reader --example peak -- core`. It is the real core on encoded frames, in virtual time, with
validators at round trips of 20, 40 and 80 ms. **Sockets and TLS are not included.** Latency runs from the broadcast to
the confirmed event, and leaves out the time spent computing. The machine was a 32-core Xeon with IFMA under a load
average of 90 to 130, and runs differed by a fifth. An idle machine was not measured.

| 120,000/s, 150 validators | Cores, option 2 (15 s) | Cores, option 3 (30 s) | MB/s | p99 | Past-perfect lag, p99 |
|---|---|---|---|---|---|
| Ordinary: 48 payments a bundle | 0.98 to 1.26 | 1.02 to 1.25 | 42.7 | 89 ms | 49 ms |
| 150 gateways: 20 payments a bundle | 1.34 | 1.33 to 1.49 | **60.2** | 89 ms | 49 ms |
| 29 liars leave out half, at random | 1.68 to 1.78 | 1.16 to 1.18 | 43.1 | 90 ms | 49 ms |
| 29 near liars withhold bodies | 1.03 | 1.12 | 42.7 | 132 ms | 122 ms |

Ranges include repeats of 14 to 20 s. The process peaks at 1.2 GiB, the model included, at 15 s and at 30 s alike.

With 150 gateways the target of 50 MB/s is missed. Each stamp names its bundle by a 32-byte root, and there are 900,000
a second. Bundling for 40 ms instead of 25 would meet it, by arithmetic, at the payer's expense. They now
[bundle for longer](../gateways/small-gateways.md), and it is met.

## Wrong guesses

- That the cost would be in the view. Checking seals is two fifths of it, and the view about a quarter. It has since
  moved to threads of its own.
- That growing a hash table would not be noticed. With a million entries the slowest turn took 90 to 400 ms. With the
  tables in 64 parts it takes 20 to 100 ms, on the same busy machine.

## Rules that were chosen here

- **Narrowing is gathered.** After a quorum, up to 30 more votes may each narrow a range. A bundle is reviewed 250 ms
  after it changes, and so reports one narrower range, not thirty. Deaths and overlapping votes are found then too.
  `View::status` always gives the range as it is now.
- **Signatures of payments are checked only if a bundle has no more than β stamps after 100 ms.** Checking all would
  take two more cores. Meanwhile the past-perfect point is held, so liars can add about 100 ms to its lag.
- **Contested** counts votes for rivals, and refusals of a payment that the reader re-sent. Floors are not read from the
  logs, so a reader that does not re-send misses a payment that only a floor rules out.
- A payment is compared with at most 32 rivals. Beyond that a reader may miss a death, and never reports a false one.

## Do the tests bite?

Eight bugs were planted in turn, and the two property tests caught each: the past-perfect point not held for an
unchecked bundle; heads used across a hole; forgotten ids not kept; a rank off by one; the last vote counting; β stamps
taken as proof of validity; votes forgotten before their payment was listed; a forgotten bundle never fetched again.
