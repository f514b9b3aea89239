# Answering a payment that comes again

## The problem

A hedge, a retry or a gateway dying mid-broadcast puts one payment in several bundles, and each validator votes for it
in whichever came first. The second gateway needs those first votes, and it needs them just when the network is in
trouble and duplicates come by the thousand.

## Options

The figures are arithmetic, for a dead gateway's 7,500 payments a second arriving again; only the last was built.

| | Each validator | The gateway |
|---|---|---|
| Sign a new vote for the one payment | 7,500 signatures a second | 900,000 signature checks a second: five cores |
| Send the original vote and a Merkle path for each payment | keeps or rereads 7,500 trees a second | 330 MB/s of answers |
| **Send each original vote once, and let the gateway fetch that bundle** | a lookup | 160 bodies a second, and the usual checks |

The last costs one more round trip, to the nearest validator that names the bundle, which overlaps with waiting for
the far ones. It also keeps a promise simple: a validator signs each stamp in exactly one way, so any second vote for
a payment is evidence.

## How much is remembered

By count and not by time: the last 2.3 to 3.1 million payments, in four generations that are dropped whole. That is
20 to 25 s at the peak, hours at night, and about 70 MB. It is rebuilt from the log at a restart. An older duplicate
gets a bare "overlaps", and the gateway asks an archive.
