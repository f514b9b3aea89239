//! Taking nothing back. Any start may be from an old or empty disk, and a snapshot leaves no sign of that.
//!
//! A log is *level* once the archive holds all that its validator had when it was first reached. A quorum of level logs has
//! an honest vote for every payment that was confirmed, and against every one that was dead. So whatever the
//! archive once called final has a vote before the *boundary*, which is where the journal ended at that moment.
//!
//! The rest of such a payment's votes may be in the logs that are not level, or, if liars cast them, only at another
//! archive. For as long as those could make it final, the archive says of it that it is catching up. Meanwhile it sends
//! the payment to the validators again, reads the missing logs from the other archives, and asks those for receipts.
//! No time-out ends that. One only lets it answer about everything else. `/ready` also waits for the other archives' receipts.
//!
//! An archive that fails to answer is *excused* once a majority has been copied, this one included unless it began on an empty disk or a backup.
//! It then holds up only the payments that are nearly confirmed, which the validators soon end.
//!
//! A forker may have shown some votes only to this archive, and so nobody may have them any more. A transfer that β more noes
//! would kill is therefore not called pending either. It is open, so the validators soon end it again.
//!
//! A dead payment's own votes may all be in logs that are not level, and its id then looks like one that never existed. Of
//! such an id the archive says that it is catching up until it has the other archives' copies of those logs. From then on
//! it says that it has not seen it, and which logs it lacks, since their validators may never come back.

mod copying;
mod deaths;
mod forks;
mod open;
mod tracking;

use std::time::Duration;

pub(crate) use tracking::{run, until_quorum};

const POLL: Duration = Duration::from_millis(20);
