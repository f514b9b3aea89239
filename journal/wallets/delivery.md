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

## Still open

- When the whole machine is full, work still grows with lateness: the tills went from 8 cores to 11, and the archive from 2 to 3. Streams are then late by seconds until the load falls.
- A node's own check of signatures is what more bundles cost: 500 a second in place of 250 took 0.9 cores more.
- The SDK fetches for one page at a time, where Rust joins the pages that are due.
