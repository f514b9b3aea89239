# After a power cut, a validator waits for every archive

**The problem.** B8 says that a validator never signs below what it has signed. D16 and F6 say that it starts again unaided, though a minority of archives fails. Both cannot hold. Take two histories:

1. The validator, its witness and all archives lose power at time T. Archive C never returns.
2. Both disks are snapshotted at T, when archives A and B go down. The validator signs on, and only C hears it. C goes down, and the snapshots are put back.

The validator, its witness, A and B hold the same bytes in both. A rule that signs in the first forks in the second. A fork is a wrong answer and waiting is not, so it waits.

| What else might prove the disks new | Why not |
|---|---|
| Signs that a folder is a copy | Built, and mended twice. A snapshot has none. Removed. |
| The log ends just before the clock, or when the others' logs do | So it does in the second history. |
| Signing only what a majority of archives already holds | A majority would then be proof. But every vote would wait for archives, and their outage would stop payments. |
| A lease from a majority, to sign some way ahead | It too stops in their outage, and a snapshot within the lease still forks. |
| A mark of a clean stop | A snapshot has it too, and a power cut leaves none. |
| A counter in hardware | Sound, but a virtual machine's is in its snapshot. |
| **A witness that has run without a break** | Kept. It makes the ordinary restart need no archive. |

**No archive stops the network for good.** Its own operator can start it on an empty disk, a quorum can remove it while the validators wait, or each validator's operator can vouch. `/ready` names the archive and all three.

**A witness's memory.** One that is put back with its memory has, to itself, only stood still. If its clock was corrected it sees the jump, and if not the validator sees that clock lag.
Entries that waited in its socket must not make it current again, so it takes more than can be in flight, or a new comparison. Clocks here only ever withdraw trust.

**A validator's memory.** A running validator that has stood still is in the same doubt. A witness with no break settles it by taking the next entry. Otherwise the validator asks every archive before it signs again.
To a pair that was only paused, that costs a round trip, or the wait for an archive that is down.

**What no rule here can do.**

- A newer seal that no archive holds is shown only if a client that has it greets the validator in time.
- A witness that is snapshotted and put back within 2 s, or within 5 s with its clock, is not noticed. Trusting no witness would make every restart wait for every archive.
- A validator that is put back with its memory *and its clock* has nothing by which to notice it. Its witness fences it off, unless that has gone back too.
