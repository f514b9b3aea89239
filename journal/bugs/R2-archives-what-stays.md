# What stays open at archives and readers

**Found by** reading the project's own documents (a model).

## No fix is possible

- **KW17.** If only liars voted for a payment, and the one disk that held those votes is lost, no honest party has a trace of it. It was never confirmed or dead, and nobody was told that it was saved.
  Reporting a vote only once another archive has it would hide the loss and not prevent it. Nor can an archive tell a liar's lone vote from an honest one, whose payment it must end in 5 s with no other archive up.
- **KC14.** A validator must remember each later vote until a floor passes it, or it could contradict itself. Its memory is finite, so [some quota must remain](../endings/forks-and-floods.md).
- **KS14, evidence.** A lying archive that changes its cursor for ever does no more than one that stays silent. Either may have evidence that this one lacks, so 503 is the true answer, and it has what is held.

## Open

- **KW14.** A stranger's reader cannot check a death that rivals' votes caused, since that needs both payments' terms. [Getting noes logged for them was tried, and undone.](R2-KW14-pending-to-a-stranger.md)
  `a_stranger_is_shown_something_of_a_proof_of_death` is expected to fail.
- **KS8.** An archive keeps every bundle that a log stamps, even a proven forger's: 44 kB for each 500 forgeries. Audits need those bodies to read that log, so dropping them takes a new kind of loss notice. No fix was tried.
  `a_proven_forgers_bundles_take_no_lasting_room` is expected to fail. `ArchiveDiskFilling` warns a day ahead, and `an_archive_shows_the_room_on_its_disk` tests its metric. A bank's books grow with each real payment, which its statements need, and `BankDiskFilling` warns a day ahead.
- **KS10** has [an entry of its own](R2-KS10-a-payment-in-many-bundles.md). The row's other ways did not show: from 10 to 500 forged copies cost a walk of two steps, and an old bundle that was stamped again cost no review.
- **KC24.** Behind a body that it withholds, one liar had a reader with 1 MiB of memory fetch 5 MB of payments. Each log may look 32 stamps ahead whatever the memory, but lowering that would not help: the test's bodies are all in one record, which is taken only with every body in hand.
  Fetching them in order would pass the test, and fail as soon as the liar withheld the last one. A fix must hand over a record in parts, or keep bodies on disk. Neither was built.
  `the_bodies_behind_one_that_a_liar_withholds_fit_in_the_readers_memory` is expected to fail.
