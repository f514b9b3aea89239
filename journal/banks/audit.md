# The audit: copy first, then sort

**Problem.** Two audits of one cut must agree whatever the source and the order of arrival, check every signature
at 500,000 payments a second on 16 cores, and not be held up by a validator that lies.

**Options.**

1. Replay through the streaming reader. It forgets, runs on one thread, and depends on arrival order in ways that
   are each harmless and together hard to argue about. An audit that shares its code cannot check it. Not measured.
2. Compute while fetching. That saves a copy on disk, but mixes timeouts and retries into the function that must be
   pure. Not measured.
3. Copy into a folder, then compute from the folder in passes that each end in a sort.

**Choice.** The third. All three kinds of source meet one interface, the digest is computed by one path, and an
export is only the folder kept. It costs a second check of seals and roots, and 360 bytes of disk a payment.

Votes are counted while a bundle is open, once for all its payments if every validator stamped it whole, and are read
again only for a payment that has copies, rivals or no quorum. That is the only shortcut. `tests/audit/model.rs` compares the result with the definitions written as nested loops, on logs that
follow no rule. Three planted bugs (the last vote counts, touching ranges are rivals, the shortcut ignores
exclusions) each failed it.

**Liars.** With no cut given, a head stops before a body that nobody has and before a broken link, and a log that
takes far longer than a quorum's is cut short. The first version looked at that deadline between batches of 256
records, so a liar who dripped them could have held an audit for 40 minutes. It now looks at every record.

**Measured, in memory.** `cargo bench -p tallyline-audit` makes the export: 2 million payments from different payers,
150 validators, 48 payments a bundle, 12 stamps a seal. `tallyline audit` read it on 16 threads, on a 32-core
machine with AVX-512 IFMA that other work had overloaded (load average 75 to 130).

| | CPU a payment | CPU outside the thread pool | Peak memory | Wall time |
|---|---|---|---|---|
| Results joined on one thread | 14 µs (2 runs) | 2.0 s | 1.7 to 1.8 GB | 9.1 and 12.5 s |
| Joined by all threads | 12 to 16 µs (6 runs) | 0.5 s | 1.7 to 1.8 GB | 5.1 to 10.7 s |

The best wall time is 390,000 payments a second, so **the target has not been shown**. The CPU figures suggest
about 2.3 s, or 850,000 a second, on 16 idle cores. That was an estimate, and too hopeful: on 16 idle Zen 5
cores three runs gave 686,000, 676,000 and 698,000.

On an otherwise idle Zen 3, which has no IFMA, 16 threads audited 265,000, 276,000 and 272,000 payments a second. With batches
checked by AVX2 they audited 335,000, 354,000 and 339,000. **That misses the target.** It is 47 µs of a thread for each payment,
of which two signatures are about 35 on that CPU. No idle machine with IFMA was measured.

**Wrong guess.** That only signatures would matter. On one thread, the kernel zeroing fresh pages for three large
vectors took 1.4 s, about as long as all the rest would take on sixteen.

## Bounded memory

That version took about 850 bytes of memory a payment, which is 370 GB for an hour of the peak.

1. Put the rows in the embedded store. It takes 100,000 to 150,000 random keys a second on a core, and there are five rows
   a payment. Not measured here.
2. Split by hash into parts that each fit in memory. One payer, or one liar's rivals, can fill a part. Not measured.
3. Sort on disk, and make each pass a stream.

The third was chosen. The sort is our own 250 lines, because it must be fed and read by all cores at once. The hard part
was the third pass, which held a whole knot of rivals. It became two sweeps along the line that each remember one thing for
each validator. An export's index of bodies moved to the store, and its list of bodies to fetch to the same sort.
Digests and listings are unchanged: the old program and the new gave the same on 2 million payments and on a devnet.

`tallyline audit` on 16 cores with IFMA, of the same traffic. The machine was shared, so the cores that it got are shown.

| | Payments | A second | Cores got | CPU a payment | Peak memory |
|---|---|---|---|---|---|
| In memory | 2 million | 479,000 and 504,000 | 6.7, 7.0 | 14 µs | 1,470 MiB |
| | 4 million | 612,000 | 8.1 | 13 µs | 3,197 MiB |
| Sorted in files | 2 million | 431,000 and 570,000 | 8.0, 8.4 | 19, 15 µs | 590 MiB |
| | 4 million | 427,000 | 6.3 | 15 µs | 519 MiB |
| | 20 million | 565,000 | 9.5 | 17 µs | 510 MiB |
| | 20 million, `TMPDIR` on a disk | 501,000 | 8.0 | 16 µs | 521 MiB |

The other runs had `TMPDIR` in memory. It held at most 400 bytes a payment. Sixteen idle cores were not to be had.

Two planted bugs (floors ignored on the way up; a validator's second stamp on a bundle dropped) each fail a test. The
second did not at first, and the test was made stricter.

**Not solved.** An audit is not incremental, since a pending payment's sway moves with every head. Bodies are read in the
order of their roots, which is at random, and no history larger than the page cache was measured.

## An archive that lies

On a devnet whose validators had pruned, a proxy took one archive's place and told 18 kinds of lie. Every change to a record, a
body or their order was refused by name, and a second source then gave the right digest. Silence got through. An archive that showed no
head for two of six logs gave "0 confirmed" and exit 0, even with an honest archive named after it. Now a source with nothing of a
log passes it on to the next, and a cut that ends long ago brings a warning. Asking every source for more was rejected: a liar in
second place could then stall or spoil an audit that the first had finished.
