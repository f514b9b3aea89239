//! The dates of the bank's own payments. Its clock may be wrong, so it learns the time from the validators.
//!
//! It dates a payment with the latest time that it knows to have passed. If that was over an hour ago, the payment dies at
//! once, and its noes tell the time.

use tallyline_protocol::{DeathProof, Quorum, Timestamp};

/// The latest time that noes have shown.
#[derive(Clone, Copy, Debug, Default)]
pub struct Calendar(Timestamp);

impl Calendar {
    /// The date for a payment that follows something which happened at `after`. It changes only when a payment dies of its
    /// deadline, since two copies that are both alive could split the vote.
    pub fn date(&self, after: Timestamp) -> Timestamp {
        self.0.max(after)
    }

    /// Takes the verified proof of death of one of the bank's payments, and says whether its deadline has passed.
    pub fn handle_death(&mut self, quorum: Quorum, proof: &DeathProof) -> bool {
        // Yeses for rivals may be of any age, so only noes count, and only if most of them are honest.
        let mut times: Vec<_> =
            proof.noes.iter().flat_map(|part| &part.votes).map(|vote| vote.timestamp).collect();
        times.sort_unstable();
        let now = times.get(times.len() / 2).filter(|_| times.len() > 2 * quorum.byzantine());
        let Some(&now) = now.filter(|&&now| now > proof.payment.terms.deadline) else { return false };
        if self.0 <= proof.payment.terms.issued_at {
            self.0 = now;
        }
        true
    }
}
