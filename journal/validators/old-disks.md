# Old disks, stalled lines and slewed clocks

Three ways in which a validator trusted something that it could not see. The majority below has since become [every archive](every-archive.md).

## Both disks are old, and no archive is up

A pair that came back on backups before any archive signed sequence 18 after 213. It waited only for archives that took a connection.

| Option | Why not, or why |
|---|---|
| Half of all archives | It meets every majority, and one of two would do. But with two, a stale archive then outvotes the one that has the proof. |
| **A majority of all archives** | The same rule as for pruning. With two archives, one that is down keeps a restarted pair down, so a network needs three. |
| A flag on the running command, as the operator's word | It would stay in a unit file for ever. |
| **A command that leaves a file, which one start uses up** | Chosen. A backup could bring the file back, so it names its own inode and birth time, and lapses after an hour. |
| No wait for a log that has only its first entry | A backup made just after `--create-log` looks the same. So `--create-log` gives the word instead. |

What remains: a block-level snapshot that is taken between the word and the start, and put back within the hour.

## Open links that carry nothing

Behind a stalled proxy a validator sealed for 25 s with no gap, since it took an open link for receiving. Declaring every quiet time a gap needs no message, but then an idle
network shows all validators as away. So relays send an empty `GetBodies` twice a second, which older validators ignore. After 1.5 s of silence the gap
reaches back to when a client was last heard. Starting it at the last seal would have left those 1.5 s claimed as complete.

## A slewed clock

The timekeeper held the wall clock against the uptime, and NTP slews both, by up to 8% under chrony. `CLOCK_MONOTONIC_RAW` was the first idea. But a crystal needs a tolerance, and
ntpd's 500 ppm, or 43 s a day, would fit inside it. The witness's clock is the only independent one, so it is now the reference, with its own steps taken out. The cost is that a witness
which drifts by 5 s raises the alarm too, and if it is the slower, seals follow it. A seal that is late can be made up for, and one that is early cannot.
