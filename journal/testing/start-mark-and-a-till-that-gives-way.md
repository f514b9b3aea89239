# The start mark, replaced folders and a till that gives way

Three changes were read and then tried on real processes: the mark of where a log starts, with the check that a folder was not replaced; a wallet that is behind, with the SDK's balance; and a till that gives way to a command.
The end of a bank's scrub was only read.

## Found

- **A witness that starts without its oldest file is ready before it has copied that file again.** Its validator is ready too. If the validator's disk is replaced at once, it never starts again.
  The loss is known as the log is opened, but only the scrubber acts on it. `storage/ready-without-its-oldest-file` showed it in five runs of five, and passed twice when the operator waited 10 s. [Fixed](../bugs/N-witness-ready-without-a-file.md).
- **A running validator or witness did not stop when its folder was emptied**, since it opened no file. It acknowledged 300 more payments, and the key was lost with the other disk.
  [The check of open files](../bugs/N-store-removed-file-passes-for-whole.md) came meanwhile and cures it. `storage/witness-folder-replaced-while-running` failed in all three of its forms before that, and passes in all three now.

## Held

- Six pairs pruned files of 4 or 9 KiB under load, through 78 faults. Those were backups copied while running and put back in or over the folder, lost oldest files, lost marks, empty folders, and kills during the start.
  Each pair came back within the 15 s that it was given, both archives kept up with every log, and the payee's limit was exact after 2,727 payments.
- An archive and a bank stopped when their folders were replaced.
- Thirty checkouts and a till shared one wallet, and each request ended with one keep. Three ended within 30 s while a quorum took 6 s.
- A till with a symbolic link for its wallet had a quorum only for moments, while its owner paid and listed. No command was refused the wallet, each wrong amount went back once, and each right one was kept.
- The SDK's balance was asked about 1,000 times beside bursts, batches, cancels and kills, some with a validator down. It was never too high, and in the run with exact bounds never lacked more than the bills that were being paid.
- A wallet that came back from a backup or from its key paid a corrected bill once, and refused the wrong amount, also where the cancel had split the vote. The SDK then agreed.

## Leads

- After a cancel splits the vote and times out, the same wallet refuses the corrected bill for its amount, though an archive calls the wrong payment dead. It names that payment, but does not look it up.
- By reading, the check of open files goes by name. An older copy that is renamed over an open file would pass it.
- By reading, pruning now makes a file before it removes one. A disk that cannot make even an empty file cannot be pruned. No full disk was tried.
- A folder with no mark logs `cannot repair` for records that were only pruned, until it next prunes. An operator may take that for a loss.
