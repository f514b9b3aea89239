# A witness that keeps no payments

This was undone, because it [lost confirmed payments](../bugs/L1-slim-witness.md).

## The problem

At full size (150 validators on 712 cores, 120,000 payments a second, `53a01c0`) p99 was 174 ms with no fault, and 369, 500 and 428 with the nearest 29 frozen.
Moving the same bytes with no cryptography and no witnesses took 90 and 137. Throwaway changes to the frozen run each removed one suspect:

| Probe | p99, ms | Slowest | So |
|---|---|---|---|
| Validators check no signatures (4.6 µs a payment, not 11.6) | 381, 420 | 512, 849 | Not their CPU. At 240,000 a second this too collapsed, to 8 s. |
| Each witness on its own validator's machine | 209 | 362 | Mostly the witness's link, which tripled a machine's traffic. One run. |
| Quorum 117 (β = 25, γ = 8) | 289 | 474 | Four spare votes help a little, and cost four liars. |
| Quorum 90 | 165, 158 | 389, 329 | Slack hides everything. |

The last row suggested **a second, lower quorum for money** (100 of 150, with timestamps still at 120). An exhaustive check found it safe, and it was rejected all the same.
A payer could settle a payment that never gets a timestamp, two rival receipts would take 50 liars and not 90, and nothing would make gateways wait for the order.

## Options

| | Built | |
|---|---|---|
| The full witness | `64e57e5` is its last commit | It gets all 226 bytes of each payment, while the validator writes its own disk. |
| **The slim witness** | From `ecde7b4` | It gets each payment's id, account and range, about 55 bytes, after the validator's own disk has the body. |
| **Fewer and fuller batches and writes** | `2600877`, `f36e1c7`; `e4b58b5` is the last commit without | See below. It is independent of the first choice, and was kept too. |
| Two witnesses, of which the first to answer counts | No | It doubles the traffic that the probes blamed, and a start would need both, since either may hold the newest seal. |

Full against slim, at full size on the same machines within three minutes. The floor's p99 was 94 ms, and 139 with 29 out.

| | Full | Slim |
|---|---|---|
| No fault, 10 s: p50, p99 | 120, 166 | 116, 151; and 118, 237 in the first run on fresh machines |
| 29 frozen, one run each: p50, p99, slowest | 194, 330, 639 | 171, 276, 657 |
| Bytes that a validator and its witness send and receive, for a payment | 710 | 344 |
| CPU of the witness, µs a payment | 1.2 | 0.6 to 0.7 |

Those runs had about a million accounts. With 14 million, the checkpoint adds half as much again to what the witness gets, or as much again if every account has holes.
By arithmetic that is 390 to 450 bytes against 790 to 930: still half, but only just.

**The two writes are in series.** A start signs whatever the witness holds. If the witness could be ahead, a power cut at every validator would leave ranges taken for payments
that nobody has. The simulator catches that order as a planted bug. It costs the validator's own sync, 1.5 ms at full size.

## A body that only the lost disk held

An earlier entry rejected this design, because no reader could ever pass such a stamp. Three things now deal with it.

1. **Bundles that came from no gateway still go to the witness whole.** They are the ones that few validators hold, and there are few of them. The first version left this out,
   and the black box found bodies gone for good after it wiped nine of eleven validators and both archives. That was not enough: when a payment goes by two gateways, each
   bundle is stamped only by the validators that it reached first. So **an entry with at most 16 kB of bodies also goes whole**, which is every entry below about 14,000 payments a second.
   Bytes matter only under load, and the black box runs far below that, so its passing says nothing of the peak. `witnessed_body_kib` moves the limit, up to a full witness.
2. **A gateway's bundle is at the other validators and the archives,** and readers fetch it there.
3. **Failing that, the validator signs a loss notice** with the ids that it voted for. After three seconds of looking elsewhere, a reader lists those ids as `lost`, which keeps P3.
   It never lets that validator's head stand in for the missing vote, which keeps P1. A cut carries its notices, so auditors still agree, which keeps P7. If the bundle turns up later, the vote counts after all. The ranges stay taken, so P5 and P8 are untouched.

A notice confirms nothing, so a liar gains nothing that it could not have by leaving the stamp out of its log. Notices are charged to its budget for bodies, and a reader keeps 8,192 ids for each
validator, beyond which it sets that one head aside. In the simulator, liars send notices with any ids, any time and other validators' names, and two planted bugs show that the rules in point 3 are needed.

What is weaker than before:

- A vote whose bundle is gone cannot be proved, and cannot be cast again. For those payments the validator counts as one of the f. If the gateways cannot get a bundle that an archive has,
  the payer's receipt comes from the archive, after 2 s.
- Under load, if every validator that stamped a gateway's bundle loses its disk, and no archive has it, its payments are gone from the log. Only receipts still prove them,
  and a statement made earlier can be recomputed only from its own export.

## Witnesses take turns

A later review held this design to the promises as worded, where a validator that loses its disk and has a sound witness is not one of the f. It breaks them in two ways.

1. **Confirmed payments were lost with nobody faulty.** Above the limit no witness had any gateway's bundle, so wiping the validators before an archive had read them left only ids.
2. **An honest payment can stay unconfirmed for ever.** Without the judge's excuse, seeds 1155, 2230 and 2860 of 0 to 2,999 fail. Two have a single validator. In 2230 a bundle reached only
   a liar and one honest validator of six, which then lost its disk. With full witnesses and no excuse, all 3,000 pass.

| Option | Bytes for a payment at the peak, by arithmetic | |
|---|---|---|
| A full witness | 714 | Closes both. It remains a setting. |
| Each bundle on 60 of 150 witnesses, so that any quorum has an honest one | 530 | Closes the first even against 29 chosen liars, and not the second. |
| **The limit becomes a share** | 380 to 390, from 351 | Chosen. A witness keeps a bundle with a chance of `witnessed_body_kib` over its entry's size. The default was halved to 8, which is 9 of 150 witnesses at the peak. |
| Send a body late, if no archive has fetched it | 351 | Shortens the time in which a disk must be lost, and closes neither. |
| The witness keeps Merkle leaves, so that a vote is proved without its bundle | 415 | Would close the second. Gateways, readers, archives and audits would each need a second kind of body. Not built. |
| The validator votes again | 351 | It would have two timestamps for one payment, which is what makes it one of the f. |

Turns follow from the bundle's root and the validator's index, in steps of the golden ratio, so each bundle's keepers are few, certain and far apart. A test wipes all six validators while the archive is down,
with each witness keeping about half of 80 bundles, and all 800 payments are confirmed again from the validators and from the archive. That has not been run at full size.

What is left is all of the second, and the first where none of a bundle's keepers stamped it honestly: about one bundle in 4,000 with 59 validators out at random, and any bundle of a gateway that chooses its validators.
The judge keeps its excuse, and the simulator's witnesses still keep no gateway's bodies.

## A payment that only notices name

A [review of the simulator's excuses](../testing/changed-tests.md) found that in seed 2081 a reader listed a payment as `lost` and never confirmed it, although the archive had its receipt.
Readers asked archives only about the stuck payments of bundles that they held, and this one was in none. From `48542cb` a notice starts the same inquiry, with no new timer.

| Ask for a named id | |
|---|---|
| Always | Rejected. A liar's ids cost it nothing, and an inquiry is kept until archives have denied it seven times. |
| Only if the reader has room to remember the vote | Rejected. That is 8,192 ids for each validator, or 70 ms at the peak. |
| **Once those who name it would make a quorum with β more** | The rule that stuck payments already had. A validator with notices that the reader could not remember counts as naming every id. |

The price of that last clause: once α − 2β honest validators have had notices dropped or expired, the liars can start inquiries, as fast as their budget for lone bundles allows, until the reader restarts.

The judge had required nothing for a payment whose lost bundles broke its quorum. It now excuses that only while the archive has no receipt. Under that judge seed 2081 fails before the fix, and seeds 0 to 2,999 pass after it.
The fix is idle until a notice arrives, so the full-size figures were not taken again. It has not been run on real processes.

## Starting again

An empty disk copies only the newest checkpoint cycle before it votes, and the older entries afterwards. Until then it answers a duplicate from before that cycle with a bare refusal, and the archives have the vote.

Slices were spaced by bytes of log, so slimmer entries put four times as many payments between them. Nobody noticed until a start was timed. `bench/restart.sh`, 14 million accounts with an hour's holes,
four idle cores without IFMA, three runs each:

| Seconds | Cold page cache | Empty disk |
|---|---|---|
| `53a01c0` | 4.3, 4.1, 3.6 | 14.0, 8.5, 8.0, for a log of one cycle; it grew with the log |
| Slim, same spacing (`f36e1c7`) | 10.8, 9.9, 9.1 | 11.6, 9.9, 9.2 |
| Slim, half the spacing; on another, busy machine | 6.3, 5.3, 5.4 | 9.0, 8.8, 9.6 |

That log has no bodies. A real one has them between the parts that a start reads, so a cold start may take longer. It was not timed under load.

## One clock for batches and seals

A bundle waited for a batch of signatures (2 ms, doubling under load), and then for a seal (5 ms, doubling with the seals in flight). Now a batch gathers for the seal interval and is sealed as soon as it is checked.
Both doublings went, with three settings, and 16 seals may be in flight instead of 8. A validator also writes to a reader at most every 10 ms, since a reader's cost on those machines is in packets.

Three alternate runs on an idle 32-core machine without IFMA, where a batch takes five times as long:

| | Before: p50 | p99 | µs a payment | After: p50 | p99 | µs a payment |
|---|---|---|---|---|---|---|
| 6 validators, 60,000 a second | 51, 50, 49 | 83, 75, 77 | 43, 43, 41 | 41, 41, 41 | 77, 69, 69 | 42, 42, 43 |
| 11 validators, 20,000 a second | 33, 34, 34 | 48, 51, 52 | 50, 52, 52 | 36, 34, 35 | 57, 56, 54 | 48, 47, 48 |

So it gains under load, and costs about 5 ms of p99 at a light one. A payee's p99 is 8 ms behind the payer's, and was 4.

At full size, in a later run on such machines and with changes to the gateways as well, so that the first row is only a guide:

| | No fault: p50, p99 | 240,000 a second: p50, p99 | Validator there, µs a payment |
|---|---|---|---|
| Two clocks | 116, 151 | 182, 469 | 10.6 |
| **One clock, at 5 ms** | 109, 155; 108, 127; 112, 145 | 133, 243 | 8.6 |
| One clock, at 10 ms (`seal_interval_ms`) | 114, 133 | 140, 287 | 8.3 |

Ten milliseconds saves 4 to 9% of the CPU, and adds 5 to 7 ms to the median. Its p99 is within the noise with no fault, and worse at twice the peak, so 5 stays.
With 29 frozen the medians were 138 and 161; the p99 of those two runs, 367 and 285, was set by a limit in the gateways that has since been changed.

## What is left

A validator's share at the peak is 2.5 ms of gathering on average, 5 for signatures, 1.4 for its disk and 4 more for its witness. Signatures took 6 before, and the two writes 14.5.
Its profile is flat: about half is the signature library, and nothing of our own is above 3%.

## Wrong guesses

- That the range table's shards all double in the same second. They are filled unevenly on purpose.
- That the silence which declares a gap could be counted in the configured heartbeats. With slow heartbeats that hid pauses of two seconds, and the simulator failed P6 at once.
- That 64 seals in flight would cost nothing. The simulator's short logs would then hardly ever be resynced from a checkpoint.
