# A8. A stranger's payment and one flipped bit made an honest validator sign a fork

Status: fixed

**Found by.** The review of 0.1.0 that made the first list of bugs.

**How it showed.** Refused payments spelled out records of the log. When the header before them rotted, the search for the next header found those, and the validator signed a stranger's seal.

**Cause.** A header's checksum had no secret in it.

**Fix.** A validator's or a witness's log gets a random 32-bit salt when it is made. The salt is in each file's name, where it cannot be torn, and starts each header's checksum.
Other logs have no salt and keep their format. Their files are no longer searched, so no log takes contents for a header.

**Tests.** `records_spelled_out_inside_a_damaged_one_are_not_taken_for_the_log_s_own`, for both kinds of log. The script `validator/forged-record-frames-validator` now passes. The test fails with the fix taken out.

**Cost.** The names and checksums of those two logs' files change. In a log with no salt, a damaged header hides the rest of its file until it is mended, in an old file as it already did in the newest.
