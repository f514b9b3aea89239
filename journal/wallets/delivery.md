# Delivery nodes

**The problem.** Every till took a proof from every archive, and then asked each about every taking. With 150 validators an archive
built 2,800 receipts a second, and gave banks a seventh of the records that they needed. The peak is 120,000.

## Options

| Option | Numbers | Verdict |
|---|---|---|
| Cheap streams at the archives: one certificate for a bundle, proofs from one archive and ids from the rest | Built. One archive served 10,000 a second to 7,500 tills at p99 84 ms, and fell behind at 20,000. Sealed votes are about 29 kB, and each page waits for a sync. | Kept, for networks with no node. The peak would need twelve archives, each with all history. |
| A node that only mirrors archives | Built, as the path for what gateways hide. With every bundle hidden it carried 17,000 a second, when it still checked certificates one at a time. | Too slow and too late as the only source. |
| A node that is a reader | Not built. It needs 150 links and a reader's scratch files, and waits for votes that liars hide from the logs. | No. |
| Receipts from gateways, and ids from archives | Built. 30,000 receipts and as many ids a second on 2.7 cores, at p99 16 ms. | Chosen. |
| Shards in the network file | Not built. Every bundle has payees of every shard, so shards would not spare a node any signature. | Every node hears everything, and clients choose by a hash. |

## Decisions

- **Only an archive moves a saved cursor.** The first sketch had nodes pass on archives' cursors. One false cursor would then have skipped payments for good.
  So a till reads each archive's ids once a minute. The index now has each payment's id, at 33 bytes, so that this reads no bundle.
- **That list also replaces the question about each taking,** which would have been 360,000 requests a second. A receipt with hidden votes therefore reaches the archives from a till up to a minute later.
- **One format everywhere.** A parcel encodes votes and payments apart, so a node cuts it up by copying. Gateways send about twice the bytes of a body for that.
- **Binary pages, and not server-sent events,** since base64 would add a third to the one cost that cannot be shared.
- **Pages are read while an earlier one waits.** Otherwise a node that is 190 ms late with each page could be ever later, and never be replaced.
- **A bank falls back on whole extracts** when over 256 of a page's payments are missing, since an extract shares records between bundles.

## What failed

All runs were on 32 cores without IFMA. [The current figures](../../docs/performance.md#delivery) give the method.

1. **The first run delivered 7% of 120,000 a second.** Tills in one process shared checks through a cache of 4 MB. Once they were 0.4 s behind, each payment cost 120 signatures, and
   threads blocked while one of them checked. Now a hash remembers what held, and the others wait without a thread. The benchmark also checks votes before the run, since eight processes
   that each check every certificate need most of the machine. These changes were measured only together.
2. **Overload became a storm of fetches.** With two cores for a node, at 60,000 a second, only 72% had come after 18 s, and the tills used 13 cores. Hearing shared a queue with 15,000 streams,
   so each node missed different bundles, and every till found its lead late. Now hearing has its own thread, a node with a queue holds its ids back, and a process bounds its fetches. The same run
   then delivered everything in 15 s, with 5 cores at the tills. The three were measured only together.

## Lateness that made more work

At full size and 120,000 a second the tills' median was 1.8 s behind the payers', and nodes fetched 3% of all payments from the archives, though no gateway hid any. On one machine the collapse showed as
connections: 12% of the tills' CPU was in `connect`, and a node sent two and a half times the ids that were due. Three loops fed it.

| Loop | Change |
|---|---|
| A node that stalled for 200 ms lost its tills to the other, at three new connections each. | Ids are gathered for 350 ms and none is sent under 200 ms old. What only waits for its check is not fetched as well. |
| A busy gateway is often over 40 ms behind the archives, so nodes fetched sealed votes for what was about to come. | Gateways get 300 ms, lists go on being read meanwhile, and one archive is asked at a time. |
| Banks and visiting tills did the same after 200 ms, 150 times over. | They wait 800 ms for what an archive names. |

With those, certificates that wait together are checked in one batch, a busy till's pages are 10 ms apart, and a node uses up to 16 cores. **They were timed only together,** in turn with `c85fe0e4`, on 32 quiet cores:

| Tills' p99 in ms, with three nodes and 150 banks | Before | After |
|---|---|---|
| 120,000 a second, 18,000 tills | 7,113 with a third missing, 2,898, 3,431; banks never caught up | 60, 113, 60 |
| The archive's cores meanwhile | 4.1, 3.8, 3.7 | 2.3, 2.5, 2.3 |
| 60,000 a second, with 5% of the bundles hidden | 149, 161, 154 | 413, 419, 420 |
| The median, and a node's cores, in those runs | 9 to 10; 3.5 | 15 to 16; 2.9 |
| 60,000 a second, with a node killed | 2,896, 2,203, 1,991 | 1,560, 1,724, 1,528 |

So a hidden payment now comes 260 ms later, and the median 6 ms later. The 6.5 s that hidden bundles once cost did not come back on quiet cores, even with the old build. On starved cores both builds fall behind.

| Tried or considered | Why not |
|---|---|
| A blocking task for each parcel | 250 threads queued for the shelf's lock. |
| Two permits for those tasks | Each parcel then waited for two threads to be woken, and on contended cores a node shelved about 300 a second. Now up to four threads empty one queue. |
| Nodes check no signatures, or a sample | It would save 0.6 cores with IFMA. But one false parcel from a gateway would turn tills from every node at once. Not built. |
| Tills keep the archives' id streams open, so that two hiding nodes cost under a second | Any one archive may lie too, so all three would need 60,000 streams and about 35,000 reads a second. Places for a few hundred tills would help only small networks. Not built, and listed as a limit. |

A later run at full size had one shard of tills 10 s late, which looked like the busiest shop failing to keep up on one stream. It was not: that shard's machine lost 63% of its time to other tenants,
and the busiest shop, at about 5,000 a second, was as prompt as the rest. The search did show that a till fetched its whole backlog, half a megabyte to a connection, before it changed nodes. It now changes after the first fetch. That was not timed.

## Still open

- [A node that hides everything](exodus.md#still-open) still costs over a second on starved cores. Dead and slow nodes are [hedged for](hedging.md).
- The SDK fetches for one page at a time, where Rust joins the pages that are due.
