# The audit: copy first, then three sorts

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

Votes are counted once for a bundle that every validator stamped whole, and for each payment otherwise. That is the
only shortcut. `tests/audit/model.rs` compares the result with the definitions written as nested loops, on logs that
follow no rule. Three planted bugs (the last vote counts, touching ranges are rivals, the shortcut ignores
exclusions) each failed it.

**Liars.** With no cut given, a head stops before a body that nobody has and before a broken link, and a log that
takes far longer than a quorum's is cut short. The first version looked at that deadline between batches of 256
records, so a liar who dripped them could have held an audit for 40 minutes. It now looks at every record.

**Measured.** `cargo bench -p tallyline-audit` makes the export: 2 million payments from different payers,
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

**Not solved.** Memory grows with the log, by about 850 bytes a payment at this shape. Sorting on disk would bound it.
