# A refilled archive ended its feed of exceptions without deaths that it had reported

Status: partly fixed

**Found by.** A tester of the core, by reading.

**How it showed.** An archive turned ready on a new disk, and a bank's exceptions ended with no `horizon` and without a dead payment's votes. They came a moment later.

**Cause.** A death is reported by a review, and readiness did not wait for those. One can be due as much as 50 s later.

**Fix.** Every open bundle is reviewed just before the archive turns ready. At first that was done as soon as a quorum of the logs was level, and the test failed once on a busy machine. By reading, the dead payment's
only vote was in the last log. Now the review comes after the wait for the other logs, and for the first 3 s that wait includes validators that are not connected yet. The test is unchanged.

**Tests.** `a_refilled_archive_has_reported_every_death_by_the_time_it_is_ready`.

**Cost.** Readiness waits for one review of each open bundle. That was not timed. With a validator down, an archive is ready no sooner than 3 s after its start.

**What remains.** A death still comes late, with no `horizon`, if it needs a log that is not level or, by reading, a long search. Until then a bank that has lost its own books would show too low a limit, though that was not run.

`storage/exceptions-lack-a-death` shows it, and is expected to fail. Two rivals have three votes each, and an archive refills while one validator and the other archive are down. Its feed ends with one of the two deaths.
`tracking::update_horizons` raises a horizon only for a payment that could be confirmed, and only at its payee's bank, while a death goes to the payer's. With `--lone` the dead payment's only vote is in the missing log, so the archive cannot tell which bank to warn.

A fix has not been tried. Every bank's exceptions could have `Unheard::horizon` while `Unheard::could_reveal` holds, and until the bundles that were copied have been reviewed. It must not last for as long as a validator is down,
since a bank passes a feed's horizon on to every wallet.
