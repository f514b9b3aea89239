# New payments are late just after an outage (KT5, KT6, KT20, KF16 and KF17)

Status: open for stand-alone wallets, and worse than at `5de9e3f4`. Open after a long outage.

**Found by** the check before the release (a model). Its scripts chose their own load. They now have the one at which they failed, and the runs below lowered it with `$RATE`.

These runs had six cores of their own, on a machine whose other cores were overloaded. The six confirm 15,000 payments a second over links, and 8,000 over HTTP.

| Run | Payments a second | Result |
|---|---|---|
| `overload/outage-rebound` | 5,000 | It passed three times in a row, with 539 to 755 ms. The run before those gave no verdict, and its message was not kept. At 7,500 the control failed, so the miss at 26,000 could not be tried. |
| `overload/courier-timers-starve` | 2,500 | It passed once, with 204 of 18,843 left. At 4,000 the control failed. Nothing shows that this load would find the old bug. |
| `overload/stand-alone-rebound` | 4,000 | **22 s**, at `3a10d131` |
| `heavy/long-outage` | 1,000 | While the backlog drained, **258 payments were late**, and so were four runs of `pay`, one by a second. The cause was not found. |

## Stand-alone wallets

Since [payers turn from a gateway that has no quorum](R2-H1-cut-off-gateway-stops-payments.md), a true outage sends their copies to the archives as well. In this rig the archive shares the gateways' two cores, and takes about half of them.
Each figure is one run at 1,500 a second.

| | Slowest new payment, ms |
|---|---|
| `5de9e3f4` | 704 |
| `3a10d131`, and the present code | 4,528 and 11,734 |
| No copy goes to an archive | 777 |
| The archive has other cores | 869 |
| The wallets have other cores | 8,195 |
| No backlog goes to an archive | 14,663 |
| No archive gets two copies in the first second | 12,185 |
| A refused request does not search its address's places for an idle one | 9,093 |

The last change was in every run from the third row on. None was kept. Leaving the archives out would bring back the worse bug, in which payments stop for good.

**Next to try:** an archive with no quorum refuses before it takes a place or troubles its relay, and its last resort gets a bounded share of its threads.
