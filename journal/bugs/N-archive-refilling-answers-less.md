# A refilling archive answered with an empty log, no evidence and no amendments

Status: fixed

**Found by.** A tester of the core.

**How it showed.** On an empty disk, and while it was not ready, an archive answered 200 with no records for a log that it had served.

**Cause.** Each route asks for itself whether the archive is ready, since most give proofs at any time. Those for logs, evidence and amendments did not, nor did the 404 for an unknown bank.

**Fix.** A log is served only by a ready archive, and an empty page has a `horizon` if it lies in a hole or the log is not level. The lists of evidence and of amendments, and the
404s `not_amended` and `unknown_bank`, also wait until every other archive has been heard. The `catching_up` of those two lists carries what is held so far, so an absent
archive hides no evidence, and nodes still learn a suspension from an archive that is not ready.

**Tests.** `an_archive_that_is_not_ready_says_so_on_every_route` takes its routes from the archive's own OpenAPI document, so a new one that forgets to ask fails it.
`a_ready_archive_does_not_call_whole_what_an_absent_archive_or_validator_may_add_to` has the rest. The script is `storage/refilling-archive-answers-less`.

**Cost.** An archive that starts while another is away answers 503 for those two lists until that one is back, or is taken out of the network file.

**What remains.** `/v1/network` and `/v1/amendments/{bank}` give the newest amendments that are held, which on an old disk can be older ones until another archive is heard.
Each proves itself, and no client goes back to an older version.
