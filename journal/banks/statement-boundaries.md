# Statements that outlive both of a bank's disks

A bank that is restored from the archives must put each payment in the period in which a customer was shown it. The archives have the payments, but neither the
timestamps that the bank saw, which depend on the quorum, nor the order in which it saw them. None of the options below was measured.

| Option | Why not |
|---|---|
| Book by `issued_at`, which every receipt agrees on | The payer chooses it, up to an hour back. A payment that ends after its period was given still depends on the lost journal. |
| Record only the boundaries as orders | A payment near one still changes sides. |
| Also record each payment whose date and booking are on different sides | One that ends late while the bank is down has no order, and is taken for one that was shown. |
| Record a plain hash of the lines | It shows that they differ, and not how. The bank could only refuse. |
| **Record the exclusive or of the lines' hashes** | Chosen. |

An order has room for 512 bits. The restored bank solves for the lines that have changed sides among the 448 nearest to the boundary, which leaves 64 bits as a check, and journals their moves.
If there is no solution it refuses that boundary, and never gives other figures for it.

The weakness is the 448. With clocks 2 s apart that is about 100 lines a second, and with timestamps 10 ms apart about 20,000. Several orders for one boundary, each for a share of the ids, would raise it.
