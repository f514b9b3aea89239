//! Notices a second copy of the validator while this one is still catching up.
//!
//! The witness serves only its newest link. A copy that is starting takes the link, the running copy takes it
//! back before the first has caught up, and so on for ever: safe, since only one signs, but nobody would be told.

use tallyline_chain::Extent;
use tallyline_protocol::Sequence;

use super::ReconcileError;

/// Once could be the witness being restored from a backup.
const SIGHTINGS: u8 = 3;

/// Watches the witness's log from one comparison to the next.
#[derive(Debug, Default)]
pub struct RivalWatch {
    witness_reach: Option<Sequence>,
    sightings: u8,
}

impl RivalWatch {
    /// Takes what the two copies hold as a comparison begins. Fails if the witness keeps getting entries that
    /// this validator does not have, and so cannot have sent.
    pub fn handle_extents(&mut self, local: Extent, witness: Extent) -> Result<(), ReconcileError> {
        let before = self.witness_reach.replace(witness.reach());
        self.sightings += u8::from(before.is_some_and(|before| witness.reach() > before.max(local.reach())));
        if self.sightings < SIGHTINGS { Ok(()) } else { Err(ReconcileError::Fenced(local.reach())) }
    }
}
