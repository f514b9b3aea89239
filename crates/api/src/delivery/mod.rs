//! Receipts for tills and banks. Delivery nodes and archives serve the same routes.
//!
//! | Route | Answer |
//! |---|---|
//! | `GET /v1/accounts/{account}/receipts` | [`StreamQuery`] → an endless stream of [`Page`]s |
//! | `GET /v1/banks/{bank}/receipts` | The same, from a delivery node only. An archive has the bank's feed. |
//! | `POST` to either | Up to [`MAX_WANTED`] ids, end to end → one [`Page`] with the receipts of the first few that are held |
//! | `GET /v1/accounts/{account}/expiry` | [`ExpiriesQuery`] → [`Expiries`], from a delivery node only |
//! | `GET /v1/parcels` | From a delivery node, a stream that names the first payment of each parcel that it has sent out |
//! | `POST /v1/parcels` | To an archive, one [`Parcel`] of up to [`MAX_HANDED_IN`] payments that it has not named |
//!
//! A page is a big-endian `u32` length, and then that many bytes in the wire encoding. Cursors belong to the server that gave them.

mod batches;
mod checking;
mod recent;
mod source;

use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::Version;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
pub use batches::{BATCHED_AT_ONCE, Batches, Threads};
pub use checking::Checker;
use futures_util::{Stream, StreamExt};
pub use recent::RecentIds;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
pub use source::{PageDecoder, Pages, Source};
use tallyline_protocol::{
    Account, Amount, BankIndex, DeliveryInfo, Network, Parcel, PaymentId, Reference, Terms, wire,
};
use tallyline_service::Problem;
pub use tallyline_service::http::PAGES;
use utoipa::{IntoParams, ToSchema};

use crate::text::Base64;

/// The most ids on one page, and in one request for receipts.
pub const MAX_WANTED: usize = wire::MAX_RECEIPT_REQUESTS;
/// The most payments in a parcel that is handed in to an archive.
pub const MAX_HANDED_IN: usize = 64;
/// A server adds no parcel to a page that has reached this length.
pub const FULL_PAGE_BYTES: usize = 512 << 10;
/// No honest page comes near this length.
pub const MAX_PAGE_BYTES: usize = 4 << 20;
/// How long a server may take to begin an answer, or to go on with one.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// How long the source of proofs has to bring a payment that another source has named.
pub const GRACE: Duration = Duration::from_millis(200);
/// The same if an archive has named it. A delivery node first waits for the gateway, and then fetches it for all its clients.
pub const ARCHIVE_GRACE: Duration = Duration::from_millis(800);

/// Whose receipts a stream carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Audience {
    /// An account's tills get what others pay it, but for its bank's deposits.
    Account(Account),
    /// A bank gets every payment from or to its accounts.
    Bank(BankIndex),
    /// The other delivery nodes get the id of each parcel's first payment.
    Nodes,
}

/// Where a stream starts, and what it carries.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StreamQuery {
    /// The cursor of the last page handled. Without it an archive starts at the account's first payment, and a delivery
    /// node with the ids of the last few seconds.
    #[param(pattern = "^([0-9a-f]{1,16}(-[0-9a-f]{1,16}){1,2})?$")]
    pub cursor: Option<String>,
    /// Whether to send only the payments' ids.
    #[serde(default)]
    pub ids: bool,
    /// With `ids`, the link key of the delivery node that sends the client its proofs. A node then also sends the proofs with
    /// which that one is late.
    pub lead: Option<String>,
}

/// Names one of an account's payment requests.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ExpiriesQuery {
    /// How much it asks for.
    #[param(value_type = String, pattern = "^[0-9]{1,19}$")]
    pub amount: Amount,
    /// Its reference, in hex.
    #[param(value_type = String, pattern = "^([0-9a-fA-F]{2}){1,90}$")]
    pub reference: Reference,
}

/// What a delivery node has got from the archives about one request.
#[derive(Clone, Debug, Default, Serialize, Deserialize, ToSchema)]
pub struct Expiries {
    /// Each is a `SignedExpiry` in its wire encoding, which the node has not checked.
    pub statements: Vec<Base64>,
}

/// Some of an audience's confirmed payments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Page {
    /// Those that come with their votes.
    pub parcels: Vec<Parcel>,
    /// Those that are only named.
    pub ids: Vec<PaymentId>,
    /// Resumes the stream after this page.
    pub cursor: String,
    /// Whether the server may have more already. An archive that is catching up always says so.
    pub more: bool,
    /// Whether a delivery node no longer holds all that came between the last cursor and this page. The archives do.
    pub gap: bool,
}

/// Stands for raw bytes in an OpenAPI document.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
pub struct Binary(pub Vec<u8>);

impl Audience {
    /// All who get a payment with these terms.
    pub fn of(terms: &Terms) -> [Option<Self>; 3] {
        let Terms { payer, payee, .. } = *terms;
        let is_a_taking = payer != payee && payer != Account::treasury(payee.bank);
        [
            is_a_taking.then_some(Self::Account(payee)),
            Some(Self::Bank(payee.bank)),
            (payer.bank != payee.bank).then_some(Self::Bank(payer.bank)),
        ]
    }

    /// Whether it gets a payment with these terms.
    pub fn gets(self, terms: &Terms) -> bool {
        Self::of(terms).contains(&Some(self))
    }

    /// The network's delivery nodes, in the order in which this audience tries them. So audiences spread evenly over the
    /// nodes, and so do those of a node that fails.
    pub fn nodes(self, network: &Network) -> Vec<&DeliveryInfo> {
        let (mut nodes, path) = (Vec::from_iter(&network.file().delivery), self.path());
        nodes.sort_by_cached_key(|node| Sha256::digest(format!("{}{path}", node.http)));
        nodes
    }

    fn path(self) -> String {
        match self {
            Self::Account(account) => format!("/v1/accounts/{account}/receipts"),
            Self::Bank(bank) => format!("/v1/banks/{bank}/receipts"),
            Self::Nodes => "/v1/parcels".to_owned(),
        }
    }
}

impl Page {
    /// Whether it has no payment.
    pub fn is_empty(&self) -> bool {
        self.parcels.is_empty() && self.ids.is_empty()
    }

    fn append(&mut self, later: Self) {
        self.parcels.extend(later.parcels);
        self.ids.extend(later.ids);
        (self.cursor, self.more, self.gap) = (later.cursor, later.more, self.gap || later.gap);
    }

    /// The page with its length in front.
    pub fn encode(&self) -> Bytes {
        let parcels = self.parcels.iter().map(|parcel| parcel.bytes() + 3 * parcel.payments.len() + 8);
        let room = parcels.sum::<usize>() + size_of_val(&self.ids[..]) + self.cursor.len() + 16;
        wire::encode_frame(self, room)
    }

    /// The answer that sends these pages as they come. The next is made only once the client has room for it.
    ///
    /// It is HTTP/1.0, so that it has no chunks. HTTP clients hand over one chunk for each turn of their event loop, and a busy
    /// shop in a busy process gets more pages than turns.
    pub fn stream(pages: impl Stream<Item = Self> + Send + 'static) -> Response {
        let body = Body::from_stream(pages.map(|page| Ok::<_, std::convert::Infallible>(page.encode())));
        let mut answer = ([(CONTENT_TYPE, PAGES)], body).into_response();
        *answer.version_mut() = Version::HTTP_10;
        answer
    }
}

impl IntoResponse for Page {
    fn into_response(self) -> Response {
        ([(CONTENT_TYPE, PAGES)], self.encode()).into_response()
    }
}

/// The ids in the body of a request for receipts.
pub fn wanted(body: &[u8]) -> Result<Vec<PaymentId>, Problem> {
    match body.as_chunks() {
        (ids, []) if ids.len() <= MAX_WANTED => Ok(ids.iter().copied().map(PaymentId).collect()),
        _ => Err(Problem::bad_request(
            "malformed",
            format!("send up to {MAX_WANTED} ids of 32 bytes each, end to end"),
        )),
    }
}
