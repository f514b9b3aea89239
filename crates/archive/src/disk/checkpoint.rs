//! A checkpoint: how far the index on disk goes, and the little state that lives only in memory. It is saved in one
//! step with the rows.

use serde::{Deserialize, Serialize};
use tallyline_protocol::NetworkId;

use crate::address::Address;
use crate::disk::summary::Summary;

#[derive(Serialize, Deserialize)]
pub(crate) struct Checkpoint {
    pub network: NetworkId,
    /// Replay starts at its end.
    pub summary: Summary,
    /// The bundles in the review queue.
    pub open: Vec<Address>,
}
