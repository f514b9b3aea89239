# Validators pruned on the word of archives that had since lost their disks

Status: fixed

**Found by.** A tester of the operator's procedures, by reading.

**How it showed.** Both archives were killed and wiped. For a whole retention time a validator went on pruning what they had acknowledged, of which it now had the only copy.

**Cause.** A validator kept each archive's last word until that archive said another, or until its own restart.

**Fix.** A word counts only while the link that brought it is open. An archive repeats its word every second, so one that returns counts again at once, for what it then holds.
`validator_unarchived_seals` still goes by the last words, so that a restart of an archive raises no alarm.

**Tests.** `what_archives_said_before_they_lost_their_disks_prunes_nothing` fails without the fix.

**Cost.** While no majority of the archives is connected, a validator prunes nothing, even when it is short of room. Its disk then fills sooner, by one retention time of log.
With three archives and one down, nothing changes.

**What remains.** A machine that dies without closing its links counts until TCP gives up on them. An archive whose journal has rotted unnoticed still says that it holds that part.
