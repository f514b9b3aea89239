//! How far a bank's books are complete. Every answer that is read from them needs a [`Knowledge`].

use tallyline_protocol::Timestamp;
use tallyline_service::Problem;

/// How far the books were complete at one moment. Take it before reading them: they only grow, so an answer then never claims to
/// be more complete than it is.
#[derive(Clone, Copy, Debug)]
#[must_use]
pub struct Knowledge {
    /// They may lack payments that were issued by this time.
    pub horizon: Option<Timestamp>,
    /// Whether there is a horizon, and only the feeds of exceptions gave it.
    pub horizon_spares_credits: bool,
    /// See [`Coverage::read_until`](crate::statements::Coverage::read_until).
    pub read_until: Timestamp,
    /// Whether a majority of the archives have been read to their ends since the request came.
    pub is_current: bool,
    /// Whether they have a payment that may be final, and that they cannot list yet.
    pub has_undecided: bool,
}

impl Knowledge {
    /// Fails unless a majority of the archives have been read to their ends since the request came.
    pub fn check_current(&self) -> Result<(), Problem> {
        let reason = "the bank cannot tell yet, since too few archives have just shown it all their payments";
        self.is_current.then_some(()).ok_or_else(|| Problem::unavailable("catching_up", reason))
    }

    /// The answer in place of a `refusal` that rests on what the books do not show.
    pub fn deny(&self, refusal: Problem) -> Problem {
        match (self.check_current(), self.horizon) {
            (Err(problem), _) => problem,
            (_, Some(horizon)) => refusal.with("horizon", horizon),
            (_, None) => refusal,
        }
    }
}
