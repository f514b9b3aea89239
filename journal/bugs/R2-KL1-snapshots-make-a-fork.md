# Snapshots of both disks, or of a witness's memory, made a validator fork

- **Found by:** testers of backups, and a reader of the journal (models).
- **How it showed:** both disks were put back from snapshots, or from live backups written over the same files. The one archive with the newer seals was slow or down, and the validator signed on the word of the other two. If the witness came back with its memory, it waited for none.
- **Cause:** a majority was enough unless the folders looked like copies, and a snapshot does not. A witness vouched for as long as its process lived.
- **Fix:** every archive must answer, unless the witness has run without a break or the operator vouches. A witness that has stood still for 2 s vouches for nothing until a running validator has used it again. If the running validator has stood still too, it asks the archives. See [the design](../validators/every-archive.md).
  The signs of a copy decide nothing now, and are gone: `store::origin`, the archive's doubted logs and `IsReplaced`. Their empty files are ignored.
- **Tests:** `snapshots_of_both_disks_wait_for_the_one_archive_that_has_a_newer_seal`, `a_witness_that_is_put_back_with_its_memory_vouches_for_nothing`, `a_validator_that_is_put_back_with_its_memory…`, and two named `after_a_power_cut_…` for the ways out.
- **Cost:** after a power cut, one archive that is down, hangs or lies stops the validators that lost power until a person acts. So it does after a pause of both a validator and its witness.
