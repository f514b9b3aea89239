# A slow line never finished a backup

- **Found by:** a tester of outside services (a model).
- **How it showed:** At 4 Mbit/s the same piece was begun again every 30 s.
- **Cause:** The S3 client limits a whole request.
- **Fix:** That limit is off, and an upload goes on while the bucket answers. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `the_client_suits_a_plain_server_a_locked_bucket_and_a_slow_line`, which checks only the setting. The slow upload was tried against a stand-in.
- **Cost:** A `HEAD` for every 10 s of an upload.
