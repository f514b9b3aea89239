# KW6. An old copy said `open`, and not that it was behind

Status: fixed

**Found by.** A model that listed what the project's own documents admit.

**How it showed.** With no archive, a till from a backup said `open` of a paid sale.

**Cause.** `holdup` was given only after the expiry.

**Fix.** An open request has a `holdup` whenever a majority of the archives has not just answered, up to date.

**Tests.** `with_no_archive_a_till_says_what_it_does_not_know`.
