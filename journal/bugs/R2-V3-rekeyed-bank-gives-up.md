# A bank with a new key and an empty disk exited for good

- **Found by:** a tester of the record (a model).
- **How it showed:** it started while the archives hung for 5 s, and exited with 2, after which the systemd unit does not restart it.
- **Cause:** it asked for amendments once, and took silence for an answer, as a validator did in S4.
- **Fix:** `latest_for` waits until the key is listed, or an archive has given all that it has. A key that is in no amendment is therefore refused only once an archive is up, and the log says so meanwhile.
- **Test:** `a_bank_with_a_new_key_and_an_empty_disk_waits_for_an_archive`.
