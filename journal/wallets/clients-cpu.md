# Where phones' and tills' time goes

**The problem.** One machine [carried 4,500 payments a second](../measurements/real-clients-second.md) from real clients, against an aim of 8,000. The clients took 2.8 ms a payment, and 7.5 with 150 validators.
On many machines they gave out before any node did. The lab could not tell phones from tills, and a crowd of waiting phones could use up a till's open files.

The floor for a phone is about 0.45 ms: a hybrid handshake, a signature, and both ends of a connection in the kernel. A receipt of 150 validators adds 1.2 ms with IFMA, and 2.5 without, for the phone and again for the till.

## The changes

*Lab* means that no real phone or till gains. A *share* is of the phones' or the tills' processes, in a profile before the change: 6 validators, 3,000 a second, on a crowded machine with IFMA, where phones took 1,325 µs and tills 739.
A share is the most that the change can have saved. Only the two rows with a run were switched off alone.

| Change | Whose | What it gained by itself |
|---|---|---|
| Tills have their own processes. | Lab | Nothing. It lost the checks that a phone and its till had shared, which the next row gives back. |
| A shard's processes note in one file which receipts hold, and check the rest in batches, every 8 ms. | Lab | With 150 validators at 600 a second, phones and tills took 4,883 µs against 9,863 with no sharing at all. |
| A phone's key and log stay in memory. | Lab | About 125 of a launch's 175 system calls. Their share was about a quarter. |
| A till keeps its latest orders in memory. | Product | Nine of a sale's thirteen transactions. At 8,000 a second, tills took 782 µs against 837, in one run each. |
| A name is looked up at most once a second. | Product, but not for one payment | A thread and 0.3 ms for each launch, by a profile on many machines. One machine uses no names. |
| The note of pay-backs is saved every 10 s, and not every second. | Product | Two syncs and 17 system calls, for nearly every sale of a quiet till. |
| A log's length is noted with one rename. | Product | Eight system calls for each write. Their share was 1.5% of a till and 5.6% of a phone. |
| A till reads a receipt for an archive only if that has not listed it. | Product | Three readings of 10 kB for each sale, each held for up to a minute. Not timed. |
| A quiet till drops votes after 3 s, and a new database has pages of 1 kB. | Product | Up to 30 MB of memory, and three quarters of the 28 kB that a sale wrote. A busy shop made 9,566 and 10,418 sales a second, against 10,664 and 10,427 with pages of 4 kB, on a crowded machine. |
| Late sales share one survey a second, and no question hangs up on the last archive. | Product | A late sale took about one search at each archive, mostly on a new connection, and now takes none. A test counts that. It was not timed. |
| A till saves on its own thread if its folder is in memory, and checks ten votes or fewer there. The lab begins sales on a worker. | Lab, but for the few votes | It was not measured. Tills switched threads 5.9 times a payment before it, and waking was a sixth of their profile. |

### The checks of votes

A vote is signed for one bundle. At the peak a machine of clients sees each bundle about once, so the earlier memory of single signatures saved nothing there. What does save is that all receipts have the same keys:

| µs for each receipt of 120 votes, in a batch of | 1 | 2 | 4 | 8 | 16 | 64 |
|---|---|---|---|---|---|---|
| With IFMA | 1,191 | 763 | 600 | 477 | 400 | 336 |
| With AVX2 | 2,460 | 1,743 | 1,457 | 1,267 | 1,070 | 1,044 |

One thread that checks whatever waits would be busy all the time with batches of one or two. So the lab waits on purpose, and the wait counts in its latencies.
Having each machine's phones use the same gateways would have saved more. We did not, since tills would then get fuller bundles than in life.

### Orders in memory

Any process may change the orders, and asking SQLite whether one has takes the same two locks as the read. So a writer adds the coming commit's number to the note *before* it commits, and a reader trusts its memory only while the note shows nothing later.
Writing the note only afterwards would not do: a process that died in between would leave every other with an old order.

## The runs

These are `tallyline-lab run --real-clients --seconds 20 --patience-s 15` with 1,000 tills, old and new in turn, on 32 cores of an EPYC that ran nothing else. Old is `82b76446`. New also has the changes that others made to the nodes meanwhile.
Times are in ms, and CPU in µs a payment. It had no IFMA, and the host withheld at most 1%. The new code lacks the last change above, and `perf` sampled some of the new runs for 8 s.

| Code, validators, rate | Payer p50, p99, slowest | Till | Phones + tills | Gateway | Idle % |
|---|---|---|---|---|---|
| Old, 6, 6,000 | **Collapsed,** with 51 wrong answers | | | | 15 |
| New, 6, 8,000 | 86, 299, 631 | 96, **414**, 885 | 971 + 782 | 238 | 16 |
| Old, 6, 8,000 | **Collapsed,** with 55 wrong answers | | | | 14 |
| New, 6, 10,000 | **Collapsed,** with none | | | | 16 |
| Old, 150, 600 | 91, 238, 487 | 105, **344**, 549 | 7,480 | 1,497 | 16 |
| New, 150, 600 | 71, 136, 190 | 75, 165, 203 | 2,816 + 2,067 | 1,682 | 16 |
| The same, with no shared checks | 132, 289, 550 | 154, **319**, 510 | 4,943 + 4,920 | 1,251 | 15 |
| New, 6, 8,000, with no orders in memory | 124, **410**, 788 | 159, **590**, 1,006 | 980 + 837 | 240 | 15 |
| New, 150, 1,000 | 188, **301**, 386 | 202, **330**, 425 | 1,930 + 1,431 | 755 | 10 |

**The aim is missed:** at 8,000 the till's p99 is 414. We did not print the old code's wrong answers. In earlier collapses they were tills that had stopped for want of open files.

## Where the time goes

This is the new run at 8,000 a second, and that at 1,000 with 150 validators. *Waiting* is the mean number of threads that could run and had no core.

| | 6 validators: cores | Waiting | Switches a payment | 150 validators: cores | Waiting |
|---|---|---|---|---|---|
| Phones | 7.9 | 19 | 0.9 | 1.9 | 10 |
| Tills | 6.3 | 20 | 5.9 | 1.4 | 8 |
| Gateways | 3.8 | 15 | 1.5 | 1.5 | 8 |
| Validators and witnesses | 3.3 | 8 | 2.4 | 17.2 | 111 |
| Archives | 1.6 | 4 | 2.1 | 1.6 | 7 |
| Banks | 1.6 | 4 | 1.5 | 1.9 | 7 |
| Delivery nodes | 0.8 | 2 | 0.6 | 0.7 | 3 |
| The lab's readers | 0.4 | 1 | 0.7 | 0.7 | 3 |

A phone's profile is flat: 27% is the kernel, about a fifth cryptography, and a tenth the allocator. With 150 validators, over two thirds of banks and delivery nodes is the checking of votes.

**The idle sixth is no lock and no limit of ours.** It was 14 to 16% in eight of nine runs, collapses included, while 50 to 120 threads were ready to run. So cores stand idle while others have queues.
That is either the kernel's balancing, or the time that a halted virtual core takes to wake. We did not find out which.

## What is left

- A load above the ceiling still collapses, and does not level off.
- Each connection zeroes a read buffer of 64 kB, which was 1% of a phone.
- The second commit of a sale stays. The orders must hear of a payment before it is saved, so that none is open beside a taking that pays it.
- It is not shown that a till catches up at 7,200 a second with 150 validators. `speed shop FOLDER 40000 2` gave 2,667 and 2,799 at a load average of 100, but that program also signs all the votes. By the table above, the checks alone would take 1.4 cores with IFMA and 3.9 without, and a till gives them at most four threads.
- The survey still reads the shop's whole last hour, and gives up beyond 4,000 payments.
- `pay` still seeds AWS-LC from CPU jitter, which the lab never sees.

## The build profile was worth the last step

At 8,000 a second the machine is so nearly full that a few percent of CPU decide the tail. `dist` differs from `release` only in link-time optimisation, saves the phones 3 to 7%, and takes 12 minutes to build against 3.
Each cell is the payer's and the till's p99 in one run. The two builds ran in turn, on 32 cores with no IFMA.

| Code, rate, fault | `release` | `dist` |
|---|---|---|
| `df7e9d70`, 6,500 | 104, 139; 129, 145; 93, 104 | 83, 98; 79, 89; 91, 108 |
| `df7e9d70`, 8,000 | 226, **510**; 221, **360**; **no report** | 130, 160; 126, 157; 132, 160 |
| `3df8e2ff`, 8,000 | **344, 942**; 143, 200; 158, 214 | 150, 195; 144, 173; 136, 164 |
| The same, with a gateway killed | **449, 721**; 168, 217; 146, 215 | 135, **305**; **326, 553**; 175, 281 |
| With a delivery node killed | **1,081, 2,146**; **399, 1,204**; **422, 971** | 177, **307**; **655, 2,425**; 177, **561** |
| With an archive killed | **9,568, 9,372**; 153, 239; 293, **565** | 126, 151; 232, **313**; 101, 132 |

In the run with no report a process of clients ended with an error, which we did not keep. The first two `dist` rows also had the lab's gentler set-up. The worst runs of each column were those whose host withheld most, which was up to 3%.
A dead delivery node costs most. The archives' CPU then rises from 50 to 80 µs a payment, since with two nodes every till has lost one of its streams and makes up for it at an archive. That is our reading, and was not traced.
