//! Receipts for tills and banks. Delivery nodes and archives serve the same routes.
//!
//! | Route | Answer |
//! |---|---|
//! | `GET /v1/accounts/{account}/receipts` | [`StreamQuery`] → an endless stream of [`Page`]s |
//! | `GET /v1/banks/{bank}/receipts` | The same, from a delivery node only. An archive has the bank's feed. |
//! | `POST` to either | Up to [`MAX_WANTED`] ids, end to end → one [`Page`] with the receipts of the first few that are held |
//!
//! A page is a big-endian `u32` length, and then that many bytes in the wire encoding. Cursors belong to the server that gave them.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures_util::future::try_join_all;
use futures_util::{Stream, StreamExt};
use reqwest::header::CONNECTION;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};
use tallyline_protocol::{
    Account, BankIndex, DeliveryInfo, Network, OpenParcel, Parcel, ParcelError, PaymentId, Terms,
    VerifiedParcel, wire,
};
use tokio::task::spawn_blocking;
use tokio::time::timeout;
use utoipa::{IntoParams, ToSchema};

use super::BINARY;
use super::archive::{KEEP_ALIVE, MAX_CURSOR_BYTES};
use super::client::{self, CallError};
use crate::Problem;

/// The content type of a run of pages.
pub const PAGES: &str = "application/vnd.tallyline.pages";
/// The most ids on one page, and in one request for receipts.
pub const MAX_WANTED: usize = wire::MAX_RECEIPT_REQUESTS;
/// A server adds no parcel to a page that has reached this length.
pub const FULL_PAGE_BYTES: usize = 512 << 10;
/// No honest page comes near this length.
pub const MAX_PAGE_BYTES: usize = 4 << 20;
/// How long a server may take to begin an answer, or to go on with one.
pub const PATIENCE: Duration = Duration::from_secs(3);
/// How long the source of proofs has to bring a payment that another source has named.
pub const GRACE: Duration = Duration::from_millis(200);
/// Checking this much takes a millisecond or two, which is not worth another thread.
const QUICK_CHECK_BYTES: usize = 64 << 10;
const CHECKING_THREADS: usize = 4;

/// Whose receipts a stream carries.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Audience {
    /// An account's tills get what others pay it, but for its bank's deposits.
    Account(Account),
    /// A bank gets every payment from or to its accounts.
    Bank(BankIndex),
}

/// Where a stream starts, and what it carries.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StreamQuery {
    /// The cursor of the last page handled. Without it an archive starts at the account's first payment, and a delivery
    /// node with the ids of the last few seconds.
    #[param(pattern = "^([0-9a-f]{1,16}-[0-9a-f]{1,16})?$")]
    pub cursor: Option<String>,
    /// Whether to send only the payments' ids.
    #[serde(default)]
    pub ids: bool,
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

/// One server, as a source of one audience's receipts.
#[derive(Clone, Copy, Debug)]
pub struct Source<'a> {
    /// Makes the requests.
    pub http: &'a reqwest::Client,
    /// The server's base URL.
    pub url: &'a str,
    /// Whose receipts.
    pub audience: Audience,
}

/// Cuts bytes into pages, however the network has cut them.
#[derive(Debug, Default)]
pub struct PageDecoder {
    unread: Bytes,
    /// The start of a page that has not come whole.
    partial: Vec<u8>,
}

/// An open stream.
#[derive(Debug)]
pub struct Pages {
    response: reqwest::Response,
    decoder: PageDecoder,
    /// How long the server may be silent.
    patience: Duration,
}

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
        }
    }
}

impl Page {
    /// Whether it has no payment.
    pub fn is_empty(&self) -> bool {
        self.parcels.is_empty() && self.ids.is_empty()
    }

    /// The page with its length in front.
    pub fn encode(&self) -> Bytes {
        let parcels = self.parcels.iter().map(|parcel| parcel.bytes() + 3 * parcel.payments.len() + 8);
        let room = parcels.sum::<usize>() + size_of_val(&self.ids[..]) + self.cursor.len() + 16;
        wire::encode_frame(self, room)
    }

    /// The answer that sends these pages as they come. The next is made only once the client has room for it.
    pub fn stream(pages: impl Stream<Item = Self> + Send + 'static) -> Response {
        let body = Body::from_stream(pages.map(|page| Ok::<_, std::convert::Infallible>(page.encode())));
        ([(CONTENT_TYPE, PAGES)], body).into_response()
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

/// Verifies with `check` the parcels that still have a payment. Many are spread over a few blocking threads.
pub async fn verify_all(
    mut parcels: Vec<OpenParcel>,
    check: impl Fn(OpenParcel) -> Result<VerifiedParcel, ParcelError> + Send + Sync + 'static,
) -> Result<Vec<VerifiedParcel>, ParcelError> {
    parcels.retain(|parcel| parcel.payments().len() > 0);
    let bytes = |parcel: &OpenParcel| parcel.certificates().len() + 128 * parcel.payments().len();
    if parcels.iter().map(bytes).sum::<usize>() <= QUICK_CHECK_BYTES {
        return parcels.into_iter().map(check).collect();
    }
    let (share, check, mut threads) = (parcels.len().div_ceil(CHECKING_THREADS), Arc::new(check), Vec::new());
    while !parcels.is_empty() {
        let (some, check) = (Vec::from_iter(parcels.drain(..share.min(parcels.len()))), check.clone());
        threads.push(spawn_blocking(move || some.into_iter().map(&*check).collect::<Result<Vec<_>, _>>()));
    }
    let verdicts = match try_join_all(threads).await {
        Ok(verdicts) => verdicts,
        // The runtime is stopping.
        Err(error) if error.is_cancelled() => std::future::pending().await,
        Err(error) => std::panic::resume_unwind(error.into_panic()),
    };
    Ok(verdicts.into_iter().collect::<Result<Vec<_>, _>>()?.concat())
}

impl From<ParcelError> for CallError {
    fn from(error: ParcelError) -> Self {
        Self::Malformed(error.to_string())
    }
}

impl Source<'_> {
    /// Opens the stream. Its first page comes at once.
    pub async fn open(self, query: &StreamQuery) -> Result<Pages, CallError> {
        Pages::open(self.http.get(format!("{}{}", self.url, self.audience.path())).query(query)).await
    }

    /// Asks for the receipts of at most [`MAX_WANTED`] payments. An empty answer means that the server has none of them.
    pub async fn fetch(self, ids: &[PaymentId]) -> Result<Vec<Parcel>, CallError> {
        let body = Vec::from_iter(ids.iter().take(MAX_WANTED).flat_map(|id| id.0));
        let request = self.http.post(format!("{}{}", self.url, self.audience.path()));
        // This is rare, and tens of thousands of idle connections would fill a server.
        let request = request.header(CONNECTION, "close").header(CONTENT_TYPE, BINARY).body(body);
        Ok(Pages::open(request).await?.next().await?.parcels)
    }
}

impl PageDecoder {
    /// Takes the next bytes. Call it only once [`Self::poll_page`] has no more.
    pub fn handle_bytes(&mut self, bytes: Bytes) {
        assert!(self.unread.is_empty(), "the last bytes have been read");
        self.unread = bytes;
    }

    /// The next whole page. After an error the stream is of no more use.
    pub fn poll_page(&mut self) -> Result<Option<Page>, CallError> {
        let length =
            |start: &[u8]| start.first_chunk().map(|length| 4 + u32::from_be_bytes(*length) as usize);
        while !self.unread.is_empty() {
            let start = if self.partial.is_empty() { &self.unread[..] } else { &self.partial };
            let length = length(start);
            if length > Some(MAX_PAGE_BYTES) {
                return Err(CallError::Malformed(format!("a page is longer than {MAX_PAGE_BYTES} bytes")));
            }
            let piece = self.unread.split_to(self.unread.len().min(length.unwrap_or(4) - self.partial.len()));
            if Some(piece.len()) == length {
                return Self::decode(&piece[4..]).map(Some);
            }
            self.partial.extend_from_slice(&piece);
            if Some(self.partial.len()) == length {
                return Self::decode(&std::mem::take(&mut self.partial)[4..]).map(Some);
            }
        }
        Ok(None)
    }

    fn decode(bytes: &[u8]) -> Result<Page, CallError> {
        let page: Page =
            wire::decode(bytes).map_err(|error| CallError::Malformed(format!("a page: {error}")))?;
        let fits = page.cursor.len() <= MAX_CURSOR_BYTES && page.ids.len() <= MAX_WANTED;
        fits.then_some(page)
            .ok_or_else(|| CallError::Malformed("a page's cursor or list of ids is too long".to_owned()))
    }
}

impl Pages {
    async fn open(request: reqwest::RequestBuilder) -> Result<Self, CallError> {
        let response = timeout(PATIENCE, client::open(request)).await.map_err(|_| CallError::Silent)??;
        Ok(Self { response, decoder: PageDecoder::default(), patience: PATIENCE })
    }

    /// The next page. Cancel-safe.
    pub async fn next(&mut self) -> Result<Page, CallError> {
        loop {
            if let Some(page) = self.decoder.poll_page()? {
                self.patience = KEEP_ALIVE + PATIENCE;
                return Ok(page);
            }
            let chunk = timeout(self.patience, self.response.chunk()).await.unwrap_or(Ok(None))?;
            self.decoder.handle_bytes(chunk.ok_or(CallError::Silent)?);
        }
    }
}
