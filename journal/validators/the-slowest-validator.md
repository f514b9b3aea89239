# The slowest validator

With 29 validators out, a payment waits for the second slowest of the other 121. At full size that gave a p99 of 8 s, and about 90,000 payments a second of the 120,000 offered.

## The question, written before the run

No machine in that run was over 85% busy. A validator's own disk took 4 ms on average and its witness 24, though both write the same bytes, and on one machine they take alike.
Where do the other 20 ms go, and what gives out first in a validator whose host is short of time? That needs real lines between the two, so 16 validators run on eight machines, with three paused.

## What was seen

The programs were those of `a6ac7ed7`. Each machine had eight cores, two validators and two witnesses, 80 ms from 16 gateways. All 13 that were not paused were needed.

| Payments a second | Congestion control | p50 and p99 of each run, ms | A witness's mean time, ms |
|---|---|---|---|
| 120,000 | BBR | 136, 257 | 10 |
| 160,000 | BBR | 498, 13,173; 496, 7,438; 264, 1,499 | 25 to 32 |
| 160,000 | CUBIC | 274, 733; 432, 2,425 | 28 and 29 |

- **The line to the witness is what gives out first.** It carries 330 to 360 bytes a payment on one connection, where the 16 gateways' lines carry 230 together. Each end's tunnel waits for a turn on
  a crowded machine, so its round trip went from 1 ms to 23, with nearly all of its window in flight.
- **One starved machine held up four validators:** its own two, and the two whose witnesses it had. In one run, validators that checked and synced in 7 and 2 ms waited 33 to 48 for a witness.
  With one validator to spare, that machine sets the network's pace. So later runs give each validator a machine, as real banks would.
- **The seconds of p99 were the gateways' doing.** The network carried about 150,000 a second on average, and new payments took half a second. But what had been parked in one slow second waited for ten more.
  The simulator then showed the same, and the gateways' window was rebuilt.

## Wrong guesses

- That BBR was the cause, since it holds a line to four packets now and then. CUBIC's runs were better here, but not [at 300,000 a second](../measurements/highest-rate.md), and runs of one kind differ by more than the kinds do.
- That the stamping thread was full. It took 30 to 40% of a core.

## At full size, with a machine for each validator

With 29 paused, p99 was 590 ms with CUBIC and 453 with BBR. Nearly all of the slowest validators had one end of their witness's line on a host that withheld 42 to 52% of its time.
They checked and synced in 25 and 14 ms at most, and waited 58 to 117 ms for the witness. Such a tunnel carried 35 to 40 MB/s with a round trip of 45 ms, and the line needs about 40.
Which hosts were that short changed from run to run. A bank's own network between two racks has no such limit, so nothing was built against it.

## The second question, written before the run

In the last full-size run, the slowest validators' sockets had their whole congestion window in flight, 18 to 46 packets, and megabytes unsent. Is the limit then the tunnel, or only one connection's window?
If it is the window, several connections would lift it. One machine has neither tunnels nor other tenants, so 24 busy machines of six cores send to one another in a ring, on one connection and on four in turn.

It is mostly the tunnel. On the slower half of the lines, one connection carried 57 to 89 MB/s, and four carried about a sixth more. At 45 MB/s, the worst p99 of 48 trials was 162 ms on one and 46 on four.
That is too little for a second kind of link, so it was not built.

## The third question, written before the run

The witness now works out the votes that follow from an entry's bodies. Does that buy more on real lines than its hashing costs? Eleven validators run on eleven machines, each with another's witness, and two are paused, so all the others are needed.

| At 240,000 a second offered, in turn | Whole entries | Abridged |
|---|---|---|
| Bytes to the witness, a payment | 287, 302, 286, 284 | 225, 225, 222 |
| The witness's µs a payment | 1.6, 1.4, 1.2, 1.1 | 2.4, 2.4, 2.2 |
| The validator's | 16.6, 17.1, 16.0, 15.4 | 15.5, 15.9, 15.2 |
| A witness's mean time, ms | 28, 30, 26, 27 | 23, 29, 25 |
| Confirmed a second, in thousands | 208, 119, 209, 213 | 207, 193, 220 |

The line has 22% fewer bytes, for a microsecond at the witness. **These runs do not show what that buys.** They had only four gateways, whose links' credit and cores set the rate.
Only in the run of 119,000 was a needed validator's host starved. Six more runs at 170,000 a second were lost: their results were too large to copy, and the machines were released before anyone had looked.
It was kept on arithmetic, since a starved tunnel's 35 to 40 MB/s then carries the peak.

The witness checks what it has worked out against a checksum. If the two programs ever differ, it refuses the entry, and the comparison of logs sends it whole. It now knows the validator's salt,
with which it could crowd one shard of the table, but it can stop its validator anyway.
