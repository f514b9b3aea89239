//! An archive's HTTP API.
//!
//! | Route | Answer |
//! |---|---|
//! | `GET /v1/status` | [`Status`] |
//! | `GET /v1/payments/{id}` | [`PaymentStatus`]; 404 `unknown_payment` |
//! | `GET /v1/payments/{id}/receipt`, `…/death` | [`Proof`]; 404 `unknown_payment`, `not_confirmed`, `not_dead` |
//! | `GET /v1/payments/{id}/votes` | [`Votes`] |
//! | `POST /v1/payments/lookup` | [`Lookup`] → [`PaymentStatus`] with its proof, even if nobody stamped it |
//! | `POST /v1/receipts` | [`Proof`] → [`PaymentStatus`]; the archive takes the receipt as votes |
//! | `GET /v1/accounts/{account}/payments` | [`HistoryQuery`] → [`History`] |
//! | `GET /v1/accounts/{account}/incoming` | [`CursorQuery`] → server-sent `payment` events, each an [`Incoming`] |
//! | `GET /v1/banks/{bank}/feed` | [`FeedQuery`] → [`FeedPage`] |
//! | `GET /v1/bundles/{root}` | [`BundleBody`] |
//! | `GET /v1/validators/{index}/log` | [`LogQuery`] → [`LogPage`] |
//! | `GET /v1/evidence`, `/v1/positions` | [`Accusation`]s, [`Positions`] |
//!
//! Until it has caught up after a start, an archive answers 503 `catching_up` wherever a gap in its knowledge
//! could mislead. Cursors are opaque, and belong to the archive that gave them. One that the archive no longer
//! knows, because its disk was lost or rolled back, resumes from earlier: things may come twice, but never not
//! at all.

use serde::{Deserialize, Serialize};
use tallyline_protocol::wire::DecodeError;
use tallyline_protocol::{
    Account, BankIndex, BundleRoot, Confirmation, DeathProof, Extract, FileError, Network, Payment,
    PaymentId, ProofError, ProofFile, Receipt, Sequence, Timestamp, ValidatorIndex, wire,
};
use utoipa::{IntoParams, ToSchema};

use super::text::{self, Base64};

/// How far an archive has got.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[schema(as = ArchiveStatus)]
pub struct Status {
    /// Whether it has caught up since it started.
    pub ready: bool,
    /// Its clock.
    #[schema(value_type = u64)]
    pub now: Timestamp,
    /// It holds a quorum of validators' logs up to this time.
    #[schema(value_type = u64)]
    pub caught_up_to: Timestamp,
    /// No payment that it has not seen can be confirmed with a timestamp below this.
    #[schema(value_type = u64)]
    pub past_perfect: Timestamp,
    /// Payments confirmed, ever.
    pub confirmed: u64,
    /// Payments found dead, ever.
    pub dead: u64,
    /// Payments confirmed in the last second or so.
    pub payments_per_second: u64,
    /// Bundles with a payment whose fate is still open.
    pub open_bundles: u64,
    /// One entry for each validator.
    pub validators: Vec<ValidatorStatus>,
}

/// What an archive knows of one validator.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorStatus {
    /// Its position in the network file.
    #[schema(value_type = u16)]
    pub index: ValidatorIndex,
    /// Its name there.
    pub name: String,
    /// Whether the archive has a link to it.
    pub connected: bool,
    /// The sequence number of the first record that the archive lacks.
    #[schema(value_type = u64)]
    pub next: Sequence,
    /// The timestamp of the last record held, or 0.
    #[schema(value_type = u64)]
    pub head: Timestamp,
    /// Null if the archive holds the log from its beginning. Otherwise part is lost, and the archive claims nothing
    /// about what the validator stamped before this time.
    #[schema(value_type = Option<u64>)]
    pub whole_since: Option<Timestamp>,
    /// How long ago a record last arrived, or null if none has since the archive started.
    pub lag_ms: Option<u64>,
    /// How far its clock seems ahead of the median validator's. Network delay is part of it.
    pub skew_ms: Option<i64>,
    /// How many gaps it has declared.
    pub gap_count: u64,
    /// The latest of them, oldest first.
    pub gaps: Vec<Gap>,
    /// The kinds of evidence held against it.
    pub evidence: Vec<String>,
}

/// A time in which a validator says it was not receiving.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Gap {
    /// Its last seal before.
    #[schema(value_type = u64)]
    pub from: Timestamp,
    /// Its first seal after.
    #[schema(value_type = u64)]
    pub to: Timestamp,
}

/// Where a payment stands. Only `confirmed` and `dead` are final, and both come with a proof.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum State {
    /// It has no quorum yet.
    Pending,
    /// It has a quorum.
    Confirmed,
    /// Too many validators voted for rivals for it to have a quorum, but too few to prove that.
    Contested,
    /// It can never have a quorum.
    Dead,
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
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub payer: Account,
    /// Who is paid.
    #[serde(with = "text")]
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
    /// How many validators have voted for it.
    pub votes: usize,
    /// The median of its votes, once confirmed.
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
    /// Its receipt or proof of death, as a proof file. Only a lookup gives it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub proof: Option<Base64>,
}

/// A payment to look up.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Lookup {
    /// The signed payment, in its wire encoding.
    pub payment: Base64,
}

/// A receipt, a proof of death or evidence.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Proof {
    /// A proof file, as `tallyline verify` reads it.
    pub proof: Base64,
}

/// The first vote of each validator that has voted for a payment.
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

/// Which of an account's payments to list.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// Every valid payment seen from it, in any state, those whose range ends highest first.
    #[default]
    Outgoing,
    /// Every confirmed payment to it, cancels included, newest first.
    Incoming,
}

/// Asks for a page of an account's history.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct HistoryQuery {
    /// Outgoing unless told.
    #[param(inline)]
    pub direction: Option<Direction>,
    /// The `next` of the page before.
    #[param(pattern = "^([0-9a-f]{1,16}-[0-9a-f]{1,16})?$")]
    pub cursor: Option<String>,
    /// The most payments to give: 50 unless told, and never over 500.
    #[param(format = "uint32", maximum = 4294967295u32)]
    pub limit: Option<u32>,
}

/// A page of an account's history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct History {
    /// The payments. A page may be short, or even empty, without being the last.
    pub payments: Vec<PaymentStatus>,
    /// The cursor of the next page, or null after the last.
    pub next: Option<String>,
    /// See the archive's status.
    #[schema(value_type = u64)]
    pub caught_up_to: Timestamp,
}

/// Where to resume a stream of incoming payments. The header `Last-Event-ID` overrides it.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct CursorQuery {
    /// The id of the last event handled, or `now`. Without it the stream starts at the account's first payment.
    #[param(pattern = "^(now|[0-9a-f]{1,16}-[0-9a-f]{1,16})?$")]
    pub cursor: Option<String>,
}

/// A confirmed payment to an account.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Incoming {
    /// Its id.
    #[schema(value_type = String)]
    pub id: PaymentId,
    /// Resumes the stream after this payment. It is the event's id too.
    pub cursor: String,
    /// Its receipt, as a proof file.
    pub proof: Base64,
}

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
    #[error("evidence has no place in a bank's feed")]
    Evidence,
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
                ProofFile::Evidence(_) => return Err(FeedError::Evidence),
            }
        }
        Ok(feed)
    }
}

/// A bundle.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct BundleBody {
    /// Its payments, in their wire encoding.
    pub body: Base64,
}

/// Asks for part of a validator's log.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LogQuery {
    /// The first sequence number: 0 unless told.
    #[param(format = "uint64", maximum = 18446744073709551615u64)]
    pub from: Option<u64>,
    /// The most records to give: 100 unless told. A page also ends at about half a megabyte.
    #[param(format = "uint32", maximum = 4294967295u32)]
    pub limit: Option<u32>,
}

/// Part of a validator's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LogPage {
    /// Consecutive records, each in its wire encoding.
    pub records: Vec<Base64>,
    /// The sequence number after the last of them.
    #[schema(value_type = u64)]
    pub next: Sequence,
}

/// Evidence against a validator. An archive keeps the first of each kind against each.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Accusation {
    /// The accused.
    #[schema(value_type = u16)]
    pub validator: ValidatorIndex,
    /// The offence.
    pub kind: String,
    /// The evidence, as a proof file.
    pub proof: Base64,
}

/// Each bank's running totals over every confirmed payment. They are for display; a statement is the proof.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Positions {
    /// See the archive's status.
    #[schema(value_type = u64)]
    pub caught_up_to: Timestamp,
    /// One entry for each bank.
    pub banks: Vec<Position>,
}

/// One bank's totals, leaving out payments between its own accounts.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Position {
    /// Its position in the network file.
    #[schema(value_type = u16)]
    pub bank: BankIndex,
    /// Its name there.
    pub name: String,
    /// What its accounts paid to other banks'.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub paid: u128,
    /// What they received from other banks'.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub received: u128,
    /// Received less paid.
    #[serde(with = "text")]
    #[schema(value_type = String)]
    pub net: i128,
}
