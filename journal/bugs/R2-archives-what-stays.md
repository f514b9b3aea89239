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
- **KS8, KS10, KC24, and the dripping archive of KS14** were not tried, and have no test.
