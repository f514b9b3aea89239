//! Receipts as a closed network shows them to a stranger.

use serde::{Deserialize, Serialize};

use crate::network::Network;
use crate::proof_error::ProofError;
use crate::receipt::{Confirmation, Part, Receipt};
use crate::stamp::Choice;
use crate::units::Round;
use crate::veil::Veil;
use crate::vote::Vote;

/// A receipt with a veil in place of its payment. A quorum has honest voters, who have checked the payment.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct VeiledReceipt {
    /// What it is for.
    pub veil: Veil,
    /// Its votes, by bundle.
    pub parts: Vec<Part>,
}

impl Receipt {
    /// What a stranger gets in its place, unless it is of format 1.
    pub fn veiled(&self, network: &Network) -> Option<VeiledReceipt> {
        Some(VeiledReceipt { veil: Veil::of(network, self.payment())?, parts: self.0.parts.clone() })
    }
}

impl VeiledReceipt {
    /// Checks that the payment has a quorum.
    pub fn verify(&self, network: &Network) -> Result<Confirmation, ProofError> {
        let id = self.veil.id();
        let votes = || self.parts.iter().flat_map(|part| &part.votes);
        let round = votes().next().map_or(Round::FIRST, Vote::round);
        let timestamps = Part::verify_all(network, &id, &self.parts, Choice::Yes)?;
        network.check_retirements(self.veil.issued_at, votes().map(Vote::signer))?;
        Confirmation::from_checked_votes(network.quorum(), id, round, &timestamps)
    }
}
