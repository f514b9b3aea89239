//! When a server is asked again. One question is out at a time, and the pauses grow for as long as the answers do not help.

use std::time::Duration;

use tallyline_protocol::Timestamp;

const LONGEST_PAUSE: Duration = Duration::from_secs(4);

/// Something that the payer asks again and again. Times are steady.
#[derive(Clone, Debug, Default)]
pub(crate) struct Question {
    least_pause: Duration,
    asked: u64,
    answered: u64,
    is_wanted: bool,
    /// Since when every answer has left it wanted.
    since: Option<Timestamp>,
    not_before: Timestamp,
}

impl Question {
    pub fn new(least_pause: Duration) -> Self {
        Self { least_pause, ..Self::default() }
    }

    /// Has the question asked. The wish lasts until the next answer.
    pub fn want(&mut self) {
        self.is_wanted = true;
    }

    /// Something has changed, so the next question need not pause.
    pub fn hurry(&mut self) {
        (self.since, self.not_before) = (None, Timestamp::ZERO);
    }

    /// The number of the next question. Only its answer is sure to show what has happened by now.
    pub fn next_serial(&self) -> u64 {
        self.asked + 1
    }

    pub fn has_answered(&self, serial: u64) -> bool {
        self.answered >= serial
    }

    /// For how long it has been asked in vain.
    pub fn age(&self, now: Timestamp) -> Duration {
        now.since(self.since.unwrap_or(now))
    }

    pub fn handle_answer(&mut self, now: Timestamp) {
        (self.answered, self.is_wanted) = (self.asked, false);
        if self.since.is_some() {
            self.not_before = now + (self.age(now) / 8).clamp(self.least_pause, LONGEST_PAUSE);
        }
    }

    /// The number of the question to ask now, if any.
    pub fn poll(&mut self, now: Timestamp) -> Option<u64> {
        if !self.is_wanted && self.answered == self.asked {
            self.since = None;
        }
        self.poll_timeout().filter(|&due| due <= now)?;
        self.since.get_or_insert(now);
        self.asked += 1;
        Some(self.asked)
    }

    pub fn poll_timeout(&self) -> Option<Timestamp> {
        (self.is_wanted && self.answered == self.asked).then_some(self.not_before)
    }
}
