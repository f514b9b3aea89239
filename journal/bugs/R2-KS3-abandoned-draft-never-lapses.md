# An abandoned draft never lapses (open)

- **Found by:** a reviewer of amendments (a model).
- **How it showed:** a signer that kept its copy back completed a resumption that the others had given up.
- **Cause:** a quorum's signatures are good for ever.
- **Fix:** none yet. The opposite with a higher version voids a draft about a bank or a node, and a later term ends a bank's key. A date in the draft is not enough: a node that hears late cannot tell one that was completed in time from one that was not, and must take the first. The plan is a second round, in which running validators countersign a complete draft only before its date, and pass it on as they do. That changes what every verifier checks, in three languages, and was not built.
- **Test:** `an_abandoned_draft_lapses_by_itself`, which is expected to fail, and `an_abandoned_draft_is_void_once_its_opposite_has_a_higher_version`.
- **Cost:** none.
