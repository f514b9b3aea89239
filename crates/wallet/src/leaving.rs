//! How long a program that has made one payment stays open for the work that follows it.

use std::time::{Duration, Instant};

use tallyline_protocol::PROMISED;

use crate::Wallet;

/// All that an archive or a bank which hangs can add to a command. The payment has been shown by then.
pub const HAND_OVER: Duration = Duration::from_millis(500);

/// Once one archive has the receipt, no other keeps a payment that was in time beyond this age. That leaves time to start and to exit.
const LEAVE_BY: Duration = Duration::from_millis(850);

/// How long a command that `began` then may stay for work in the background.
pub fn time_to_linger(began: Instant) -> Duration {
    let age = began.elapsed();
    if age < PROMISED { LEAVE_BY.saturating_sub(age) } else { HAND_OVER }
}

impl Wallet {
    /// Does what is left after a payment that `began` then, before the program exits. After an ordinary one that is nothing.
    /// Says whether every archive has the proofs that the wallet owes it.
    pub async fn linger(&self, began: Instant) -> bool {
        self.finish_errands(HAND_OVER, time_to_linger(began)).await
    }
}
