# Rate limiters: governor for requests, our own for links

**The problem.** Rate limiting is ordinary work, and we had written it several times. The question for each was whether
[governor](https://docs.rs/governor) does as well. The comparison is `crates/link/examples/limiters.rs` at 1507392, run on one
thread of a busy 32-core machine, in the dev profile.

**HTTP requests from one address: governor.** Ours counted requests in windows of a second, at 99 ns a request; governor
takes 128 ns. Ours also refused every new address once it had seen 131,072 in a window, so a flood from many addresses
could lock everyone out. Governor has no such cap, and quiet addresses are forgotten every 65,536 requests.

**Bytes on links that share a rate: `link::Toll` stays,** and is now named `SharedRate`. Its job is to share a rate fairly, which governor does not claim to do.
255 links flooded a limit of 32 MiB/s while one more sent a frame now and then, for 8 s. All four kept within 6% of the rate.

| | Flood of 128 KiB frames: worst wait for 4 KiB | Flood of 4 KiB frames: worst wait for 128 KiB | CPU in those two, ms a second |
|---|---|---|---|
| `Toll` | 34 ms | 1.0 s | 21, 48 |
| Governor alone | under 1 ms | 3.6 s | 67, 148 |
| Governor behind a queue | 967 ms | 36 ms | 18, 49 |
| The same, 4 KiB a turn | 40 ms | 1.0 s | 47, 59 |

Governor alone wakes every waiter to race for the next bytes, which triples the CPU and lets small frames starve large
ones. A queue lets a flood of large frames delay everyone. The last is as fair as `Toll`, but costs more CPU and still needs
a queue and a rule of our own, so it would remove nothing.

**A wrong guess:** that governor alone would starve the small sender. It is the large one that waits.
