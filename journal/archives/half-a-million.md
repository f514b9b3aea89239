# Why an archive fell behind at 300,000 a second

## The problem

An archive's writer took 2.4 µs a payment, which should have carried 400,000 a second. It kept up at 250,000 and not at 300,000. In one run here, against one validator, it was level only 21 s after a load of 13 s.
At 500,000 a second no thread may take over 2 µs. By arithmetic the writer needs about 0.7: 290 bytes copied twice and checksummed, one hash, and 150 ballots for each 250 payments.

## What was found

1. **Being behind made each payment dearer.** The writer's profile showed it decoding bodies and hashing terms, which the follower had already done. It kept the newest 65,536 decoded payments, or 0.2 s.
   A follower that is behind fetches bodies up to 2,048 bundles ahead of their stamps, so each was dropped before it was needed. Bundles now stay until their outcome. That costs up to 560 MiB while an archive is behind.
2. **Bodies that found every window full backed off,** for up to half a second, so with few sources the link stood idle. In that run the writer was busy for only a third of the time. They are now tried at every tick, in the order of the logs. This was found by reading.
3. **The writer made five index rows for each payment.** It now leaves them to three other threads. Whoever reads a table first makes any rows that are left, so answers cannot differ.
   Making them in parallel and waiting for that was not built: by arithmetic the writer would still have taken 1.9 µs.
4. **One thread hashed every body,** at 2.3 to 2.7 µs a payment. Links are now dealt out to three. With one validator, or from one archive, that limit remains.

Ids are also remembered for a second, and not for 110,000 payments, so that hedged payments are still added up without a lookup.

## Numbers

These are three runs in turn against one validator, at about 190,000 a second, on eight cores of a crowded machine. The changes were not timed one by one.

| | Before | After |
|---|---|---|
| The writer's thread, µs a payment | 3.85, 4.29, 3.33 | 1.31, 1.29, 1.29 |
| The whole archive | 7.78, 8.23, 6.99 | 7.85, 7.53, 7.91 |
| Level after the last vote, ms | 1,442, 2,573, 110 | 111, 110, 108 |
| Memory, MiB | 565, 479, 562 | 711, 721, 704 |

The work was moved and not saved. A reader held 500,000 a second against 150 logs for 22 s, in one run, with p99 216 ms.

## What is left

**An archive has not been seen to hold 500,000 against 150 logs.** With the load's generator on the same eight crowded cores, it confirmed 312,000 a second in one run. Three shorter runs were slower, and a client of the benchmark gave up in each.

Those runs showed another way in which being behind costs more. A bundle that has had few stamps for 200 ms is reviewed, and its signatures are checked on the writer's thread, although the other stamps are only waiting to be read.
Reviews get up to half of the writer's time. A reader puts off such checks while it is behind, and an archive does not. The benchmark's false signatures make those checks far dearer than real ones would be.

## On quiet cores

With eight cores to itself, the same design held 500,000 a second against 150 logs for 20 s, three times, at most 177 ms behind. So the 312,000 was the generator's doing. Catching up after a pause at that rate was not tried.
