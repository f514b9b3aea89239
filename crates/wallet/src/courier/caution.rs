//! What a courier learns from hedges that turn out to have been needless.
//!
//! If the first copy wins the race, the delay lay with the validators, where every route meets it and every copy
//! adds to it. Such delays come again and again while the quorum needs a struggling machine, and hedging through each
//! makes the next one longer. So for a while only scouts go before a payment has waited longer than those did.

use std::time::Duration;

use tallyline_protocol::Timestamp;

/// However long receipts have taken, this leaves a hedge the other half of a payment's second.
const LONGEST: Duration = Duration::from_millis(500);
/// A delay is remembered for between one and two of these.
const PERIOD: Duration = Duration::from_secs(3);

#[derive(Debug, Default)]
pub(super) struct Caution {
    period_began: Timestamp,
    /// The longest delay in the present period, and in the one before.
    longest: [Duration; 2],
}

impl Caution {
    /// A payment was hedged, but its first copy brought the receipt, after this long.
    pub fn note_needless(&mut self, now: Timestamp, took: Duration) {
        if now.since(self.period_began) >= PERIOD {
            let before =
                if now.since(self.period_began) < 2 * PERIOD { self.longest[0] } else { Duration::ZERO };
            (self.period_began, self.longest) = (now, [Duration::ZERO, before]);
        }
        self.longest[0] = self.longest[0].max(took);
    }

    /// How long a payment may be unanswered without that saying anything against its route.
    pub fn delay(&self, now: Timestamp) -> Duration {
        let periods = (now.since(self.period_began).as_millis() / PERIOD.as_millis()).min(2) as usize;
        let longest = self.longest[..2 - periods].iter().max();
        longest.map_or(Duration::ZERO, |&took| LONGEST.min(took * 3 / 2))
    }
}
