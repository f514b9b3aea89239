//! A bank's feed, and how to verify a page of it.

use serde::{Deserialize, Serialize};
use tallyline_protocol::wire::DecodeError;
use tallyline_protocol::{
    Confirmation, DeathProof, Extract, FileError, Network, Payment, ProofError, ProofFile, Receipt,
    Timestamp, wire,
};
use utoipa::{IntoParams, ToSchema};

use crate::api::text::Base64;

/// Asks for the next page of a bank's feed.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FeedQuery {
    /// The cursor of the last page handled. Without it the feed starts at its beginning.
    #[param(pattern = "^([0-9a-f]{1,16}-[0-9a-f]{1,16})?$")]
    pub cursor: Option<String>,
    /// How long to wait if there is nothing new: 10,000 unless told, and never over 25,000.
    #[param(format = "uint32", maximum = 4294967295u32)]
    pub wait_ms: Option<u32>,
}

/// Confirmed payments to a bank's accounts, and dead payments from them.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct FeedPage {
    /// Where the next page starts. Save it together with the effects of this one.
    pub cursor: String,
    /// Whether the next page is ready now.
    pub more: bool,
    /// See the archive's status.
    #[schema(value_type = u64)]
    pub caught_up_to: Timestamp,
    /// If not null, the archive has lost history, and this may be incomplete. See its status.
    #[schema(value_type = Option<u64>)]
    pub horizon: Option<Timestamp>,
    /// Most of the confirmed payments, as an extract in its wire encoding.
    pub extract: Base64,
    /// Proof files: proofs of death, and receipts for cancels and for payments known only by their receipt.
    pub proofs: Vec<Base64>,
}

/// A [`FeedPage`] whose proofs all hold. A lying archive may still repeat or omit payments, or give another bank's.
#[derive(Clone, Debug, Default)]
pub struct Feed {
    /// Every confirmed payment of the page, cancels included.
    pub confirmed: Vec<(Confirmation, Payment)>,
    /// The receipts of those that are cancels, which refunds need.
    pub cancels: Vec<Receipt>,
    /// The dead payments, each with every vote for a rival that the archive holds.
    pub dead: Vec<DeathProof>,
}

/// Why a [`FeedPage`] proves nothing. Another archive may do better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum FeedError {
    #[error("the extract is damaged: {0}")]
    Extract(#[from] DecodeError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("only receipts and proofs of death have a place in a bank's feed")]
    OtherProof,
}

impl FeedPage {
    /// Checks every proof of the page.
    pub fn verify(&self, network: &Network) -> Result<Feed, FeedError> {
        let confirmed = wire::decode::<Extract>(&self.extract.0)?.verify(network)?;
        let mut feed = Feed { confirmed, ..Feed::default() };
        for proof in &self.proofs {
            match ProofFile::decode(network, &proof.0)? {
                ProofFile::Receipt(receipt) => {
                    feed.confirmed.push((receipt.verify(network)?, *receipt.payment()));
                    feed.cancels.extend(receipt.payment().terms.is_self_payment().then_some(receipt));
                }
                ProofFile::Death(proof) => {
                    proof.verify(network)?;
                    feed.dead.push(proof);
                }
                ProofFile::Evidence(_) | ProofFile::Refund(_) | ProofFile::Packed(_) => {
                    return Err(FeedError::OtherProof);
                }
            }
        }
        Ok(feed)
    }
}
