# Restarting without ever signing twice

Superseded by [Mending the log](mending-the-log.md) where it speaks of damage and of refills.

## The problem

A validator that comes back with an old or empty disk cannot tell, and would sign a fork and stamp double spends.
The guard is a second copy of the log on another machine, the witness. What was left to decide is how the two
copies are compared, and what happens when the comparison is itself interrupted.

## Decisions

**The log is unsigned.** A seal is signed only after both fsyncs, so its signature cannot be in the bytes that they
sync. The choices were to sign first and guard only the release, to write signatures afterwards, or not to store
them. Ed25519 is deterministic, so we do not store them, and sign again (about 7 µs) when an old seal is read. A
dropped tail, a backup or a witness's disk then holds nothing that could convict anybody.

**Every log starts with the same empty seal.** "New" and "wiped" must be told apart, or two wiped disks would start
a second history. Seal 0 has timestamp 0 and no stamps, so `--create-log` writes it on each machine offline, and an
empty folder always means a lost log.

**A refill is marked before it starts.** A copy that has been refilled half-way looks like a whole, shorter log. If
the other copy is lost just then, the validator would carry on from the middle. So the receiver first records how far
it is owed, and no validator starts while neither copy reaches that far.

**The newest session ends all others.** A killed validator's last entry can sit in the witness's socket buffer and be
saved after the successor has compared logs. That is safe, but the successor's first seal would be rejected and it
would exit for no reason.

**Terms say which copy has gone back.** At first the witness always won where the two differed. The simulator showed
that to be wrong: the witness saves an entry that the validator loses in a crash; the witness is backed up and then
loses its disk; the validator signs another seal with that number; and the backup is restored. The validator would drop
its *signed* seal and sign a fork. Now every comparison ends with both entering a new term, the witness first, and a
witness from an earlier term drops its own tail instead. It costs one round trip and two folder syncs a comparison.

**A starting copy gives way to a running one.** The rule that the newest link wins had a flaw, which the check from
outside found: a second copy took the witness's link, the first took it back within milliseconds, 37 times in 13 s, and
neither ever stopped. Now a validator exits if the witness's log grows three times with entries that it did not send.

**Only a few entries may differ** (eight then, and now 16). No more are ever in flight, so a longer difference is not an unsigned tail but
another history, and the validator stops instead of dropping it.

**A starting validator listens for 600 ms before it signs.** The backstop for losing both disks is a client that
shows a forgotten seal. Without the wait the first heartbeat would be signed before any client had reconnected, and
the backstop would only ever find a fork already made. It costs every restart that long.

**Leaps of the clock are doubted in both directions.** A leap back signs nothing wrong, but it freezes timestamps, and
after 30 s the validator refuses every payment as dated too far ahead. So until the witness's clock agrees, time runs
on from the last believed reading.

**A damaged entry is mended in place.** It used to stop a start, or end every reader's link that needed it, for ever.
Dropping the log from there and refilling it would lose data if the witness's copy were damaged further on. So the
witness's entry is written over it, and only if the local record's checksums agree. A damaged record *header* cannot be
mended so: in the last file it passes for a torn tail and is refilled, and in an older one the operator is told to empty
the folder. A witness's own damage is found only when it is read.

**Small steps add up.** Each reading used to be compared only with the last, so a clock that gained 2 s at every seal was
followed without limit. Steps that the witness has not made now count together towards the 5 s, less a drift of 0.1%.

## What remains

If both disks are rolled back and nobody shows a seal in time, the validator counts as one of the β. So does one whose
witness is wiped and then refilled by a stale second copy of the validator.

A validator whose witness is down signs nothing. Witnesses therefore count towards the n − α that may be silent.
