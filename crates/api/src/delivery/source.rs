//! The client's side: opening a stream, and reading pages from a server that may lie or stall.

use std::pin::Pin;
use std::time::Duration;

use axum::body::Bytes;
use reqwest::RequestBuilder;
use reqwest::header::{CONNECTION, CONTENT_TYPE};
use tallyline_passes::Passes;
use tallyline_protocol::{Parcel, PaymentId, wire};
use tallyline_service::client::CallError;
use tokio::time::{Instant, Sleep, sleep, timeout};

use super::{Audience, MAX_PAGE_BYTES, MAX_WANTED, PATIENCE, Page, StreamQuery};
use crate::BINARY;
use crate::archive::{KEEP_ALIVE, MAX_CURSOR_BYTES};

/// No more is read ahead once so many ids or bytes wait.
const MAX_IDS_AHEAD: usize = 4 * MAX_WANTED;
const MAX_BYTES_AHEAD: usize = 2 << 20;

/// One server, as a source of one audience's receipts.
#[derive(Clone, Copy, Debug)]
pub struct Source<'a> {
    /// Makes the requests.
    pub http: &'a reqwest::Client,
    /// What a closed network is shown.
    pub passes: &'a Passes,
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
    /// When it began to wait for the next bytes.
    silent_since: Option<Instant>,
    /// Ends that silence. One timer serves every read, since putting it off takes no lock.
    alarm: Pin<Box<Sleep>>,
    /// The pages that were read ahead, as one, and the error that followed them.
    ahead: Option<Page>,
    failure: Option<CallError>,
}

impl Source<'_> {
    /// Opens the stream. Its first page comes at once.
    pub async fn open(self, query: &StreamQuery) -> Result<Pages, CallError> {
        Pages::open(self.passes, self.following(query)).await
    }

    /// Asks for the receipts of at most [`MAX_WANTED`] payments. An empty answer means that the server has none of them.
    pub async fn fetch(self, ids: &[PaymentId]) -> Result<Vec<Parcel>, CallError> {
        // Close the connection afterwards. Fetches are rare, and tens of thousands of idle connections would fill a server.
        Ok(Pages::open(self.passes, self.fetching(ids).header(CONNECTION, "close"))
            .await?
            .next()
            .await?
            .parcels)
    }

    /// [`Self::open`], for a caller that decides by itself when to give up. It ends once the first page has come.
    pub fn open_patiently(
        self,
        query: &StreamQuery,
    ) -> impl Future<Output = Result<Pages, CallError>> + use<> {
        Pages::open_patiently(self.passes.clone(), self.following(query))
    }

    /// [`Self::fetch`] for such a caller, which also keeps the connection.
    pub fn fetch_patiently(
        self,
        ids: &[PaymentId],
    ) -> impl Future<Output = Result<Vec<Parcel>, CallError>> + use<> {
        let pages = Pages::open_patiently(self.passes.clone(), self.fetching(ids));
        async { Ok(pages.await?.next().await?.parcels) }
    }

    fn following(self, query: &StreamQuery) -> RequestBuilder {
        self.http.get(format!("{}{}", self.url, self.audience.path())).query(query)
    }

    fn fetching(self, ids: &[PaymentId]) -> RequestBuilder {
        let body = Vec::from_iter(ids.iter().take(MAX_WANTED).flat_map(|id| id.0));
        self.http
            .post(format!("{}{}", self.url, self.audience.path()))
            .header(CONTENT_TYPE, BINARY)
            .body(body)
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
            self.partial.reserve_exact(length.unwrap_or(4) - self.partial.len());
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
    async fn open(passes: &Passes, request: RequestBuilder) -> Result<Self, CallError> {
        let response = timeout(PATIENCE, passes.open(request)).await.map_err(|_| CallError::Silent)??;
        Ok(Self::new(response))
    }

    async fn open_patiently(passes: Passes, request: RequestBuilder) -> Result<Self, CallError> {
        let mut pages = Self { patience: Duration::MAX, ..Self::new(passes.open(request).await?) };
        pages.ahead = Some(pages.read().await?);
        Ok(pages)
    }

    fn new(response: reqwest::Response) -> Self {
        Self {
            response,
            decoder: PageDecoder::default(),
            patience: PATIENCE,
            silent_since: None,
            alarm: Box::pin(sleep(PATIENCE)),
            ahead: None,
            failure: None,
        }
    }

    /// The next page. Cancel-safe.
    pub async fn next(&mut self) -> Result<Page, CallError> {
        match self.ahead.take().map(Ok).or_else(|| self.failure.take().map(Err)) {
            Some(outcome) => outcome,
            None => self.read().await,
        }
    }

    /// Goes on reading during `work`. All that comes meanwhile is the next page, so a client that is slow with each still keeps up.
    pub async fn read_during<T>(&mut self, work: impl Future<Output = T>) -> T {
        let reading = async {
            let (mut bytes, mut ids) = (0, 0);
            while self.failure.is_none() && bytes < MAX_BYTES_AHEAD && ids < MAX_IDS_AHEAD {
                match self.read().await {
                    Ok(page) => {
                        bytes += page
                            .parcels
                            .iter()
                            .map(|it| it.bytes() + size_of_val(&it.payments[..]) + size_of_val(it))
                            .sum::<usize>();
                        ids += page.ids.len();
                        self.ahead.get_or_insert_default().append(page);
                    }
                    Err(error) => self.failure = Some(error),
                }
            }
            std::future::pending().await
        };
        tokio::select! { biased; outcome = work => outcome, never = reading => never }
    }

    async fn read(&mut self) -> Result<Page, CallError> {
        loop {
            if let Some(page) = self.decoder.poll_page()? {
                self.patience = KEEP_ALIVE + PATIENCE;
                return Ok(page);
            }
            // A caller that is interrupted and comes again must not start the wait anew.
            let deadline = self.silent_since.get_or_insert_with(Instant::now).checked_add(self.patience);
            deadline.inspect(|&it| self.alarm.as_mut().reset(it));
            let chunk = tokio::select! {
                biased;
                chunk = self.response.chunk() => chunk?,
                () = &mut self.alarm, if deadline.is_some() => None,
            };
            self.decoder.handle_bytes(chunk.ok_or(CallError::Silent)?);
            self.silent_since = None;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_silent_stream_fails_in_time_however_often_its_reader_is_interrupted() {
        let body = reqwest::Body::wrap_stream(futures_util::stream::pending::<std::io::Result<Vec<u8>>>());
        let mut pages = Pages::new(axum::http::Response::new(body).into());
        assert!(tokio::time::timeout(PATIENCE * 2 / 3, pages.next()).await.is_err());
        let again = tokio::time::timeout(PATIENCE * 2 / 3, pages.next()).await;
        assert!(matches!(again, Ok(Err(CallError::Silent))));
    }

    #[tokio::test]
    async fn pages_that_come_during_a_check_are_one_page_and_an_error_follows_them() {
        let page = |number: u8| Page {
            ids: vec![PaymentId([number; 32])],
            cursor: number.to_string(),
            gap: number == 1,
            more: number < 3,
            ..Page::default()
        };
        let response = axum::http::Response::new([1, 2, 3].map(|it| page(it).encode()).concat()).into();
        let mut pages = Pages::new(response);
        pages.read_during(tokio::task::yield_now()).await;
        let ids = Vec::from_iter((1..=3).flat_map(|it| page(it).ids));
        assert_eq!(pages.next().await.unwrap(), Page { ids, gap: true, ..page(3) });
        assert!(matches!(pages.next().await, Err(CallError::Silent)));
    }
}
