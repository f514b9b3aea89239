# With every gateway down, only Rust wallets can pay

Status: fixed

**Found by.** The promise check.

**How it showed.** In the four snapshot scenarios of [the check](../testing/check-after-second-fixes.md), every gateway was frozen for 3 s and every validator was up. The lab's wallets waited
up to 3.3 s. `tallyline pay` had its receipt within 560 ms.

**Cause.** [The way past the gateways](Z5-hung-gateways.md) is in the Rust wallet alone. The SDK speaks only HTTP, and the lab's wallets use only gateways.

**Is it a broken promise?** Yes. D39 speaks only of a wallet "with a sound gateway listed", and D40 and D44 are not about routes. But B6, and with it B15, makes no exception for gateways, and X9 refuses that excuse "while the payer can
reach the validators". A program that uses the SDK could reach them, if the SDK spoke their protocol. A browser never can, since it cannot open a link.

**Fix.** Each archive serves the gateway's two payment routes, with the gateway's own code (`gateway/src/last_resort.rs`). The SDK adds an archive to each copy from 600 ms on, or once it has tried every gateway, unless some gateway has answered.
A gateway that is only short of room refuses the copy of 500 ms at once, so an overload does not move to the archives. The SDK's runs had a retry rule of their own, which gave one hung gateway a whole second. They now follow the common one.

| Option | Why not |
|---|---|
| The SDK speaks the links' protocol | A second relay of some 3,000 lines, and nothing for browsers |
| Validators take payments over HTTP | The SDK still needs that relay, and a browser 150 connections. A relay inside each validator would have validators talk to each other. |
| An archive's `lookup` sends a payment that nobody has voted on | Its lane gathers for 250 ms and takes 100 a second. It names no holes, and asking about a payment must not pay it. |
| The payer's bank, or a delivery node | A bank is one server, and 150 of them would take most of the validators' places for strangers. A network need list no delivery node. |
| The archive's relay links with the archive's key | The public could use up the share, and the logged noes, with which the archive ends split payments. |
| It links only when a payment comes | Four round trips of handshakes do not fit in the 400 ms that are left. |

The relay greets validators as a client that does not submit. Otherwise a validator that every gateway had lost would no longer declare a gap.

The lab's wallets now do as the product's do: its couriers have the last resort, and its stand-alone wallets turn to the archives. At first only the honest courier had it. `heavy/no-gateway` then kept the second, with 446 ms
at most, but eight rivals that the other courier could not send took 5.9 s to end.

**Tests.** The SDK's "pays a bill and a run through an archive while every gateway is frozen", which failed first, "two devices pay in turn while every gateway is dead", on a closed network, and "copies go to the archives as well only while no gateway answers".
`npm run test:timed` holds the first two to a second. In Chromium on a devnet, five payments took 621 to 667 ms with the gateways frozen, and 27 to 32 ms with them dead. `heavy/no-gateway` has 1,000 payments a second.

**Cost.** A thread in each archive, and one of each validator's 256 places for strangers. If gateways are too starved even to refuse, archives get up to two more requests for each late payment, beside the three look-ups that it already brought.

**What remains.** With every gateway and every archive down, the SDK waits. So it does if the only gateways that answer refuse falsely, as the Rust wallet does. Frozen gateways cost each run of bills 600 ms, and strangers share about 900 payments a second.
