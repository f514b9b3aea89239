# Just after its bank's old key had ended, a wallet needed an archive to pay

- **Found by:** a tester of amendments (a model).
- **How it showed:** with every archive down, `pay` said that it waited for one.
- **Cause:** its first payment died under the old allowance. Any death but by the deadline counted as a sign that the key had paid elsewhere, which only an archive's list could clear.
- **Fix:** an allowance of a later term explains such a death, as a deadline does, if there was no other sign. The dead range is still settled by a cancel before anything more is signed.
- **Test:** `with_every_archive_down_a_wallet_pays_after_its_bank_s_old_key_has_ended`, and `keys.test.ts`.
- **Cost:** none. The explanation is kept only in memory, so a wallet that is closed between the death and the bank's answer still needs an archive.
