# Ten seconds into an outage, gateways dropped the payments that they held

- **Found by:** testers of the core and of the review's leads (models). With one archive dead, the restart of another did the same at once.
- **Cause:** an archive signed that it hears no quorum only while it was ready, and the outage itself ends that after 10 s. It then gave the answer that means "I hear a quorum", so each gateway took itself for cut off.
- **Fix:** the answer says only what the archive knows. It is null only if the archive hears a quorum. Otherwise the archive signs, unless it may be at fault itself, and then it answers `catching_up`, which counts for neither side.
- **Test:** `an_archive_signs_for_as_long_as_an_outage_lasts_and_never_denies_it`, end to end.
- **Cost:** an archive that is cut off from the validators goes on signing after 10 s. If most are, a gateway that is cut off too holds a payment until the wallet moves on, at 30 s.
