# An audit gave up on an archive that hung up once

Status: fixed

**Found by.** The black box's own tests, on a very busy machine.

**How it showed.** One of about ten audits that ran at once failed with "the peer closed the link", for an archive that was sound.

**Cause.** By reading, an archive hangs up on a read that has waited 5 s for its turn, and on a handshake that takes as long. Which it was is not known.
An audit tried again only on a link that had been lying idle.

**Fix.** It also tries once more when the peer hangs up on a new link.

**Tests.** `audit: an_archive_that_hangs_up_is_asked_once_more`.

**Cost.** A liar can use the second try on a new link too.

**What remains.** An archive that is busy twice in a row still fails an audit that has no other source. The audit says so.
