# What could be deleted

**Problem.** A round that was meant to make the code simpler made it larger. Counting every line of Rust under `crates/*/src`, without tests, test doubles, the simulator and
the lab, it went from 40,408 lines at `53a01c0` to 47,541 at `e353120`. The guess was that much of the growth was dead or said twice.

**That guess was wrong.** The wallet, chain and link, the validator's server, and most of the store, the service crate and the command line were read for it. About 100 lines went.
The growth is features and fixes: amendments, payment requests and refunds, the bank's mirror, the repair of damaged logs, and an index that replaced a library. To be much smaller, Tallyline would have to do less.

| Looked for | How | Found |
|---|---|---|
| Unused public functions | Each was marked deprecated, and the compiler's warnings were counted. | Four that nothing called, now gone. About 30 more serve only tests and harnesses, or are a library's own interface. |
| Copied code | Runs of six equal lines | Only signatures, config structs and lists of errors. Sharing those would take more lines. |
| Circles of imports | Between sibling modules, at every level | None in the product or the lab. The simulator has many. |
| Settings | Who sets each key | `max_body_bytes` went. Most of a validator's `[tuning]` is there for fault tests, which could not otherwise reach a limit in time, and the reference now says so. |

**Lengths of time.** The relay, gateway, validator, wallet and reader had 36 `Duration` constants. Seven of them restated four facts that several parties must agree on: the promised second, the
heartbeat, the floor's age and a stream's keep-alive. Each of those is now defined once, outside those crates. No timer was removed. A till now gives up on a silent stream after 18 s, where it was 20.

**Words.** "Refill" is only for a lost disk, and holes are *filled*. Damage is *repaired*, and no longer also mended. The store's `Mark` is a `Watermark`, since a till has marks. Two words keep two meanings, because
each is the field's own in both: *credit* (money, and flow control) and *release* (money, and a signature).
