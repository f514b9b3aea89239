# Who asks an archive, and what that costs at the peak

**The problem.** With real clients an archive gave out at 2.2 cores while a third of the machine was idle, and by arithmetic the peak needed 215 cores. Wallets and tills now ask nothing for an ordinary sale.
The aim for all that is left is 8 cores at 120,000 payments a second, and nobody had measured it: the earlier runs at full size were on an open network, with no tills' timers and no surveys.

## Each load

`benches/askers.rs` gives each kind of asker a turn at the peak's pace, against a real archive of a closed network, with TLS, 150 scripted validators and 150 banks. Each column is one run.

| Load | A second | A quiet EPYC with no IFMA, two serving threads: µs each; cores | The same while its host withheld time, 32 threads: cores | An overloaded Xeon, 32 threads: cores |
|---|---|---|---|---|
| Following | 120,000 payments | 12; 1.45 | 1.4 to 2.5 | 1.1 to 1.9 |
| Banks' feeds of ids | 750 | 513; 0.39 | 0.40 | 0.40 |
| Banks' waits for exceptions | 150 open | 0.30 cores | 0.33 | 0.21 |
| Banks' polls for a fresh page, with the greetings of validators | 450 | 1,565; 0.67 | 0.78 | 0.46 |
| Surveys of 22 lines | 150 | 1,552; 0.23 | 0.33 | 0.12 |
| Delivery nodes' ids | 300 | 621; 0.19 | 0.27 | 0.23 |
| Streams' passes, in batches | 600 | 687; 0.41 | 0.64 | 0.28, 0.39 |
| Tills' visits, each on a new connection | 1,000 | 892; 0.89 | 1.30 | 0.73, 0.89, with a P-384 certificate |
| Expiries | 4,000 | 475; 1.90 | 3.7, from 2.74 for the 2,929 that it answered | 1.90, before they were brief |
| **In all** | | **6.4** | **about 9.5** | **5.3 to 6.5** |
| Passes, one request each, as before | 4,400 | 220; 0.97 | 1.56 | 0.64 |

On the Xeon, the rows for polls and surveys ran beside 60,000 payments a second. So the aim is met on two of the three, by adding loads that ran one at a time. The largest is the expiries, which take 475 µs each although they are brief. They were not profiled.

The index of these runs is under a minute old, so it is all in memory. A real survey reads 36 rows a line, 70 minutes back, where these read one.

## What changed

- **The runtime has a thread for each core,** where it had two. Each kind of read may take a quarter of the cores, and at least two threads.
  With ten times the tills' pace, on a host that withheld much time, that answered 5,361 visits a second against 4,058, but 5,371 expiries against 7,664. Each kind then had half of the cores,
  and in both runs of expiries on the EPYC the archive also reported the benchmark's unsigned payments, which it does when its following falls behind. So sixteen readers seem to get in the writer's way.
  The quarter was chosen for that reason, and was not timed.
- **Passes are asked about in batches, of all archives at once.** A node used to ask a majority for each stream, and the rest 100 ms later. So with one archive dead, two streams in three took 100 ms longer to open.
  It now sends each archive at most 50 requests a second unless they are full, so a crowd of 17,000 new streams is some 50 requests and not 34,000.

| Considered | Why not |
|---|---|
| A node remembers a verdict for some seconds | A pass that has just been voided could then open a new stream. |
| A node learns of revocations from the payments that it hears | One vote is enough to void a pass, and a node hears only confirmed payments, and none from before its start. |
| Reads run on the workers, with no hand-over to another thread | It would save perhaps 20 µs a read. But a disk that hangs would then stop `/ready` as well. |
| Ids kept by bank, so that a feed need not scan every payment | The scan is a third of the feeds' 0.4 cores. |

## With real clients

These are single runs of `tallyline-lab run --real-clients` on the overloaded Xeon, after wallets and tills had stopped asking about each sale. The times are the machine's, so only the CPU is given, in µs a payment for one node.

| Validators, rate, tills | Archive | Delivery node | Bank | Gateway | An archive's requests a payment |
|---|---|---|---|---|---|
| 6, 1,500, 400 | 150 | 113 | 25 | 294 | 0.14 |
| 150, 100, 100 | 2,660 | 1,031 | 291 | 1,817 | 1.8 |

With six validators, serving was 44% of an archive, and no function of an archive or a bank was over 6%. A third of an archive's requests were expiries, and most of the rest come by timers, which a higher rate spreads thinner.
A delivery node spends half of its time on hearing, most of that on the votes of small bundles. At 6,000 a second on the EPYC, with an earlier build and a host that withheld time, the run collapsed with and without these changes. The clients were then 7 s late in sending.
