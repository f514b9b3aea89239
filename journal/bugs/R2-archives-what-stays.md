# What stays open at archives and readers

**Found by** reading the project's own documents (a model).

## No fix is possible

- **KW17.** If only liars voted for a payment, and the one disk that held those votes is lost, no honest party has a trace of it. It was never confirmed or dead, and nobody was told that it was saved.
  Reporting a vote only once another archive has it would hide the loss and not prevent it.
- **KC14.** A validator must remember each later vote until a floor passes it, or it could contradict itself. Its memory is finite, so [some quota must remain](../endings/forks-and-floods.md).
- **KS14, evidence.** A lying archive that changes its cursor for ever does no more than one that stays silent. Either may have evidence that this one lacks, so 503 is the true answer, and it has what is held.

## Open

- **KW14.** A stranger's reader cannot check a death that rivals' votes caused, since that needs both payments' terms. Archives would have to get noes logged for such payments too.
  `a_stranger_is_shown_something_of_a_proof_of_death` is expected to fail.
- **KC19.** A merge whose manifest finds no room spoils the index until a restart. Removing the unfinished manifest, and trying the merge again, should cure it.
  `a_merge_whose_manifest_found_the_disk_full_is_tried_again` is expected to fail.
- **The SDK gives no balance while a validator is down,** once an archive and the bank have restarted. A tester of the record (a model) found it. The archive's horizon on exceptions is true, since that log may hold a void vote.
  The bank would have to give it apart from its credits' horizon, and the SDK refuse only for the latter. `open-bugs/no-sdk-balance-while-one-validator-is-down.py` is expected to fail.
- **KS8, KS10, KC24, and the dripping archive of KS14** were not tried, and have no test.
