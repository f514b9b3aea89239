//! Questions about remembered payments. `None` means only that this reader cannot say, never that a payment
//! does not exist.

use tallyline_protocol::{DeathProof, Order, PaymentId, Receipt, Sway, Timestamp};

use super::View;
use super::entry::Phase;
use super::memory::EntryKey;
use crate::Timing;

/// What has become of a payment. See the [`crate::Event`]s of the same names.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[allow(missing_docs, reason = "documented on `Event`")]
pub enum State {
    Pending,
    Contested,
    Confirmed(Timing),
    Dead,
}

/// All that a reader can say of a payment at this moment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Status {
    /// As last reported, but with the timing that the votes and heads give now.
    pub state: State,
    /// Where its timestamp lies, or would if it were confirmed.
    pub sway: Sway,
    /// How many validators have voted for it.
    pub votes: usize,
}

impl View {
    /// The status of a payment that has a vote or is dead.
    pub fn status(&self, id: &PaymentId) -> Option<Status> {
        let key = self.reported(id)?;
        let entry = &self.memory[key];
        let (timestamp, sway) = self.reckon(entry.home, &[key])[0];
        let state = match (entry.phase, timestamp) {
            (Phase::Confirmed, Some(timestamp)) => {
                State::Confirmed(Timing { timestamp, sway, ..entry.timing() })
            }
            (Phase::Dead, _) => State::Dead,
            (Phase::Contested, _) => State::Contested,
            _ => State::Pending,
        };
        Some(Status { state, sway, votes: self.memory.votes(key).iter().flatten().count() })
    }

    /// How `first` stands to `second`.
    pub fn order(&self, first: &PaymentId, second: &PaymentId) -> Option<Order> {
        Some(self.status(first)?.sway.order(&self.status(second)?.sway))
    }

    /// The time of each validator's first vote for a payment.
    pub fn votes(&self, id: &PaymentId) -> Option<Vec<Option<Timestamp>>> {
        self.reported(id).map(|key| self.memory.votes(key))
    }

    /// The receipt of a confirmed payment.
    pub fn receipt(&self, id: &PaymentId) -> Option<Receipt> {
        let key = self.reported(id).filter(|&key| self.memory[key].phase == Phase::Confirmed)?;
        Some(Receipt(self.memory.endorsement(key, self.network.quorum().size())))
    }

    /// The proof that a payment is dead, with all the votes for its rivals that are remembered.
    pub fn death_proof(&self, id: &PaymentId) -> Option<DeathProof> {
        let key = self.reported(id)?;
        let is_proved =
            self.memory.votes_against(key).iter().flatten().count() >= self.network.quorum().fatal();
        is_proved.then(|| self.memory.death(key).proof())
    }

    /// The last past-perfect time reported.
    pub fn past_perfect(&self) -> Timestamp {
        self.heads.reported()
    }

    /// The time at or below which a newly seen payment is historical.
    pub fn horizon(&self) -> Timestamp {
        self.heads.horizon()
    }

    /// About how much memory the remembered payments and votes take.
    pub fn memory_bytes(&self) -> usize {
        self.memory.bytes()
    }

    fn reported(&self, id: &PaymentId) -> Option<EntryKey> {
        self.memory
            .entry_of(id)
            .filter(|&key| !matches!(self.memory[key].phase, Phase::Doubtful | Phase::Unlisted))
    }
}
