//! How fast a backlog may drain.
//!
//! The [window](super::window) sees only as far as the validators, but each payment also costs delivery nodes, tills, banks and archives. All that
//! a gateway knows of those is what they have carried before. So new payments and the backlog together get a quarter more than that.

use std::time::Duration;

use parking_lot::Mutex;
use tallyline_relay::INTERVAL;
use tokio::time::{Instant, sleep_until};

/// What all gateways together may always drain in a second.
const LEAST_PER_S: usize = 1000;
const SECOND: Duration = Duration::from_secs(1);

pub(crate) struct Pace {
    least_per_s: usize,
    state: Mutex<State>,
}

struct State {
    /// How many new payments have come in the second that `began` then, in the one before, and in the busiest.
    began: Instant,
    present: usize,
    last: usize,
    busiest: usize,
    booked_until: Instant,
}

impl Pace {
    /// The pace of one gateway, in a network that has this many `gateways`.
    pub fn among(gateways: usize) -> Self {
        Self::at_least(LEAST_PER_S.div_ceil(gateways.max(1)))
    }

    pub fn at_least(least_per_s: usize) -> Self {
        let (began, booked_until) = (Instant::now(), Instant::now());
        Self { least_per_s, state: State { began, present: 0, last: 0, busiest: 0, booked_until }.into() }
    }

    pub fn handle_new(&self, payments: usize) {
        let mut state = self.state.lock();
        state.pass(Instant::now());
        state.present += payments;
    }

    /// Waits until one more payment of the backlog may go, and says whether it had to.
    pub async fn wait(&self) -> bool {
        let now = Instant::now();
        let at = {
            let mut state = self.state.lock();
            state.pass(now);
            let spare = (state.busiest * 5 / 4 - state.last).max(self.least_per_s);
            state.booked_until = state.booked_until.max(now) + SECOND.div_f64(spare as f64);
            // The payments of one interval go together, and so share a bundle.
            state.booked_until - INTERVAL
        };
        if at > now {
            sleep_until(at).await;
        }
        at > now
    }
}

impl State {
    fn pass(&mut self, now: Instant) {
        if now >= self.began + SECOND {
            self.last = (self.present as f64 / (now - self.began).as_secs_f64()) as usize;
            (self.began, self.present, self.busiest) = (now, 0, self.busiest.max(self.last));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of a backlog go in the second after those that had so many new payments.
    async fn drained_after(seconds: &[usize]) -> usize {
        let pace = Pace::among(10);
        for &payments in seconds {
            pace.handle_new(payments);
            tokio::time::sleep(SECOND).await;
        }
        let (began, mut drained) = (Instant::now(), 0);
        while began.elapsed() < SECOND - INTERVAL {
            pace.wait().await;
            drained += 1;
        }
        drained
    }

    #[tokio::test(start_paused = true)]
    async fn the_backlog_gets_what_new_payments_leave_of_a_quarter_more_than_the_busiest_second() {
        for (seconds, spare) in [(&[][..], 100), (&[4000, 4000], 1000), (&[4000, 1000], 4000)] {
            let drained = drained_after(seconds).await;
            assert!(drained.abs_diff(spare) <= spare / 50, "{drained} after {seconds:?}");
        }
    }
}
