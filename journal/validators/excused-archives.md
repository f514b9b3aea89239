# A validator's log excuses the archives that have failed

**The problem (KC11).** A validator whose witness could not vouch for the disks [waited for every archive](every-archive.md). So with one archive dead, two reboots among six members stopped
all payments until a person acted. A plain majority would bring back [the fork of KL1](../bugs/R2-KL1-snapshots-make-a-fork.md), in which one slow archive alone holds the newer seal.

**The idea.** At a start nothing can be decided, since a power cut and a restore leave the same bytes. But before the stop the validator's memory was beyond doubt, and it could see the archive die.
So it decides then, and writes the decision into its log.

## The rule

1. A running validator asks every listed archive for its newest seal, once a second, on a link that it keeps.
2. An archive *fails* when that link breaks or is refused, or 5 s after its last answer.
3. It is *excused* once a majority of the listed archives have answered a question that was asked after that failure, each with a seal under 10 s older than the log's end. Any answer ends the excuse.
4. Every entry names the excused archives, by link key. A change forces an entry.
5. After a pause of 2 s, the list is frozen until the witness or the archives have shown that the memory is the newest.
6. A start that the witness does not vouch for waits for every archive that is not excused, and for a majority. It gives the excused 1.2 s if they are in reach.

The code is `validator/src/rules/attendance.rs`, which the simulator runs too.

## The model

[excused-archives.py](excused-archives.py) visits every history of up to seven faults: archives that go down, come back, lose what they had, lie, are added and are removed, with both disks copied at any moment.
It counts a fork only if waiting for every archive would have prevented it. Histories that differ only in the archives' numbers count once.

Each cell has the starts that fork, and then those that wait though a majority is up. In brackets are the forks in which an archive that was in step holds the proof, and the waits for a failure that
had been noticed. The columns are the number of archives. With one archive the rules do not differ. Five with two liars did not finish in the time that it was given.

| A start waits for | 3, 0 lying | 3, 1 lying | 4, 0 lying | 4, 1 lying | 5, 0 lying |
|---|---|---|---|---|---|
| Every archive | 0 (0); 53 (9) | 0 (0); 159 (25) | 0 (0); 146 (29) | 0 (0); 494 (94) | 0 (0); 235 (47) |
| A majority | 481 (274); 0 (0) | 1200 (644); 0 (0) | 1038 (821); 0 (0) | 3926 (2966); 0 (0) | 903 (837); 0 (0) |
| A majority, none of them excused | 321 (163); 29 (9) | 766 (369); 90 (22) | 761 (576); 70 (18) | 2711 (1936); 251 (55) | 634 (568); 92 (19) |
| All but the excused | 96 (0); 37 (0) | 200 (0); 115 (0) | 61 (0); 101 (0) | 191 (0); 351 (0) | 32 (0); 161 (0) |
| **All but the excused, and a majority** | 67 (0); 37 (0) | 154 (0); 115 (0) | 38 (0); 101 (0) | 139 (0); 351 (0) | 12 (0); 161 (0) |

With three archives, the shortest fork takes three faults under a majority and five under the last rule.

- The rule that was built never forks while an archive that was in step at the time of the copy holds the proof. Both majority rules do, and a restore of a whole site from one night's backups is such a case.
- Without its last clause it forks after amendments have removed the archives that were not excused.
- It never waits for a failure that it had noticed beside a majority.
- Each wait that is left after one fault looks the same, to the starting validator, as a fork that the wait prevents. So no rule that sees only the log and the answers can do better on both counts.

A restart of the witness while its validator is down, and a pause of both, are one case in the model: a start that the witness does not vouch for. The model has no time, so it says nothing of the 5 s and the 10 s.

## What remains

- **A wait,** for an archive that dies while the validator is not signing. `a_validator_goes_on_beside_an_archive_that_died_while_it_was_paused_with_its_witness` is expected to fail.
  An archive that lies can bring that about, by answering until the power cut and not after it.
- **A fork,** if the copies excuse an archive, that archive alone ends up with a newer seal, and it is out of reach at the restore.

## The simulator met the wait

Of 500 fresh seeds with wallets, four ended with "validator N has not come back". In each, the third archive never runs, and a validator and its witness stop together in the network's first second.
The traces show that the newest entry excused nobody, that both live archives answered after the restart, and that the dead one alone was awaited.

| Seed | Validator | Began to sign | Both stopped | Its questions before that |
|---|---|---|---|---|
| 500284 | 2 | 153 ms | 532 ms | One, when no archive had a seal of the new log |
| 500296 | 3 | 274 ms | 668 ms | Four, and never more than one archive had a seal |
| 500381 | 5 | 133 ms | 510 ms | One, when no archive had a seal |
| 500402 | 0 | 331 ms | 573 ms | One, when no archive had a seal |

Seed 500381 failed with a bank too, and 500284 and 500402 with a plot, after the same early power cuts.

So no majority had been seen in step, and this is the wait above: the archive died before the validator signed. The real validator, which asks once a second, would wait too.
The simulator was wrong to demand a return with nobody acting. The product is unchanged.

The simulator's operator now vouches for the disks, as the manual says, once the network has healed. It does so only for an honest validator that awaits nothing but an archive which never ran, and that has never
signed an entry after a second round of questions in which a majority showed a seal. That is counted apart from `Attendance`, so a validator that fails to excuse, or forgets its excuse, gets no help.
The judge is unchanged: the validator must still come back, and must not fork. With a planted bug that writes no excuse, 11 of the first 100 seeds fail.

| Option | Why not |
|---|---|
| Wake the simulated validator every 100 ms to ask. It now asks only when something else wakes it. | It already asks more often than the real one. That might hide three of the seeds, but not 500296. |
| Count an empty archive as in step with a young log | It shortens the window and cannot close it, and it excuses on the word of archives that have never shown that they follow. |
| Begin the faults later, or drop such a validator from the judge | The first loses every fault at a first start. The second stops checking that it recovers, and three or seven of nine validators waited in two of these seeds. |

## Attempts to remove the wait

| Go on without the missing archive if | Why not |
|---|---|
| A majority that was in step has answered | It is the third row above. Two archives that are restored with the validator, or cut off with it, answer just as sound ones do. |
| Each of those also shows all that it had acknowledged | That catches an empty disk, but only until it has refilled from the other. It does not catch a backup of the same night. |
| The other validators' logs end when this one's does | So they do when a whole network is restored, and there a fork takes back confirmed payments. |
| The archives were told of a clean stop | It needs a durable write at a majority for each stop and start, and does nothing for a power cut. |
| It has been silent for long enough | A time-out proves nothing. It would turn a slow boot after a restore into a fork. |

## Wrong guesses

- **Judging by the link on which the archive follows the log.** That was the first design. A tester (a model) showed that an archive which follows, but whose own port is blocked, would never be excused, and would stop every validator at the next power cut.
  Asking the very question that a start asks removed that case, and also the need to tell the loop about followers.
- **Excusing as soon as a link closes.** When all archives stop together, whichever link closed first would be excused. Hence the question that is asked after the failure. A failure makes the validator ask at once, so this costs one round trip.
- **Excusing nobody while no majority is up.** It looks safer. But in an orderly shutdown the archives may stop first, and the last entries would then wait for the dead one again.
- **Recording the archives that are in step.** The opposite list is better. An old log, an added archive and a healthy network then all need no bytes, and the default is to wait.
- **Comparing every answer with the log.** A validator that wakes beside a second copy would then halt for good, where the witness only fences it off. So only each archive's first answer is compared.

## Cost and upgrade

Each archive answers one question a second for each validator, from memory. An entry is 32 bytes longer for each excused archive, and is unchanged while there is none.
A witness treats those bytes as opaque, so any release of it will do. An older validator cannot replay such an entry.
