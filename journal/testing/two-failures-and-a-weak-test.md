# Two tests that failed once, and one that was weak

No product code changed.

## A server stayed up with a damaged index

`a_server_whose_index_is_damaged_ends_and_then_pays_no_bill_again` overwrites a running wallet's index and repeats one of 1,000 bills. Once, on a crowded machine, the server did not end.

- **A cause, which is chance and not load.** Opening a file of the index leaves its last page in memory, checked, and that page has the last 22 rows or so. A repeated bill is looked up by dossier and then by id, and both are hashes.
  If both rows are in those pages, the server reads nothing, and rightly answers 200. We found such a bill among the last rows of one wallet. It kept the server up 4 times of 4, while its neighbours ended it.
- **Not proved to be the failure that was seen.** That chance is about 1 in 2,000, and the test threw the server's answer away.
- **Wrong guesses.** A merge or a late checkpoint: the batch leaves one file for each table, and waits for its checkpoint. A race at the start or a hang at the exit: 56 runs of the test, eight at a time, passed.
  So did 1,379 restarts with bills outside the last page and a pause of up to 0.5 s before the damage.
- **The test now** repeats the bill with the lowest dossier, whose row must be read. It also requires that any answer be 503, and prints why none came.

## A settlement was refused in `every_validator_changes_its_key_under_load`

The test took a cut-off under load, and settled it from one source at a time. [The manual](../../docs/auditing.md) says that `settle` refuses if `--from` leaves an archive out and a payment was nearly final at the cut-off.
It said so at `71bb985d`, whose program refused 4 of 25 cut-offs spread over a batch. So the test was wrong, and passed when its cut-off fell between bursts.

It now has two cut-offs, and compares each source with the whole network. The first is where it was, and a source must give the same statement or that refusal.
The second lies between two loads, with at least as many payments before it, and every source must give the same statement.

## [The answer to validators while an index is built](../bugs/N11-lost-index-holds-up-validators.md)

We broke the code in eight ways, one at a time.

| Change | Former tests | Present tests |
|---|---|---|
| The seals are never looked for, or the answer is empty | fail | fail |
| Only the last file is read, or an older file's seal wins | fail | fail |
| Damage in the last file, or in an earlier one, is ignored | fail | fail |
| The seals are looked for only after the index is built | **pass** | fail |
| A journal that was set aside is ignored | **pass** | fail |

The test now makes the journal's first sector unreadable, so that no index can be built. No unit test covers the line of `node.rs` that serves the answer. Without it the code is unused, which the linter refuses.
