//! One payment: where it stands, its votes, and its proof.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, BundleRoot, PaymentId, Timestamp, ValidatorIndex, Viewer};
use utoipa::{IntoParams, ToSchema};

use crate::text::{self, Base64};

/// Where a payment stands. Only `confirmed` and `dead` are final, and both come with a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It has not ended yet.
    Pending,
    /// It has a quorum of yeses in one round.
    Confirmed,
    /// It is a cancel, which has no later rounds, and has too many noes for a receipt and too few for a proof of death.
    Contested,
    /// It has a quorum of noes in one round.
    Dead,
    /// It is of format 1, and had too few votes at the upgrade for anyone to have its receipt. There is no proof of that.
    Lapsed,
}

impl State {
    /// Whether it can never change.
    pub fn is_final(self) -> bool {
        matches!(self, Self::Confirmed | Self::Dead)
    }
}

/// A payment and where it stands.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct PaymentStatus {
    /// Its id.
    #[schema(value_type = String)]
    pub id: PaymentId,
    /// Where it stands.
    pub state: State,
    /// The signed payment, in its wire encoding.
    pub payment: Base64,
    /// Who pays.
    #[schema(value_type = String)]
    pub payer: Account,
    /// Who is paid.
    #[schema(value_type = String)]
    pub payee: Account,
    /// Where its range starts.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub offset: u64,
    /// How much it pays.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub amount: u64,
    /// How many validators have voted yes, in any round.
    pub votes: usize,
    /// The round that ended it, or else the highest with a vote.
    #[serde(default)]
    pub round: u32,
    /// How many validators have voted no in that round, or yes for a rival. It is 0 once the payment is confirmed.
    #[serde(default)]
    pub noes: usize,
    /// The median of its first yeses, once confirmed.
    #[schema(value_type = Option<u64>)]
    pub timestamp: Option<Timestamp>,
    /// The start of its sway range.
    #[schema(value_type = u64)]
    pub min: Timestamp,
    /// The end of its sway range, or null while that is unbounded.
    #[schema(value_type = Option<u64>)]
    pub max: Option<Timestamp>,
    /// See the archive's status.
    #[schema(value_type = u64)]
    pub caught_up_to: Timestamp,
    /// If not null, the archive has lost history, and this may be incomplete. See its status.
    #[schema(value_type = Option<u64>)]
    pub horizon: Option<Timestamp>,
    /// Its receipt or proof of death, as a proof file. A lookup gives it, and so does `proof=true`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Base64>,
}

/// What a closed network says of a payment to anyone but its parties and the members. The fields are as in [`PaymentStatus`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are as in the whole status")]
pub struct VeiledStatus {
    pub id: PaymentId,
    pub state: State,
    pub votes: usize,
    #[serde(default)]
    pub round: u32,
    #[serde(default)]
    pub noes: usize,
    pub timestamp: Option<Timestamp>,
    pub min: Timestamp,
    pub max: Option<Timestamp>,
    pub caught_up_to: Timestamp,
    pub horizon: Option<Timestamp>,
}

impl PaymentStatus {
    /// Without its terms and its proof.
    pub fn veiled(&self) -> VeiledStatus {
        let &Self { id, state, votes, round, noes, timestamp, min, max, caught_up_to, horizon, .. } = self;
        VeiledStatus { id, state, votes, round, noes, timestamp, min, max, caught_up_to, horizon }
    }

    /// Whether `viewer` may be shown all of it.
    pub fn is_seen_by(&self, viewer: Viewer) -> bool {
        viewer.sees_account(&self.payer) || viewer.sees_account(&self.payee)
    }
}

/// How to ask where a payment stands.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StatusQuery {
    /// How long to wait for it to end: not at all unless told, and never over 25,000.
    #[param(format = "uint32", maximum = 4294967295u32)]
    pub wait_ms: Option<u32>,
    /// Whether to give its proof, if it has ended.
    pub proof: Option<bool>,
}

/// How long a lookup may take.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct WaitQuery {
    /// How long to wait for the payment to end: not at all unless told, and never over 25,000.
    #[param(format = "uint32", maximum = 4294967295u32)]
    pub wait_ms: Option<u32>,
}

/// The form in which a receipt is wanted.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReceiptQuery {
    /// Whether to pack it. By default it is packed if that makes it smaller, and one that cannot be packed never is.
    pub packed: Option<bool>,
    /// A cut-off. The receipt is then the earliest that the archive holds, and is not packed. If that has a vote from this time or
    /// later, and the archive cannot read all that it was given, the answer is `catching_up`.
    #[param(value_type = Option<u64>)]
    pub before: Option<Timestamp>,
}

/// A payment to look up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Lookup {
    /// The signed payment, in its wire encoding.
    pub payment: Base64,
}

/// A receipt, a proof of death, a release or evidence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Proof {
    /// A proof file, as `tallyline verify` reads it.
    pub proof: Base64,
}

/// The proof that was asked for.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct GivenProof {
    /// A proof file, as `tallyline verify` reads it.
    pub proof: Base64,
    /// Whether the archive has heeded `before`, and so holds no earlier receipt.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub earliest: bool,
}

/// A payment's votes in a form that can be verified, however few they are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Endorsed {
    /// The payment and its yeses of round 0: an `Endorsement`, in its wire encoding.
    pub endorsement: Base64,
}

/// The first yes of each validator that has voted for a payment.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Votes {
    /// The payment.
    pub status: PaymentStatus,
    /// The votes, by validator.
    pub votes: Vec<VoteEntry>,
}

/// One vote.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct VoteEntry {
    /// Who cast it.
    #[schema(value_type = u16)]
    pub validator: ValidatorIndex,
    /// When, by that validator's clock.
    #[schema(value_type = u64)]
    pub timestamp: Timestamp,
    /// The bundle that was stamped.
    #[schema(value_type = String)]
    pub bundle: BundleRoot,
}
