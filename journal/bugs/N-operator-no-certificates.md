# Without trusted certificates, `status` aborted and nodes made no HTTP calls

Status: fixed

**Found by.** A tester of the operator's tools.

**How it showed.** On a machine with no CA certificates, `status` aborted for a network that has no HTTPS, and a bank or gateway did not start. By reading, a validator or archive turned ready but could not fetch amendments.

**Cause.** Building an HTTP client fails if the system has no certificates.

**Fix.** Such a client trusts none. Plain HTTP works, and each HTTPS call fails.

**Tests.** `end_to_end: status_needs_no_trusted_certificates_for_plain_http` and `storage/status-aborts-without-certificates`.

**Cost.** None.
