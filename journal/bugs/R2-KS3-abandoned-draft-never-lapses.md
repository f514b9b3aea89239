# An abandoned draft never lapsed

- **Found by:** a reviewer of amendments (a model).
- **How it showed:** a signer that kept its copy back completed a resumption that the others had given up.
- **Cause:** operators made the very signatures that verifiers count, and those are good for ever.
- **Fix:** `amendment sign` now gives a consent, which lapses after a week. Running validators make the signatures. See [the design](../protocol/consents.md).
- **Tests:** `an_abandoned_draft_lapses_by_itself` and `consents_lapse_even_once_a_validator_has_signed`.
- **Open:** a liar that completes the consents within their week can collect the signatures, and keep them. `signatures_that_are_collected_in_time_cannot_be_kept_for_later` is expected to fail.
- **Cost:** nothing takes effect until a quorum of upgraded validators is running. Before, `publish` failed without a quorum too, but those that were up took the amendment.
- **What no fix can reach:** signatures that an earlier release has made. They look exactly like those of a stored amendment, which must go on verifying. The opposite with a higher version voids them.
