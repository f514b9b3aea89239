//! The points of an account's line that are spent or released, with the proofs.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, Kind, Network, Offset, ProofError, ProofFile, Receipt, Release};
use utoipa::{IntoParams, ToSchema};

use super::FeedError;
use super::feed::bounded;
use crate::text::{self, Base64};

/// Asks for the proofs of an account's points from one on.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SettledQuery {
    /// The first point: 0 unless told.
    #[param(value_type = Option<String>, pattern = "^[0-9]{1,19}$")]
    pub from: Option<Offset>,
}

/// Asks for an account's receipts of format 1.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OldReceiptsQuery {
    /// The `to` of the page before.
    #[param(value_type = Option<String>, pattern = "^[0-9]{1,19}$")]
    pub from: Option<Offset>,
}

/// Proofs that between them cover every point from the one asked for up to `to`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Settled {
    /// Receipts and releases, as proof files, the lowest first.
    #[serde(deserialize_with = "bounded")]
    pub proofs: Vec<Base64>,
    /// The first point that they do not cover.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub to: u64,
    /// Whether to ask again from there. If not, the archive holds no proof for that point.
    pub more: bool,
}

/// What one proof of a [`Settled`] page shows.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Settlement {
    /// A confirmed payment. If it is a cancel, its range is released.
    Spent(Box<Receipt>),
    /// Released points.
    Released(Release),
}

/// The answer to a release that was handed in.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Filed {
    /// Whose points it releases.
    #[schema(value_type = String)]
    pub account: Account,
}

impl Settled {
    /// Checks every proof, and that it is about the present line of `account`. A liar may still leave points out.
    pub fn verify(&self, network: &Network, account: &Account) -> Result<Vec<Settlement>, FeedError> {
        let verify = |proof: &Base64| {
            let (payer, settlement) = match ProofFile::decode(network, &proof.0)? {
                ProofFile::Release(proof) => {
                    let release = proof.verify(network)?;
                    (release.account(), Settlement::Released(release))
                }
                other => {
                    let receipt = other.into_receipt(network)?;
                    receipt.verify(network)?;
                    if receipt.payment().terms.kind() == Kind::Old {
                        return Err(ProofError::OldFormat.into());
                    }
                    (receipt.payment().terms.payer, Settlement::Spent(Box::new(receipt)))
                }
            };
            if payer == *account { Ok(settlement) } else { Err(FeedError::OtherAccount) }
        };
        self.proofs.iter().map(verify).collect()
    }
}
