# Bringing the payer, the till and the SDK near their limits

**The problem.** [The first round](quick-clients.md) left one payer at 42,000 to 45,000 bills a second, a till at 15,000 to 18,000 sales, and the SDK's event loop waiting for 45 ms. Flat profiles had shown no way on.

Everything here ran on 8 cores with IFMA, of a machine whose load average was 25 to 130. The same old code gave about 52,000 and 21,500 on it, so **compare only figures that stand in one row**. Those ran in turn.
By the ratios I expected about 53,000 bills and 21,000 sales a second on the quiet, slower cores of the first round. `a6ac7ed7` and `aede21f9` later ran in turn on eight quiet cores with no IFMA, and the payer missed its 50,000:

| A second | Before | After |
|---|---|---|
| `speed payer FOLDER 200000` | **42,816, 41,992, 38,770** | **49,068, 45,696, 47,084** |
| Those bills found paid | 80,004, 71,295, 77,339 | 88,251, 80,424, 80,664 |
| `speed shop FOLDER 100000 64` | **17,139, 13,306, 14,145** | 34,302, 31,063, 29,309 |

## The payer

Timers around each stage showed what the profile had not. A run of 4,096 took 85 ms: 15 to take receipts, with the waits for a lock that forgetting held for 44 ms every fourth run; 27 to judge, sign and record;
20 to save; 15 to hand over and answer; and the rest at the gateway.

| Change | Thousands of bills a second before | After |
|---|---|---|
| Timers keyed by a rising number, lists of one kept inline, and forgetting in one pass, freed outside the lock | 60, 52, 50 | 51, 56, 57 |
| With that: the courier before the callers, a mutex in place of a `watch` channel for each bill, and no copy of a batch to save it | 60, 52, 50 | 57, 56, 59 |
| A long write on its own thread, beside the signing of the next run | 57, 62, 59, 59 | 65, 62, 65, 69 |
| All of these, and small actions | 47, 50, 47, 41, 55, 45, 56 | 57, 59, 59, 50, 70, 60, 71 |
| Signing 512 while recording the 512 before (left out until [later](#a-third-round)) | 50, 70, 60, 71 | 60, 68, 61, 70 |

I had expected 80,000 of the first two alone. The deciding thread's 12 µs a bill are spread thinly over a dozen maps, and I take them to be mostly cache misses. Going further means keeping a run as one record, and not as 4,096.
The payer still holds back every action until the records before it are durable, so the writer's thread changes no order.

## The till

Its roofline is the one writer of the orders: 11 µs of SQL and 12 µs of commits for a sale, which is written twice. But that writer's transactions held only about 110 changes, so the queue was elsewhere.
Each taking was judged in its own task, with its own read transaction behind one mutex, and SQLite empties a reader's cache after every commit. Batching only the tasks, as the first round did, could not help.
With one transaction for 64 takings, 27,400, 21,600 and 24,900 sales a second became 31,600, 29,600 and 33,100, and later 21,400, 20,400 and 21,500 became 25,500, 31,000 and 28,000. The writer is then 84% busy.

## The SDK

Recording a run decoded and hashed its 512 payments again, in 25 ms. Verifying their receipts, and waking their callers, took as long. Now each goes 64 at a time. Turns come from a `MessageChannel`, since a hidden page's timers take a second.
With a million payments behind it, 1,920 to 1,940 bills a second became 2,220 to 2,350. The p99 wait fell from 40 ms to 15, and the longest from 73 to 81 ms to 31 to 33.
What is left is a run's one journal entry, which takes 6 ms, together with a collection of garbage or Node's loading of `fetch`. While that million was being paid at ordinary priority, on starved cores, one wait was 785 ms.
A worker thread would free the loop entirely, but every user's bundler would have to know of it.

Opening was not changed. The 53 to 75 ms did not repeat: a wallet took 26 to 35.

## Employers and shops

| With 300,000 payments, one run each | Before | After | Change |
|---|---|---|---|
| A new till's events | 7.3 s | 4.6 | Each fetch went through every id that was named so far. It now looks at the next 4,096, and asks an archive for them in four requests. |
| The payer's report | 5.0 | 3.1 | One pass through the index for up to 131,072 entries, and no search for each |
| A repeated batch | 5.7 | 4.3 | The same for 32,768 bills, four such parts at once. Parts at once alone had gained nothing. |

With a million, single runs gave 24, 14 and 12 s, against 29, 14 and 14 in the first round, so little of the gain shows there. Each part's pass grows with the index, which is the next thing to change. The events were not profiled at that size.
Passes for a single run of 4,096 cut the rate of finding bills paid from 78,000 to 45,000, so those still search on all cores.

## A third round

**The payer still misses.** Timers gave a run 68 ms, of which the deciding thread was busy for 57: 12.5 on receipts, 9.6 recording, 8.2 waiting for signatures, 5.7 handing over, and the rest in small parts.
Three changes went in together, and were not timed apart. A run is signed while its first part is recorded. The courier is told each id, which it had worked out again. And forgotten payments are freed outside the lock,
which the table above claims but a temporary's order of dropping had prevented. I expected 17%. In turn on eight quiet cores with no IFMA, `f2d89ccc` and `43ff2301` gave a median gain of 4%, which is less than their spread:

| A second | Before | After |
|---|---|---|
| Bills | **44,269, 42,164, 44,297** | **46,430, 39,243, 45,846** |
| Sales | 26,460, 31,042, 30,497 | 28,893, 27,289, 27,302 |

The old code was slower here than in the last round, so only the pairs compare. Two pairs on a busy machine gave 40,300 and 47,400 before, and 41,000 and 38,300 after. Keeping a run as one record is still what is left.

**A Rust till's opening** was mostly the system's certificates, a read for each header of up to three files, and up to 4,096 ids that the index lacked. The certificates are now read on another thread, and headers a page at a time.
The ids wait for the first save. So some of that work has only moved: among busy loops the first sale took 94 to 117 ms, against 43 to 83.

| After a million sales, ms | Before | After |
|---|---|---|
| Certificates and pages, on the quiet cores | 12 to 22 | 13 to 21 |
| The same with four busy loops on each core | 53 to 112 | 52 to 84 |
| Certificates and pages, on a busy machine with IFMA | 28 to 46 | 16 to 20 |
| With the ids too, on that machine | 27 to 33 | 8 to 10 |
| The same with four busy loops on each core | 90 to 144 | 16 to **70** |

The first opening after closing under load took 27 to **130** ms, before the last change. I take that to be SQLite folding in its write-ahead log, but did not profile it.

**The SDK's two misses stay.** Node takes 21 to 25 ms to load `fetch`, and 6 to 7 for `node:https`. A second transport would save the difference once in a process, and every rule about redirects, bounds and aborts would have to hold for both.
Starting the streams a turn later would improve the figure and nothing else, since the same thread pays. With 25,000 bills the event loop's longest wait was 22 ms after the first second, and one collection of garbage alone took 14.
