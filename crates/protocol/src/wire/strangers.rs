//! What a closed network's links give a stranger. Servers pass every answer through here.
//!
//! Each message is named, with no catch-all, so a new one does not compile until it has been put on one side or the other.
//! Gateways need no such list: they tell a wallet only ids, places and votes, and only of the payments that it has sent.

use super::{FromArchive, FromValidator};
use crate::network::Network;

impl FromValidator {
    /// The message as a stranger gets it.
    #[must_use]
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn veiled(self, network: &Network) -> Self {
        match self {
            Self::Body(root, body) => Self::Body(root, body.and_then(|body| body.veiled(network))),
            Self::Welcome { .. }
            | Self::Answer(_)
            | Self::Rejected(..)
            | Self::Record(_)
            | Self::Pruned(_)
            | Self::Lost(_)
            | Self::Places(..)
            | Self::Voted(..)
            | Self::Declined(..) => self,
        }
    }
}

impl FromArchive {
    /// The message as a stranger gets it, unless it is for members alone.
    #[deny(clippy::wildcard_enum_match_arm)]
    pub fn veiled(self, network: &Network) -> Option<Self> {
        match self {
            Self::Body(root, body) => Some(Self::Body(root, body.and_then(|body| body.veiled(network)))),
            Self::Receipts(receipts, bodies) => Some(Self::VeiledReceipts(
                receipts.iter().filter_map(|receipt| receipt.veiled(network)).collect(),
                bodies.iter().filter_map(|body| body.veiled(network)).collect(),
            )),
            Self::NewestSeal(_)
            | Self::NewestVote(_)
            | Self::Heads(_)
            | Self::Records(_)
            | Self::Lost(_)
            | Self::FirstHeld(_)
            | Self::Branches { .. }
            | Self::VeiledReceipts(..) => Some(self),
            Self::Imported { .. }
            | Self::Deaths(..)
            | Self::Confirmed { .. }
            | Self::Parcels(_)
            | Self::End(_) => None,
        }
    }
}
