# A removed token file kept a bank from starting

- **Found by:** a tester of the bank (a model).
- **How it showed:** a token was revoked by removing its file. The bank ran on, and exited with 2 at its next start.
- **Cause:** the start required every file, and a running bank did not.
- **Fix:** a missing file gives no token at the start either, and is logged. A bank with no token at all still refuses to start, and `member check` still names the file.
- **Test:** `a_token_is_replaced_or_revoked_from_the_next_request_on`.
- **Cost:** a mistyped path is now a warning at the start.
