# S3 failed with Object Lock, and over plain HTTP

- **Found by:** a tester of outside services (a model).
- **How it showed:** Every upload was refused, or the nodes exited with `builder error`.
- **Cause:** Each needed a variable that the manual did not name.
- **Fix:** Uploads have a checksum, and an endpoint that begins with `http://` is allowed. See [the rule](../archives/one-rule-for-storage.md).
- **Test:** `the_client_suits_a_plain_server_a_locked_bucket_and_a_slow_line`, and the step `s3`, which no longer sets that variable.
- **Cost:** A server must accept or ignore the header `x-amz-checksum-sha256`.
