# A payment's budget on one machine, against the first version

**The question.** Three rounds had made a payment slower than at `53a01c02`. Where does each millisecond go, where did the loss come in, and can p99 be half of the first version's, and the highest rate half as much again?

**The answer is no, on such a machine.** The cases keep it 60 to 80% busy, and most of that is signatures. Whatever shortens a wait by making batches smaller costs CPU, and the queues for the cores then take the gain back.

All figures are from `bench/stages.py`, on 32 virtual cores of an EPYC without IFMA. Except in the last section, each is one run of 8 s, and equal runs differed by up to a half.

## The milliseconds

Six validators at 60,000 a second, through four gateways. Cells are the mean and p99 in ms. The roofline is for batches of the same size, on a core that nothing else wants.

| Stage | Roofline | `53a01c02` | `1365d217` | |
|---|---|---|---|---|
| The lab sends it | 0 | p99 3 | p99 7 | |
| It waits for the relay's thread | 0 | Not timed | 1.9, 15 | That thread packs some bundles itself. |
| Its bundle's oldest payment waits for the cut | 8 | 7.5, 16 | 5.9, 22 | A choice. With the row above, it is the same 8. |
| The gateway checks 120 payments | 3.8 | 7.0, 16 | 9.0, 29 | One forgery would spoil the bundle, so this overlaps nothing. |
| It writes to six links | 0.1 | Not timed | 0.9, 10 | |
| **It waits for five votes** | **12** | **40.9, 66** | **50.6, 112** | |
| — a batch gathers | 2.5 | Not timed | 3.3, 11 | Timed later, on a quieter host |
| — one thread checks 300 payments or more | 8.4 | 20.5, 60 | 19.8, 63 | A payment meets the fifth quickest of six. |
| — the witness and the disk | 1 | 3.0, 12 | 5.1, 26 | |
| The gateway checks votes, and replies | 0.2 | 0.7, 4 | 1.8, 13 | |
| **The payer's p50 and p99** | **20, 27** | **56, 90** | **68, 151** | |
| The machine was idle | | 25% | 19% | |

## The microseconds, and where the loss came in

| CPU a payment, all processes of a role together | `53a01c02` | `1365d217` |
|---|---|---|
| Validators | 261 | 270 |
| Witnesses, which now keep and check the bodies | 6 | 21 |
| Gateways | 64 | 60 |
| Archives, of which a network now has three and not one | 7 | 29 |
| The lab's readers, and its payers | 16, 24 | 18, 21 |
| **In all** | **378** | **419** |

No stage gained a wait of its own. **The loss is a tenth more CPU, on a machine where that doubles the queues,** and the archives are half of it. Three runs with little or no withheld time show that:
with three archives p50 and p99 were 69 and 152, with one 56 and 97, and with no archive, reader or history 48 and 75. Keeping all data in memory gave 63 and 96.

With 150 validators at 1,000 a second, a payment costs 18 ms of CPU in the first version and 22 now. Two fifths of a validator's part is for each seal and each bundle. Its witness takes 17 µs where it took 8.
Half of the median's 66 ms there is the wait for a seal, which the lab sets to 37 ms because 300 logs share one disk. At 15 or 5 ms a sync took 40 to 60 ms, and p99 was 219 and 216. In memory, at 5 ms, the cores ran out instead (179).

## The rooflines

- **Half the wait** is 40 ms at 60,000 a second. That needs a validator's check to take under 10 ms at p99, so batches of about 100. Those cost 32 µs a payment on a quiet core, against 28 at 250 and 24 at 600.
  A seventh more for seven checks of each payment would make the machine 90% busy. Tried with a batch every 2 ms and smaller bundles, p99 was 127.
- **Half as much again** is about 138,000 a second, which leaves 215 µs a payment. The first version takes 296 at 90,000. Its signatures alone, checked by six validators and a gateway in the largest batches, take about 190 on these shared cores.
  With 150 validators it is 3,750 a second, or 57 µs for each validator with nothing left for the rest. One takes 62 at 2,500.
- The lab's payers are 14 million, so a table of checked allowances knows 7% of them in a run of seconds.

## What was tried

| Change | Whose | Result: p99 in ms, before and after | Kept |
|---|---|---|---|
| [Cuts that follow the path](../gateways/cuts-that-follow-the-path.md) | Product | 151 and 152 with six validators; 99 and 87 with 11; 121 and 108 with 150. At 300 a second on another machine, the median fell from 25 to 10. | Yes |
| A validator's checking threads give way to its others | Product | With 150: 114 and 83 at 1,000 a second, and 1,032 and 371 at 2,500 (the latter with a niceness of 10, not 5). No change with 6 or 11. | Yes. Much of the gain is the gateways', which only one machine shares with validators. |
| [A validator's last delay counts](../overload/the-standing-queue.md), in an earlier form | Product | 422 and 367 at 90,000 a second. A validator took 34 µs and not 37, since slow ones were spared. | Yes |
| Seven checking threads for each of six validators, not four | Lab | 545 and 367 at 90,000 a second; 82 and 81 at 60,000 | Yes |
| Payers wake each millisecond, not four times | Lab | Their CPU fell from 21 µs to 18, and from 31 to 26 with 11 validators. | Yes |
| The relay's thread runs only small jobs itself | Product | 79 and 104. The wait for that thread fell by 1 ms, and the wait for the cut rose as much. | No |
| Short time slices for every thread but the checking ones, set from outside | Either | 81 and 95 with six; 114 and 96 with 150. With readers and archives giving way too, 70 and 59 with 11. | No. It needs a system call that only unsafe code can make. |
| Whole validators, readers and archives give way to the gateways | Lab | 114 and 74 with 150. At 3,200 a second the payer's p99 was 672, and the payee's 1,483. | No. It only moves the wait to whoever is not being timed. |

Gateways that all cut at the same instants would save the wait for a seal with 150 validators. By arithmetic p99 would be 55 to 60. It was not built, since a validator with a disk of its own seals every 5 ms anyway.

**A wrong guess** was that waiting for batches is the larger part. It is 7 of the median's 56 ms, and checking them is 27.

With 150 validators a bundle costs its gateway about 15 ms of CPU there, of which 120 votes are about 4. The rest is 300 messages, at one write or read each, and on one machine each write also runs the receiver's side of the kernel. That was not made cheaper.

## The result

`53a01c02` and a draft of `dd4e23da` ran in turn. The draft lacked the last changes to archives and to the gateway's door, and still had larger batches for a long queue, which `f56292cf` took back.
Cells are p99 in ms. Every run passed the lab's checks.

| Validators, and payments a second | `53a01c02` | The draft | |
|---|---|---|---|
| 6, 60,000 | 87, 80, 80 | 86, 83, 83 | Level |
| 11, 30,000, two paused for 6 s | 58, 59, 56 | 62, 60, 58 | 2 ms worse |
| 150, 1,000 | 87, 87, 84 | 78, 76, 76 | A ninth better |
| 6, at 80,000; 90,000; 100,000 (one run each) | 164; 279; 1,696 | 190; 487; 750 | Under 300 up to about 90,000, and now 84,000 |
| 150, at 2,100; 2,500; 2,800 (one run each) | 200; 408; 399 | 336; 922; 868 | About 2,300, and now under 2,100 |

So the loss at ordinary rates is made good, and the highest rates are still about a tenth lower. With 150 validators there, a gateway's threads wait 20 to 50 ms for a core at each stage.
A niceness of 10 for the checking threads, and not 5, is the first thing to try: it gave 371 at 2,500 a second. After that come a witness's 5 µs more for each payment, and the third archive.
