# `migrate` marked another role's folder as upgraded

- **Found by:** a tester of [R1's fix](R2-R1-folder-of-another-role.md) (a model).
- **How it showed:** a validator's config named a bank's mirror. The mirror was marked, its own upgrade passed it over, and the bank did not start.
- **Cause:** only folders of format 2 were asked for their role.
- **Fix:** `DataFolder::is_old`, which every upgrade calls first, asks too.
- **Test:** `an_old_mirror_is_not_upgraded_as_a_validators_log`.
