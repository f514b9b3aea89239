//! A bank's two feeds, and how to verify a page of either.
//!
//! The first has confirmed payments, each for about the same small cost. The second has the *exceptions*, which a payer
//! can make many and large: votes for void payments, and receipts whose votes are spread over many bundles. Each has
//! its own cursor, so no exception holds up an ordinary credit.

use serde::de::{Error as _, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer, Serialize};
use tallyline_poll::Coverage;
use tallyline_protocol::wire::DecodeError;
use tallyline_protocol::{
    Confirmation, Extract, FileError, Network, Payment, PaymentId, ProofError, ProofFile, Timestamp, Void,
    VoidVotes, wire,
};
use utoipa::{IntoParams, ToSchema};

use super::{NamedAccounts, Undecided};
use crate::text::Base64;

/// No honest page comes near this length, in JSON.
pub const MAX_FEED_PAGE_BYTES: usize = 24 << 20;
/// Nor does any have this many proofs or void votes, each of which takes hundreds of bytes.
const MAX_PROOFS: usize = 1 << 16;

/// Asks for the next page of a bank's feed.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FeedQuery {
    /// The cursor of the last page handled. Without it the feed starts at its beginning.
    #[param(pattern = "^([0-9a-f]{1,16}(-[0-9a-f]{1,16}){1,2})?$")]
    pub cursor: Option<String>,
    /// For the feed, the saved cursor of the same archive's exceptions. Without it, a bank may have to read the feed again from its
    /// first exception on, if the archive loses its disk.
    pub exceptions: Option<String>,
    /// How long to wait if there is nothing new: 10,000 unless told, and never over 25,000.
    #[param(format = "uint32", maximum = 4294967295u32)]
    pub wait_ms: Option<u32>,
    /// Whether the feed should only name its payments, for a bank that has their proofs from a delivery node. Exceptions always
    /// come whole.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ids: bool,
    /// Asks for a page that is `fresh`, which may take 2 s more.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub fresh: bool,
    /// With `fresh`: up to 256 of the bank's accounts, about which `undecided` is to tell. It has the first eight bytes of each one's key,
    /// in hex, with nothing between them.
    #[serde(default, with = "crate::text", skip_serializing_if = "NamedAccounts::is_empty")]
    #[param(value_type = Option<String>, pattern = "^([0-9a-fA-F]{16}){0,256}$")]
    pub accounts: NamedAccounts,
}

/// Confirmed payments to and from a bank's accounts, and votes for void payments from them.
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
    /// Whether the validators have shown, since the question came, that the archive is level with a quorum of their logs.
    /// It is false unless that was asked for.
    #[serde(default)]
    pub fresh: bool,
    /// If it is `fresh`: an item for the bank, and for each account that the question named, if that has a payment which the feeds do not list
    /// yet, and which may have been final when the question came.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub undecided: Vec<Undecided>,
    /// Most of the confirmed payments, as an extract in its wire encoding.
    pub extract: Base64,
    /// The receipts of the others, as proof files.
    #[serde(deserialize_with = "bounded")]
    pub proofs: Vec<Base64>,
    /// Votes for dead payments and unconfirmed cancels, in their wire encoding. One that gains votes comes again.
    #[serde(deserialize_with = "bounded")]
    pub void: Vec<Base64>,
    /// If only ids were asked for: the list of them, in its wire encoding.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub named: Option<Base64>,
}

/// What a [`FeedPage`] proves. A lying archive may still repeat or omit payments, or give another bank's.
#[derive(Clone, Debug, Default)]
pub struct Feed {
    /// Every confirmed payment of the page, cancels included.
    pub confirmed: Vec<(Confirmation, Payment)>,
    /// The votes for its void payments.
    pub void: Vec<Void>,
}

/// Why an item of a page proves nothing. Another archive may do better.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum FeedError {
    #[error("an item is damaged: {0}")]
    Damaged(#[from] DecodeError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error(transparent)]
    Proof(#[from] ProofError),
    #[error("a proof is about another account")]
    OtherAccount,
}

impl FeedPage {
    /// The part of history for which the feed speaks, if this page is its last.
    pub fn coverage(&self) -> Coverage {
        Coverage::new(self.horizon, self.caught_up_to, self.fresh)
    }

    /// The payments that it only names.
    pub fn names(&self) -> Result<Vec<PaymentId>, DecodeError> {
        self.named.as_ref().map_or(Ok(Vec::new()), |named| wire::decode(&named.0))
    }

    /// Checks every item of the page, and fails if any does.
    pub fn verify(&self, network: &Network) -> Result<Feed, FeedError> {
        let (feed, errors) = self.verify_each(network);
        errors.first().map_or(Ok(feed), |&error| Err(error))
    }

    /// All that the page proves, and what is wrong with the rest of it.
    pub fn verify_each(&self, network: &Network) -> (Feed, Vec<FeedError>) {
        let mut errors = Vec::new();
        let extract = keep([wire::decode::<Extract>(&self.extract.0)], &mut errors).pop().unwrap_or_default();
        let mut confirmed = keep(extract.verify_each(network), &mut errors);
        let receipt = |proof: &Base64| {
            let receipt = ProofFile::decode(network, &proof.0)?.into_receipt(network)?;
            Ok::<_, FeedError>((receipt.verify(network)?, *receipt.payment()))
        };
        confirmed.extend(keep(self.proofs.iter().map(receipt), &mut errors));
        let void = |votes: &Base64| Ok::<_, FeedError>(wire::decode::<VoidVotes>(&votes.0)?.verify(network)?);
        (Feed { confirmed, void: keep(self.void.iter().map(void), &mut errors) }, errors)
    }
}

/// An empty item takes three bytes to send, and many times that to keep.
pub(super) fn bounded<'de, D: Deserializer<'de>>(input: D) -> Result<Vec<Base64>, D::Error> {
    struct Bounded;
    impl<'de> Visitor<'de> for Bounded {
        type Value = Vec<Base64>;

        fn expecting(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
            write!(f, "a list of at most {MAX_PROOFS} proofs")
        }

        fn visit_seq<A: SeqAccess<'de>>(self, mut items: A) -> Result<Self::Value, A::Error> {
            let mut kept = Vec::new();
            while let Some(item) = items.next_element()? {
                if kept.len() == MAX_PROOFS {
                    return Err(A::Error::invalid_length(MAX_PROOFS + 1, &self));
                }
                kept.push(item);
            }
            Ok(kept)
        }
    }
    input.deserialize_seq(Bounded)
}

fn keep<T>(
    verdicts: impl IntoIterator<Item = Result<T, impl Into<FeedError>>>,
    errors: &mut Vec<FeedError>,
) -> Vec<T> {
    verdicts
        .into_iter()
        .filter_map(|verdict| verdict.map_err(|error| errors.push(error.into())).ok())
        .collect()
}
