# X24. Webhook events came twice, under different ids

Status: fixed

**Found by.** A tester of the clients (a model).

**How it showed.** A post of 50 events got 200. The sender was restarted after the receiver's size limit had been lowered, and 48 events came again under other ids.

**Cause.** The state did not record acceptance, so each start repeated the last post, and a 413 halved it. A post that was booked but answered with 502, or not at all, was halved too.

**Fix.** A post is halved only if every copy of it got 4xx or no connection. The state file says whether the last post was accepted or refused. A bare post, as earlier releases saved, may have been booked.

**Tests.** `a_webhook_never_halves_a_post_that_may_have_been_booked` in `crates/cli`.

**Cost.** One more synced write for each copy. A post that is too large, and of which one copy got 5xx, lost its answer or was cut short by a stop, holds up the stream until the receiver takes it or the state file is removed. The log says so. The sender cannot tell that case from a post that was booked, and waiting is better than a credit that is booked twice.
