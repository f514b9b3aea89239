//! How fast one validator answers, and so how long a new bundle would wait for it.
//!
//! That an answer is late shows only when the queue behind it has already grown. So a validator that has been
//! late is watched for a while by Little's law instead: what it holds, over what it has lately got through.
//!
//! One that takes twice as long as it may is *overrun*, and would soon be missing bundles as a straggler. It stays so
//! while its answers are now late and now in time, which is how a queue differs from a route that has grown longer.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_protocol::Timestamp;

use crate::options::{Options, ms};

/// How long a late answer is held against a validator.
const WATCH: Duration = ms(2000);
/// Sparing ends a validator's late answers, and a small shortfall takes this long to bring them back.
const RELAPSE: Duration = ms(8000);
/// Answers come in bursts, so its speed is taken over a few of them.
const SPAN: Duration = ms(200);

/// How well a validator is coping.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Strain {
    None,
    /// It answers, but a new bundle would take about this long.
    Behind(Duration),
    /// It has stopped answering, or its answers do not count.
    Stopped,
}

#[derive(Debug)]
pub(crate) struct Speed {
    spare_after: Duration,
    /// The longest that an answer may take without being late.
    in_time: Duration,
    heard_at: Timestamp,
    watched_until: Timestamp,
    overrun_until: Timestamp,
    /// The sizes of the bundles that it voted on during the last [`SPAN`].
    voted: VecDeque<(Timestamp, usize)>,
}

impl Speed {
    pub fn new(options: &Options) -> Self {
        Self {
            spare_after: ms(options.spare_after_ms),
            // Until it has voted, a long wait may be only its distance.
            in_time: ms(options.straggler_ms.max(options.spare_after_ms)),
            heard_at: Timestamp::ZERO,
            watched_until: Timestamp::ZERO,
            overrun_until: Timestamp::ZERO,
            voted: VecDeque::new(),
        }
    }

    pub fn note_heard(&mut self, now: Timestamp) {
        self.heard_at = now;
    }

    pub fn note_vote(&mut self, now: Timestamp, sent_at: Timestamp, bytes: usize) {
        let took = now.since(sent_at);
        self.in_time = self.in_time.min(self.spare_after.max(took * 3 / 2));
        if took > self.in_time {
            self.watched_until = now + WATCH;
        }
        if took > 2 * self.in_time {
            self.overrun_until = self.overrun_until.max(now + WATCH);
        } else if took <= self.in_time && self.is_overrun(now) {
            self.overrun_until = self.watched_until + RELAPSE;
        }
        while self.voted.pop_front_if(|(at, _)| now.since(*at) > SPAN).is_some() {}
        self.voted.push_back((now, bytes));
    }

    pub fn is_overrun(&self, now: Timestamp) -> bool {
        now < self.overrun_until
    }

    /// Its strain, given that it has left this many bytes unanswered, the oldest since `oldest`.
    pub fn strain(&self, now: Timestamp, oldest: Timestamp, bytes: usize) -> Strain {
        if now.since(oldest.max(self.heard_at)) > self.in_time {
            return Strain::Stopped;
        }
        if now >= self.watched_until && now.since(oldest) <= self.in_time {
            return Strain::None;
        }
        let lately = self.voted.iter().filter(|(at, _)| now.since(*at) <= SPAN).map(|(_, bytes)| bytes);
        let wait = SPAN.mul_f64(bytes as f64 / lately.sum::<usize>().max(1) as f64);
        if wait > self.in_time { Strain::Behind(wait) } else { Strain::None }
    }
}
