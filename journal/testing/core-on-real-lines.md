# The core on lines that lose packets or are narrow

A tester ran the release programs of `4b2e675` as separate processes, with `tc` on a loopback of their own. A proxy or a pause loses no packet, and so shows neither of these finds.
**No run lost a confirmed payment or gave a wrong verdict.** All had six validators, on a busy machine, and nobody lied.

## Found

Each has a script, which comes with its fix.

**A reader or an archive on a narrow line hardly gets through a backlog** (B14, D9, D20; `storage/narrow-line-never-catches-up`). The network was idle, and the line full.

| Who | Line | History | Confirmed | The line had carried |
|---|---|---|---|---|
| `follow` | 4 Mbit/s | 14 MiB | 7,151 of 60,002, and only 67 in the last 45 s | 31 MiB |
| An archive on an empty folder | 4 Mbit/s | 14 MiB | 2,936 of 60,002 | 44 MiB |
| `follow` | 20 Mbit/s | 41 MiB | 43,529 of 180,002 | 126 MiB |
| Either, as the control | 40 Mbit/s | 14 MiB | all | 14 MiB |
| `audit` | 4 Mbit/s | 14 MiB | all | 14 MiB |

A reader that kept up on two thirds of its line was paused for 15 s. Its lag fell to 3 s, and then grew to 17 s while the load lasted.
By reading: its windows count bodies and not bytes. After 3 s it forgets a request that is still queued, asks again, and drops the late answer.

**After lost packets, a validator stays out for up to 2 s** (B6; `storage/mended-line-stays-silent`). At ten payments a second, one validator was cut off for 1.7 to 3.6 s. Another was paused 0.1 s after its return,
and a new payment took 1.0 to 2.0 s, in 3 of 3 runs, of which one cut off both. With pauses in place of cuts it took 0.01 s. TCP has backed off, and a gateway dials again only after 5 s of silence.

## Held

Four runs of about four minutes confirmed 95,570 payments under about 380 faults. They had the load and checks of [the last attack on the core](core-last-round.md), and three had three archives.
New were lost packets between chosen pairs, in one direction or both, machines that vanished and restarted, and real disks that were full or nearly so, also during starts. Two runs flipped bits.

- Three runs raised no alarm. In the other, an archive had started on a full disk, and stopped with "No space left on device" some seconds after there was room again. By reading, a failed merge is reported only at the next checkpoint. [Fixed](../bugs/N-archive-stops-after-there-is-room.md).
  The set-up did not restart it, so that run's checks of the archives were incomplete. Its audit, statements and readers agreed.
- `settle` failed five times while it was itself being cut off, and said to try again. The later statements were right.
- An audit of 120,002 payments at 3 Mbit/s passed, though it fetched about twice the history.

## Leads

- An archive that serves bodies from a slow disk should make its readers collapse in the same way.
- A validator's link to its witness backs off like a gateway's.
- An audit drops a whole batch of 64 bodies that takes over 30 s. With 150 logs at once, or the largest bundles, a line of some 25 Mbit/s may never finish one.
- Not tried: liars together with lost packets, power cuts, more than six validators, and steady partial loss.
