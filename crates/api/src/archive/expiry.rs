//! Whether a payment request has expired.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, Amount, Reference};
use utoipa::{IntoParams, ToSchema};

use crate::text::Base64;

/// Names a payment request.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ExpiryQuery {
    /// Who is to be paid.
    #[param(value_type = String, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub payee: Account,
    /// How much.
    #[param(value_type = String, pattern = "^[0-9]{1,19}$")]
    pub amount: Amount,
    /// Its reference, in hex. That holds its expiry.
    #[param(value_type = String, pattern = "^([0-9a-fA-F]{2}){1,90}$")]
    pub reference: Reference,
    /// How long to wait while it is open: not at all unless told, and never over 25,000.
    #[param(format = "uint32", maximum = 4294967295u32)]
    pub wait_ms: Option<u32>,
    /// Whether a statement with no heads is wanted, which the archive gives if nothing has paid this label and amount.
    #[serde(default)]
    pub brief: bool,
}

/// The most requests in one question about many.
pub const MAX_EXPIRIES: usize = 512;

/// One of many requests whose time is up, about which a delivery node asks for its tills.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize, ToSchema)]
pub struct Unpaid {
    /// Who is to be paid.
    #[schema(value_type = String, pattern = "^tl1[02-9ac-hj-np-z]{61}$")]
    pub payee: Account,
    /// How much.
    #[schema(value_type = u64)]
    pub amount: Amount,
    /// Its reference, in hex.
    #[schema(value_type = String, pattern = "^([0-9a-fA-F]{2}){1,90}$")]
    pub reference: Reference,
}

/// What one archive says of a payment request.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(tag = "state", rename_all = "snake_case")]
pub enum RequestState {
    /// Nothing can pay it any more. Believe that once a majority of the archives say so.
    Expired {
        /// The archive's `SignedExpiry`, in its wire encoding.
        statement: Base64,
    },
    /// A right payment is confirmed.
    Paid {
        /// Its receipt, as a proof file.
        proof: Base64,
    },
    /// The archive cannot say yet.
    Open {
        /// Why not.
        waits_for: Awaited,
    },
}

/// What keeps a request open at an archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Awaited {
    /// Fewer than a quorum of the validators' logs have passed the expiry.
    Validators,
    /// A right payment has not ended.
    Payment,
    /// The archive has not caught up since it started.
    CatchingUp,
    /// The archive lacks parts of too many logs. Another may have them.
    History,
}
