# H6. A request never ended after history was lost

Status: fixed

**Found by.** A tester of the operator's tools (a model).

**How it showed.** A request from just after a skip stayed `open`, with every archive ready.

**Cause.** An archive that lacks part of the lifetime never signs an expiry, and the till had no rule for that.

**Fix.** Once every archive has answered and too few can sign, the request is `unknown`. We did not call it `expired`, as the guide did,
since the lost part may hold its payment. A receipt still pays it.

**Tests.** `a_request_whose_history_is_lost_ends_as_unknown_once_every_archive_says_so`.

**Cost.** A program may meet a new state.
