# Delivery nodes hand in

**The problem.** A liar can give a gateway its vote and keep it out of its log. If the payment needs that vote, no archive confirms it from the logs. Wallets guarded against that by asking every archive about every receipt,
which is three requests on three new connections for each payment: 96 cores on each archive at the peak. Someone else has to do it, and not once for each payment.

**The design.** A delivery node already holds every receipt that a gateway has made, and already reads every archive's ids. It now keeps one bit for each payment and archive, set in the look-up that it made anyway.
A cursor for each archive walks the shelf 2 s behind, and posts what has no bit, by the bundle. With no fault that costs one atomic write and one read for each payment and archive, and no request.

## An archive that only lags

To a node, an archive that is 3 s behind looks like one from which every vote is hidden. At the peak twelve nodes would each offer it 120,000 receipts a second, and an imported receipt costs 120 signature checks and 13 kB of journal.

| Guard | What it bounds |
|---|---|
| A node offers only what it held 2 s before it last read that archive's list to its end. | Nothing goes to an archive that is dead or paused, and nothing from a node that is itself behind. |
| An archive takes nothing unless it holds 2β + 1 logs up to the last second, and says so before it looks at the parcel. The node then waits a second. | A lagging archive gets one request a second from each node. |
| A node has one request open at an archive, oldest first. | What the archive names meanwhile is passed over. |
| An archive looks at one parcel at a time, and then rests seven times as long. | All nodes together take an eighth of one thread, however many they are. |
| It drops the payments that it has before it checks a signature. | The second node's offer costs a look-up for each payment. |

## Options

| Option | Why not |
|---|---|
| `POST /v1/receipts`, which exists | It checks every signature and builds a proof for each payment, even one that it has, and the archive cannot tell a node's flood from a wallet that has a real complaint. |
| A message on the node's link | The link port would have to take frames of 300 kB from strangers, where it takes 32 kB. |
| The node judges lag, from the dates of what the archive names | An archive whose writer has stalled names nothing, and in a trickle there is no later payment to compare with. The archive knows how far its logs are. |
| The archive takes a parcel only if at most β of its votes are ahead of its logs | That is exact for liars alone. But if an honest voter dies before the archive has its record, the receipt would wait for that validator's return. |
| One node for each archive, chosen by rank | It needs an election when that node dies or lies. A repeated offer is cheaper than that. |
| Journalling a whole parcel as one entry | It would be a new stored form, for a rare case. When liars hide wholesale, re-sending to the honest validators confirms honest payments within the 2 s. |

## What it does not cover

- A node offers a receipt only while it holds it: a minute, or ten seconds at the peak. If every archive is away for longer, the till's check at the archives brings the receipt in.
- A gateway that hides a bundle from the nodes as well leaves it to the payer and the payee.

## Tests

`delivery/handing_in.rs` has four honest voters, a dead validator, and a liar that answers the gateway with a vote which its log never shows. Three archives and the payee's bank get all three payments, on an open and a closed network,
though no wallet or till runs. With the programs from before, no archive ever confirms them.
