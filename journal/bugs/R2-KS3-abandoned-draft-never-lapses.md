# An abandoned draft never lapsed

- **Found by:** a reviewer of amendments (a model).
- **How it showed:** a signer that kept its copy back completed a resumption that the others had given up.
- **Cause:** operators made the very signatures that verifiers count, and those are good for ever.
- **Fix:** `amendment sign` now gives a consent, which lapses after a week. Running validators make the signatures. See [the design](../protocol/consents.md).
  A liar could still collect those within the week, and keep them. So archives ask the validators for drafts that they have signed, and finish them.
- **Tests:** `an_abandoned_draft_lapses_by_itself`, `signatures_that_are_collected_in_time_cannot_be_kept_for_later` and `consents_lapse_but_leave_the_last_signer_time_to_show_the_others`.
- **It rests on:** one honest archive and a quorum being up between the signing and the lapse, before all the signers have restarted. They remember such a draft only in memory, so `signatures_cannot_be_kept_though_the_signers_restart…` is expected to fail.
- **Cost:** each archive makes about a handshake a second. A draft that was begun can take effect after it has lapsed, by ten minutes for each signature. And nothing takes effect until a quorum of upgraded validators is running. Before, `publish` failed without a quorum too, but those that were up took the amendment.
- **What no fix can reach:** signatures that an earlier release has made. They look exactly like those of a stored amendment, which must go on verifying. The opposite with a higher version voids them.
