//! A server that stands in front of a real delivery node or archive, and changes the pages that it passes on.

use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use axum::body::Bytes;
use axum::extract::State;
use axum::http::{Method, StatusCode, Uri};
use axum::response::Response;
use futures_util::stream;
use tallyline_api::delivery::{GRACE, Page, PageDecoder};
use tallyline_protocol::{PaymentId, random};
use tallyline_service::client;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Conduct {
    Honest,
    /// It leaves every payment out, and moves the cursor on.
    Hides,
    /// It spoils a vote in each parcel.
    Forges,
    /// It names payments that do not exist, in place of those that do.
    Invents,
    /// It sends everything three times, with a cursor that is far ahead. About any expiry it repeats its last answer.
    Repeats,
    /// It holds each page for just less than the time after which a till turns to another source.
    Dawdles,
    /// It hides every payment, and sends the last parcel that it passed on again, as fast as that is read.
    Floods,
    /// As an archive, it refuses every question about an expiry.
    SignsNothing,
}

pub struct Front {
    pub url: String,
    behind: String,
    http: reqwest::Client,
    conduct: Mutex<Conduct>,
    last: Mutex<Page>,
    last_expiry: Mutex<Bytes>,
    pub replays: AtomicUsize,
    pub requests: AtomicUsize,
    pub parcels: AtomicUsize,
}

impl Front {
    pub async fn start(behind: &str) -> Arc<Self> {
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let front = Arc::new(Self {
            url: format!("http://{}", listener.local_addr().unwrap()),
            behind: behind.to_owned(),
            http: client::new().unwrap(),
            conduct: Conduct::Honest.into(),
            last: Mutex::default(),
            last_expiry: Mutex::default(),
            replays: 0.into(),
            requests: 0.into(),
            parcels: 0.into(),
        });
        tokio::spawn(
            axum::serve(listener, axum::Router::new().fallback(answer).with_state(front.clone()))
                .into_future(),
        );
        front
    }

    pub fn behave(&self, conduct: Conduct) {
        *self.conduct.lock().unwrap() = conduct;
    }

    async fn change(&self, mut page: Page) -> Page {
        self.parcels.fetch_add(page.parcels.len(), SeqCst);
        let conduct = *self.conduct.lock().unwrap();
        match conduct {
            Conduct::SignsNothing => {}
            Conduct::Honest if page.parcels.is_empty() => {}
            Conduct::Honest => *self.last.lock().unwrap() = page.clone(),
            Conduct::Hides | Conduct::Floods => (page.parcels, page.ids) = Default::default(),
            Conduct::Forges => page.parcels.iter_mut().for_each(|parcel| {
                let mut spoiled = parcel.certificates.to_vec();
                spoiled[parcel.certificates.len() - 9] ^= 1;
                parcel.certificates = spoiled.into();
            }),
            Conduct::Invents => (page.parcels, page.ids) = (Vec::new(), vec![PaymentId(random::value())]),
            Conduct::Repeats => {
                (page.parcels, page.ids) = ([&page.parcels[..]; 3].concat(), page.ids.repeat(3));
                page.cursor = format!("{}-ffffffffffff", page.cursor.split('-').next().unwrap());
            }
            Conduct::Dawdles => tokio::time::sleep(GRACE - Duration::from_millis(30)).await,
        }
        page
    }

    fn flood(&self) -> Option<Page> {
        let last =
            (*self.conduct.lock().unwrap() == Conduct::Floods).then(|| self.last.lock().unwrap().clone())?;
        Some(Page { parcels: vec![last.parcels.first()?.clone(); 1000], ..last })
    }
}

async fn answer(
    State(front): State<Arc<Front>>,
    method: Method,
    uri: Uri,
    body: Bytes,
) -> Result<Response, StatusCode> {
    front.requests.fetch_add(1, SeqCst);
    let (is_expiry, conduct) = (uri.path().ends_with("/expiry"), *front.conduct.lock().unwrap());
    if is_expiry && conduct == Conduct::SignsNothing {
        return Err(StatusCode::SERVICE_UNAVAILABLE);
    }
    if is_expiry && conduct == Conduct::Repeats {
        front.replays.fetch_add(1, SeqCst);
        return Ok(Response::new(front.last_expiry.lock().unwrap().clone().into()));
    }
    let request = front.http.request(method, format!("{}{uri}", front.behind)).body(body);
    let response = client::open(request).await.or(Err(StatusCode::BAD_GATEWAY))?;
    if !uri.path().ends_with("/receipts") {
        let body = response.bytes().await.or(Err(StatusCode::BAD_GATEWAY))?;
        if is_expiry {
            front.last_expiry.lock().unwrap().clone_from(&body);
        }
        return Ok(Response::new(body.into()));
    }
    let state = (front, response, PageDecoder::default());
    Ok(Page::stream(stream::unfold(state, async |(front, mut response, mut decoder)| {
        loop {
            if let Some(page) = front.flood() {
                return Some((page, (front, response, decoder)));
            }
            if let Some(page) = decoder.poll_page().unwrap() {
                return Some((front.change(page).await, (front, response, decoder)));
            }
            decoder.handle_bytes(response.chunk().await.ok()??);
        }
    })))
}
