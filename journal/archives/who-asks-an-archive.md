# Who asks an archive, and what that costs at the peak

**The problem.** With real clients an archive gave out at 2.2 cores while a third of the machine was idle, and by arithmetic the peak needed 215 cores. Wallets and tills now ask nothing for an ordinary sale.
The aim for all that is left is 8 cores at 120,000 payments a second, and nobody had measured it: the earlier runs at full size were on an open network, with no tills' timers and no surveys.

## Each load

`benches/askers.rs` gives each kind of asker a turn at the peak's pace, against a real archive of a closed network, with TLS, 150 scripted validators and 150 banks. These are single runs on a Xeon with IFMA whose cores were overloaded.

| Load | A second | µs each | Cores |
|---|---|---|---|
| Following | 120,000 payments | 9 to 16 | 1.1 to 1.9 |
| Banks' feeds of ids | 750 | 532 | 0.40 |
| Banks' waits for exceptions | 150 open | | 0.21 |
| Banks' polls for a fresh page, with the greetings of validators | 450 | 1,049 | 0.46 |
| Surveys of 22 lines | 150 | 782 | 0.12 |
| Delivery nodes' ids | 300 | 670, 751 | 0.23 |
| Streams' passes, one request each, as before | 4,400 | 145 | 0.64 |
| The same in batches | 600 | 465, 651 | 0.28, 0.39 |
| Tills' visits, each on a new connection, here with a P-384 certificate | 1,000 | 732, 890 | 0.73, 0.89 |
| Expiries, before they were made brief | 4,000 | 474 | 1.90 |

The index of these runs is under a minute old, so it is all in memory. A real survey reads 36 rows a line, 70 minutes back, where these read one.

## What changed

- **The runtime has a thread for each core,** where it had two. Each kind of read may take half of the cores, where it had two threads.
- **Passes are asked about in batches, of all archives at once.** A node used to ask a majority for each stream, and the rest 100 ms later. So with one archive dead, two streams in three took 100 ms longer to open.
  It now sends each archive at most 50 requests a second unless they are full, so a crowd of 17,000 new streams is some 50 requests and not 34,000.

| Considered | Why not |
|---|---|
| A node remembers a verdict for some seconds | A pass that has just been voided could then open a new stream. |
| A node learns of revocations from the payments that it hears | One vote is enough to void a pass, and a node hears only confirmed payments, and none from before its start. |
| Reads run on the workers, with no hand-over to another thread | It would save perhaps 20 µs a read. But a disk that hangs would then stop `/ready` as well. |
| Ids kept by bank, so that a feed need not scan every payment | The scan is a third of the feeds' 0.4 cores. |
