# 244 bytes a payment to the witness

## The problem

At full size the line to the witness [gave out first](the-slowest-validator.md): a starved tunnel carried 35 to 40 MB/s. The figures of the time, 225 to 251 bytes a payment, hid two things.
The checkpoint reaches its full rate only with millions of accounts. And real payments are larger than the lab's, since they have floors and mostly answer requests.

With both, the line carried 326 bytes a payment, or 39 MB/s at the peak. The aim was 250. The floor is about 215: two signatures, the payer, the salt and the request's nonce take 190, and nothing compresses them.

## What each change gains

Bytes that the witness's socket received for a payment, TLS included, in the second half of 20 s. The table and the least cycle were both scaled by 1/140, and entries had 600 payments:

```sh
tallyline-lab press --validators 1 --archives 0 --rate 20000 --seconds 20 --bundle-payments 120 --shape in-turn --wallets 100000 --like-phones 10 \
  --set validator.tuning.seal_interval_ms=30 --set validator.tuning.checkpoint_cycle_kib=1872
```

| | As real wallets pay (284 bytes from the gateway) | The lab's own payments (251), all in runs |
|---|---|---|
| Before | 326 | 327 |
| With the shorthand | 268 | Not measured |
| **And a longer cycle** | **244** | 257 |

The requests' labels have nine characters. A label that is a UUID adds about 25 bytes, and nothing packs it.

## The shorthand

Each end of the link remembers 65,536 payees, by two bytes of the key, which saves about 27 bytes. A request's reference spells two numbers and 100 bits in 41 characters, and its expiry repeats the deadline. Packing those saves about 30.

| Other ways | Why not |
|---|---|
| Pack references in the body itself | It would save as much on the gateways' 150 lines and on every disk. But every reader of bodies would have to be upgraded before any gateway, and the manual upgrades archives after them. |
| zstd on the link | An earlier trial saved 28 bytes for 1.3 µs. |
| Decode the payments, and encode them again at the witness | A gateway may spell a number in more bytes than it needs, and the two copies must be equal. The shorthand copies what it does not change, unread. |
| Leave out allowances that the witness has seen | 64 bytes, but the witness would have to keep 14 million signatures. |

It must never fail on a body that decodes. The two tables would then differ, so a gateway could break the link at will. A property test pads numbers at random to check that.
If the ends differ all the same, a checksum of the bodies makes the witness refuse the entry. The validator then opens a new link with empty tables, and sends the entry whole.

**It costs about 0.4 µs at each end,** which is 5% of a validator and its witness with IFMA. That is more than the bytes cost in CPU. It is kept because the line gave out at full size while cores were idle.

Neither disk's format changes. A devnet of `71bb985d` was upgraded witness first, and then each side was wiped and refilled. In the wrong order payments still confirmed, but the validator had to reconnect for each entry with a payment.

## The cycle

A slice is now followed by 112 bytes of votes for each of its accounts, where it was 44. Each entry also counts for 4 KiB on top of its votes, where that was only its least.
The ignored test `start_time` builds one whole cycle for 14 million accounts, with no bodies, and replays it on four cores of an EPYC from the page cache:

| Bytes of votes an account | Slices, bytes a payment | Payments in a cycle | To read | Replay, s |
|---|---|---|---|---|
| 44 | 46 | 9.2 million | 0.97 GB | 2.1, 2.2, 2.3 |
| **112** | 18 | 23 million | 1.83 GB | 3.8, 3.7, 3.8 |

The 46 is with the new weight of entries. With the old, it was about 41.

**From a cold cache the disk decides, and it reads more than a start asks for.** Bodies lie between the votes. A script that read a file in a start's pattern took 1.5 times the votes' bytes with entries of 600 payments, and 2.5 times with entries of 60.
That is about 2.6 GB, or 3.1 with an hour's holes, which at 300 MB/s would use up the 10 s that a start is allowed. So the manual now asks for 500 MB/s. A cold start on a real log of this size was not timed.
The least log that must be kept at full size also grows, from about 4 GB to 8, beside the 130 GB of an hour.

Four times the old cycle would have saved 7 bytes more, for a read of over 4 GB. Turning read-ahead off brought the 1.5 down to 1.1, but the same files are read in order by the scrubber and by a resync, which need it.
