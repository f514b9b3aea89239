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
| Signing 512 while recording the 512 before ([patch](sign-while-recording.patch), left out) | 50, 70, 60, 71 | 60, 68, 61, 70 |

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
