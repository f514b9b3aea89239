# The highest rate

**The question, written before the run.** What is the highest rate that a network of real validators, witnesses and gateways carries with p99 under 300 ms, and is it 500,000 a second?
One validator at that rate takes five cores, so one machine holds only a few. A validator's load does not depend on how many there are, so 26 will do, each on a machine of eight cores.

## What was seen

The programs were those of `6fbeb6cd`, in the `dist` profile for IFMA. There were 16 gateways, a reader and no archive, at round trips of 20, 40 and 80 ms. The worst machines lost 30 to 50% of their time to other tenants.
Runs took 8 s, but for the last two at 400,000, which took 16. Every payment had its receipt in the end, and no check failed.

| Witnesses | Payments a second | p99 of each run, ms | Carried |
|---|---|---|---|
| On machines of their own | 240,000 | 145, 143 | All |
| | 300,000 | 877 on cold machines, 498; 336 with BBR | All |
| | 500,000 | 6,390; 8,225 with BBR | About 400,000; 340,000 |
| On their validators' machines | 400,000 | 240, 224, 259 | All |
| | 500,000 | 5,046, 1,139, 504 | 440,000 to 485,000 |

With witnesses apart, the limit is the line to the witness. Its tunnel began to lose packets at about 150 MB/s, and megabytes then waited in the validator's socket. Half a million payments need 165 MB/s.
With that line out of the way, the limit is the eight shared cores: a validator takes 4.8 of them, its witness 0.5 and the tunnels 0.9, and the hosts withheld up to two.

## What was tried

| | |
|---|---|
| Dropping the log's older files from the page cache, since these hosts back memory only when it is first touched | The 504 and the 224 above. The threads that write took as long as without, so it was not built. |
| Sending the witness no ids, which it could work out from the bodies | By arithmetic a tenth of that line's bytes, for 0.6 µs of hashing at the witness. [Built later](../validators/the-slowest-validator.md), with the rest of each vote. |

The reports are those named `165…` in [docs/runs/format-2](../../docs/runs/format-2) and [runs/format-2](runs/format-2).
