# One live view of the network

**The problem.** Each program read its lists once, and learned keys only from archives and gateways. So it could not pay while those were down, and it counted removed archives towards its majorities.

| Question | Choice | The other ways |
|---|---|---|
| How does a gateway keep keys over a restart? | It asks the validators. | A data folder would help only the gateway, and not on an empty disk. A quorum of validators is up whenever the answer matters. |
| By which message? | `GetAmendments`, which only reads. | The witness's `exchange` lets the caller make the validator check and save, and has several round trips. |
| Which link key is expected? | None. | With a pinned key, a founding file is useless once all six have changed. Amendments prove themselves, as they must when a gateway brings them over HTTP. |
| When are validators asked? | Only while most archives give no whole answer. | Always asking would spend their 256 places for strangers on every command. |
| How does a running program change lists? | Each question takes the list as it is. Long tasks start again from their cursors. | Restarting the whole node was less code. But every bank and archive would restart in the same second, and then wait for an added archive that has not started yet. |
| Does a bank wait for an added archive? | For majorities, but it gives no horizon for it. | It has read every archive of the list in effect at its start, and a new one copies from those. A horizon would stay on every answer for as long as the new one fills. |

Nothing was measured. No step was added to the path of a payment.

**What it leaves.** A client learns within a minute, and nodes within seconds, so a removed archive counts for that long.
A reader still keeps the archives that it started with, since its state goes by their positions. `follow` now starts from the newest list, and stops with the time to go on from once most of its archives are removed. In an archive's reader, an added archive gets a new position, or takes that of a removed one, and with it any distrust that a forgery has earned, until a restart. Delivery nodes hedge only for those of their start, so a till fetches by itself what an added one is late with.
