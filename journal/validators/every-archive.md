# After a power cut, a validator waits for every archive

*Partly superseded: it no longer waits for [an archive that failed while it was signing](excused-archives.md).*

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

**One dead archive and two pauses stop a network of six.** That is this rule's price, and it stays. Archive C is down, and a validator and its witness stand still from T for 3 s. Again there are two histories:

1. They were only paused.
2. Both were snapshotted at T, and cut off from all but C, which came up and heard a vote. C went down again, and the snapshots were resumed.

Everyone who is up holds the same bytes in both. So a rule that goes on in the first must assume something that rules out the second:

| Go on after a pause if | It assumes |
|---|---|
| **Every archive has answered** (kept) | That some honest archive heard a newer seal and still has it. Nothing about which. |
| A majority has, or all that were connected before the pause | That one of those is honest, and was not cut off meanwhile. A restore is often tried behind just such a cut. |
| Its links from before the pause still work | That nothing was signed behind a cut that was shorter than a link's time-out. |
| The gateways or the other validators know of nothing newer | The same of them. Validators would also have to follow each other's logs. |
| The pause was short | That no snapshot is put back so soon. That only moves the 2 s, and a migration can take longer than a restore. |
| An archive is only served what the others have already | Nothing, but it forks as often: it takes the proof from C, and a payer still has the vote. |
| The hypervisor reports no restore | That every way to restore reports itself. That is the operator's knowledge, which `--vouch-for-disks` takes. |
| A second witness, at another site, has saved each entry | That not all three go back. It is sound, but each vote waits for that site, and it is one more machine that stops the validator. |

**What the promises assume of archives.** For safety, one honest archive with a newer seal is enough, whatever the others say. For progress, F6 allows any minority to lie or be silent. Both cannot hold for a pair that has stood still, so progress gives way.
`a_validator_that_was_paused_with_its_witness_goes_on_beside_a_dead_archive` is expected to fail. The three tests that begin with `after_a_pause` in `amnesia.rs` show that the archive is named, and that each way on works.
An empty disk and a removal both give up what only that archive knew.

**What no rule here can do.**

- A newer seal that no archive holds is shown only if a client that has it greets the validator in time.
- A witness that is snapshotted and put back within 2 s, or within 5 s with its clock, is not noticed. Trusting no witness would make every restart wait for every archive.
- A validator that is put back with its memory *and its clock* has nothing by which to notice it. Its witness fences it off, unless that has gone back too.
