# Abridged entries, patience and streams

A model that wrote none of it read the changes of behaviour from `f2d89ccc` to `24e3c151`, and then used real processes as an owner or an operator would.
Commits that only move or rename code were mostly not read. The networks had six validators. The machine's load average was between 100 and 1,500, so the times here are no measurements.

## Faults

Both came with `5b96c309`, and are fixed. Each test failed on the old code.

| Fault | Cause | Test |
|---|---|---|
| An SDK wallet's cancel never ended, if it needed a release and a later payment of the same run had its receipt. Later bills wait for that end. | A page of proofs was skipped whole if its last one was known, but what is settled can have gaps. It is now skipped only once `known` has passed its end. | `finds a release below a receipt that it already has` |
| A bill that a busier device always beat was signed again without end. With a patience of 7 s, an SDK wallet went on for 46 s and 13 deaths. The wait that `tallyline pay` uses had the same fault. | The other device's receipts renewed the patience. It now runs out as before, but counted from the second payment, so one long history is still read. | `gives up a bill that another device always beats`, `a_bill_that_another_device_always_beats_is_given_up` |

## What held

| Tried | Seen |
|---|---|
| 2,000 payments a second with rivals, splits, copies, forgeries and later rounds, and no fault | No validator lost its witness, so no abridged entry was refused. All 22,563 honest payments were confirmed. |
| All six validators' disks are emptied at once under such a load, and rivals come 6 or 12 s after the first payments. In one run, witnesses have first been paused, killed, emptied and cut from power. | No violation in either run. A witness was lost four times, once for each that was stopped. |
| The same wipe after all six have changed keys under load. `pay` and `wallet accept` use the founding file after each change. | No violation, no evidence, no lost witness and no failed command. |
| Two SDK devices on each of 39 accounts pay the same bills, cancel at random, and go back to old journals. Nodes are paused and accounts frozen meanwhile. A third device then starts from the key. | No bill was paid twice, and every balance was exact. |
| 38 gateways: four bundlers are paused, then all 32, then 16 are killed, and then three validators for 3 s | All 34,922 honest payments were confirmed, with no violation, and within 0.74 s until the validators died. Five rivals took **over 5 s** to end, at most 5.6 s. |
| A closed network with four banks, 500 tills and a validator that equivocates. One delivery node is paused, two are killed, and then all three. | The tills agreed, and the books balanced. Of 14,936 payments, 47 took a till **over a second**. |
| A delivery stream without chunks, direct and through nginx with its defaults, with 33 s of silence | Both got the same number of bytes within half a second. The node let go of both once their clients were killed. |
| Tills in Chromium whose archives hang: direct, by the node's own TLS, through nginx with TLS, and through a proxy that cuts streams inside a page. A Rust till also used that proxy. | Each took all 40 payments once, across 21 cuts. |
| Floods of forgeries with a gateway's key, of replays, of repeats and of empty bundles | Every honest payment was confirmed, within 0.56 s. |
| The validators share one core. One gateway gets 20,000 valid payments a second, and the other 500. | All of the quiet one's were confirmed. Its p99 was 338 and 373 ms, against 512 and 664 at `f2d89ccc`. Its **median rose** to 220 and 216 ms, from 141 and 110. |
| A closed network removes both gateways, and later an archive | Deposits, `pay` and six wallet commands all worked. |

## Left as it is

- In four of the six runs with two devices, some calls ran into their time-outs of 9 or 25 s. Where I looked, nearly all accounts had stalled together, in one starved process. A run at high priority had none, and every such bill was paid later. I did not prove the cause.
- A device that pays without a pause can shut out a slower one. The manual now lists that among the limits.
- A bank that has seen a gateway removed does not return to it if it is listed again, until it restarts. With no gateway left, its deposits took 0.42 s.
- On a closed network, an SDK bill failed with `pass_needed` while its account was being frozen and unfrozen again and again.
- The store's reading of its index, the till's later reading of its ids and the naming of holes were only read. No delivery node hid payments, so no exodus was provoked. No gateway ignored its window with valid payments.
- In my first seven runs with a flooded gateway, 17 or 18% of the quiet one's payments got no receipt, in both builds. I had given both loads one seed and one start, which probably made them rivals. With different ones, none was missing.
