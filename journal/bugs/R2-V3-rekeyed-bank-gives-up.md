# A bank with a new key and an empty disk exited for good

- **Found by:** a tester of the record (a model).
- **How it showed:** it started while the archives hung for 5 s, and exited with 2, after which the systemd unit does not restart it.
- **Cause:** it asked for amendments once, and took silence for an answer, as a validator did in S4.
- **Fix:** `latest_for` waits until the key is listed, or most archives have given all that they have. At first one was enough, and a tester of the fix (a model) showed that it may be stale. A key that is in no amendment is therefore refused only once they are up, and the log says so meanwhile.
- **Test:** `a_bank_with_a_new_key_and_an_empty_disk_waits_for_an_archive`.
