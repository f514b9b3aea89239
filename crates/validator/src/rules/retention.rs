//! How much of the log may be dropped.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_chain::{Error, History};
use tallyline_protocol::Sequence;

/// The log's length is noted at most this often in one retention time.
const NOTES: u32 = 1024;

/// Decides which entries are old enough to drop.
///
/// Seals' timestamps tell that across restarts. But they stand still after a clock's leap is corrected, so the uptime counts too.
pub struct Retention {
    time: Duration,
    /// How long the log was at each of these uptimes.
    lengths: VecDeque<(Duration, Sequence)>,
    /// The entries before this were published a whole retention time ago, by the uptime.
    aged: Sequence,
}

impl Retention {
    /// Keeps entries for at least `time`, while there is room.
    pub fn new(time: Duration) -> Self {
        Self { time, lengths: VecDeque::new(), aged: Sequence(0) }
    }

    /// The entries before the result are behind the checkpoint, `archived` by a majority, and past the retention time. When a
    /// disk is `short_of_room`, what the archives hold goes whatever its age, since keeping it would stop the validator.
    pub fn prunable(
        &mut self,
        history: &History,
        published: Sequence,
        uptime: Duration,
        archived: Option<Sequence>,
        short_of_room: bool,
    ) -> Result<Sequence, Error> {
        self.age(published, uptime);
        // An unsigned entry may yet be dropped, so only a published one's checkpoint can be relied on.
        let newest = history.head(Sequence(published.0 - 1))?;
        let expired = match archived {
            Some(_) if short_of_room => published,
            _ => history.last_before(newest.header.timestamp - self.time, published)?.max(self.aged),
        };
        Ok(newest.replay_from.min(expired).min(archived.unwrap_or(published)))
    }

    fn age(&mut self, published: Sequence, uptime: Duration) {
        if self.lengths.back().is_none_or(|&(at, _)| uptime.saturating_sub(at) >= self.time / NOTES) {
            self.lengths.push_back((uptime, published));
        }
        while let Some((_, length)) =
            self.lengths.pop_front_if(|(at, _)| uptime.saturating_sub(*at) > self.time)
        {
            self.aged = length;
        }
    }
}
