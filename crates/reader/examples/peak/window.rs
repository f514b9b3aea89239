//! TCP's slow start, as Linux has it by default, on a path that loses nothing.

use std::collections::VecDeque;
use std::time::Duration;

use tallyline_protocol::Timestamp;

/// Ten packets.
const FIRST_BYTES: usize = 14_480;
/// A window is halved for each idle spell of this and a round trip.
const IDLE: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Window {
    bytes: usize,
    /// When each piece in flight is acknowledged, and its size.
    in_flight: VecDeque<(Timestamp, usize)>,
    /// The most that has been in flight since the link was last idle.
    most_used: usize,
    sent_at: Timestamp,
}

impl Window {
    /// When the last byte leaves, of so many that are written at `now`.
    pub fn send(&mut self, mut bytes: usize, now: Timestamp, round_trip: Duration) -> Timestamp {
        let mut now = now.max(self.sent_at);
        let idle_spells = now.since(self.sent_at).div_duration_f64(IDLE + round_trip) as u32;
        self.most_used = if idle_spells > 0 { 0 } else { self.most_used };
        self.bytes = FIRST_BYTES.max(self.bytes.checked_shr(idle_spells).unwrap_or(0));
        loop {
            while let Some((_, acknowledged)) = self.in_flight.pop_front_if(|(at, _)| *at <= now) {
                self.bytes = (self.bytes + acknowledged).min(2 * self.most_used).max(self.bytes);
            }
            let used: usize = self.in_flight.iter().map(|(_, bytes)| bytes).sum();
            let piece = bytes.min(self.bytes.saturating_sub(used));
            self.in_flight.extend((piece > 0).then_some((now + round_trip, piece)));
            (self.most_used, self.sent_at, bytes) = (self.most_used.max(used + piece), now, bytes - piece);
            match self.in_flight.front() {
                Some(&(acknowledged_at, _)) if bytes > 0 => now = acknowledged_at,
                _ => return now,
            }
        }
    }
}
