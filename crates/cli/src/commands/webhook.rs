//! `tallyline webhook`: posts a bank's events to its core system, signed as Standard Webhooks are.
//!
//! It is a process of its own, so a receiver that is slow or down costs the bank nothing. Each post is saved before it is sent, and
//! the next is made only once it has been accepted. So after a kill it repeats at most the last, with the same id and body.
//! Its halves have other ids, so a post is halved only if the receiver cannot have booked any copy of it.

use std::convert::Infallible;
use std::error::Error as _;
use std::fs::{File, TryLockError};
use std::io::ErrorKind;
use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use base64::Engine;
use base64::engine::general_purpose::STANDARD;
use hmac::{Hmac, KeyInit, Mac};
use reqwest::header::CONTENT_TYPE;
use reqwest::{Client, StatusCode, Url};
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};
use sha2::Sha256;
use tallyline_protocol::random;
use tallyline_service::client::{self, CallError};
use tallyline_service::{Clock, Shutdown, SystemClock, create_private, read_private, write_private};
use tokio::time::sleep;

use crate::exit::Usage;

const SECRET_PREFIX: &str = "whsec_";
const MIN_SECRET_BYTES: usize = 24;
/// For how long the bank may hold a request while it has nothing new.
const WAIT_S: u64 = 20;
const PATIENCE: Duration = Duration::from_secs(30);
const MOST_EVENTS: usize = 1000;
const MAX_PAGE_BYTES: usize = 8 << 20;
const PAUSES: [Duration; 2] = [Duration::from_millis(100), Duration::from_secs(10)];

#[derive(clap::Args)]
#[command(after_help = "Examples:
  tallyline webhook --bank http://127.0.0.1:7403 --token bank.token --to https://core.example/tallyline \\
      --secret webhook.secret --state webhook.json

Each post is a page of the bank's GET /v1/events, with the headers webhook-id, webhook-timestamp and webhook-signature.
It is repeated until the answer is 2xx, and no later one is sent meanwhile. After 413, posts are half as long,
but one that may have been booked stays whole.
The command runs until Ctrl-C.")]
pub struct Args {
    /// The bank's API
    #[arg(long, value_name = "URL")]
    bank: Url,
    /// A file whose last token may read. It is read again for each request
    #[arg(long, value_name = "FILE")]
    token: PathBuf,
    /// Where to post
    #[arg(long, value_name = "URL")]
    to: Url,
    /// The file with the secret that signs the posts. It is made if it is missing
    #[arg(long, value_name = "FILE")]
    secret: PathBuf,
    /// The file that keeps how far it has got. Without one, everything is posted from the first event
    #[arg(long, value_name = "FILE")]
    state: PathBuf,
}

/// As much of a page of events as is needed to pass it on.
#[derive(Deserialize, Serialize)]
struct Page {
    events: Vec<Event>,
    next: String,
    #[serde(flatten)]
    rest: Map<String, Value>,
}

#[derive(Deserialize, Serialize)]
struct Event {
    mark: String,
    #[serde(flatten)]
    rest: Map<String, Value>,
}

impl Page {
    /// The page that the bank would have given for a `limit` of `count`, which is above zero.
    fn first(mut self, count: usize) -> Self {
        self.events.truncate(count);
        self.rest.insert("more".to_owned(), true.into());
        Self { next: self.events[count - 1].mark.clone(), ..self }
    }
}

/// What the state file has between two copies. While a copy is on its way, or may have been booked, it has the bare post.
#[derive(Deserialize, Serialize)]
#[serde(rename_all = "snake_case")]
enum Settled {
    /// The mark at which the last post ended.
    Accepted(String),
    /// A post of which every copy was refused.
    Refused(String),
}

struct Post {
    body: String,
    may_be_booked: bool,
}

struct Forwarder {
    args: Args,
    http: Client,
    signer: Hmac<Sha256>,
}

pub async fn run(args: Args) -> Result<()> {
    let shutdown = Shutdown::on_signals()?;
    [&args.bank, &args.to].into_iter().try_for_each(check_private)?;
    let _lock = lock(&args.state)?;
    token_in(&args.token)?;
    let signer = signer(&args.secret)?;
    let forwarder = Forwarder { args, http: client::new()?, signer };
    shutdown.until(forwarder.run()).await.transpose().map(drop)
}

impl Forwarder {
    async fn run(&self) -> Result<Infallible> {
        let (state, mut after, mut most) = (&self.args.state, None, MOST_EVENTS);
        let mut next = None;
        match std::fs::read_to_string(state) {
            Err(error) if error.kind() == ErrorKind::NotFound => {}
            saved => {
                let body = saved.with_context(|| format!("cannot read {}", state.display()))?;
                match serde_json::from_str(&body) {
                    Ok(Settled::Accepted(mark)) => after = Some(mark),
                    Ok(Settled::Refused(body)) => next = Some(Post { body, may_be_booked: false }),
                    Err(_) => next = Some(Post { body, may_be_booked: true }),
                }
            }
        }
        loop {
            let Some(post) = next.take() else {
                let (page, body) = self.fetch(after.as_deref(), most).await?;
                let post = Post { body: String::from_utf8(body)?, may_be_booked: false };
                (next, after) = ((!page.events.is_empty()).then_some(post), Some(page.next));
                continue;
            };
            let foreign =
                |_| Usage(format!("{} is not this command's state; name another file", state.display()));
            let page: Page = serde_json::from_str(&post.body).map_err(foreign)?;
            if self.post(&page, post).await? {
                self.settle(&Settled::Accepted(page.next.clone()))?;
                after = Some(page.next);
            } else {
                most = page.events.len() / 2;
                next = Some(Post { body: serde_json::to_string(&page.first(most))?, may_be_booked: false });
            }
        }
    }

    fn save(&self, text: &str) -> Result<()> {
        let state = &self.args.state;
        write_private(state, text).with_context(|| format!("cannot write {}", state.display()))
    }

    fn settle(&self, settled: &Settled) -> Result<()> {
        self.save(&serde_json::to_string(settled)?)
    }

    async fn fetch(&self, after: Option<&str>, most: usize) -> Result<(Page, Vec<u8>)> {
        let url = format!(
            "{}/v1/events?wait_s={WAIT_S}&limit={most}",
            self.args.bank.as_str().trim_end_matches('/')
        );
        let attempt = async |token: String| {
            let request = self.http.get(&url).query(&[("after", after)]).bearer_auth(token);
            let answer = client::open(request.timeout(PATIENCE)).await?;
            let body = client::body(answer, MAX_PAGE_BYTES).await?;
            let page =
                serde_json::from_slice(&body).map_err(|error| CallError::Malformed(error.to_string()))?;
            Ok((page, body))
        };
        persist("the bank gave no events", async || match attempt(token_in(&self.args.token)?).await {
            Err(CallError::Refused(problem)) if problem.code == "other_journal" => {
                bail!("{problem}. To post them all again, remove {}", self.args.state.display())
            }
            Err(CallError::Refused(problem)) if !problem.retry => {
                bail!("the bank gives no events: {problem}")
            }
            outcome => Ok(outcome.map_err(|error| error.to_string())),
        })
        .await
    }

    /// No two posts end at the same mark, so that is their id. Returns false if the receiver wants fewer events.
    async fn post(&self, Page { next: id, events, .. }: &Page, post: Post) -> Result<bool> {
        let Post { body, mut may_be_booked } = post;
        persist("a post was not accepted", async || {
            if !may_be_booked {
                self.save(&body)?;
            }
            let time = (SystemClock.now().0 / 1_000_000).to_string();
            let signed = self.signer.clone().chain_update(format!("{id}.{time}.")).chain_update(&body);
            let request = (self.http.post(self.args.to.clone()).timeout(PATIENCE))
                .header(CONTENT_TYPE, "application/json")
                .header("webhook-id", id)
                .header("webhook-timestamp", time)
                .header(
                    "webhook-signature",
                    format!("v1,{}", STANDARD.encode(signed.finalize().into_bytes())),
                );
            let answer = request.body(body.clone()).send().await.map(|answer| answer.status());
            may_be_booked |= match &answer {
                Ok(status) => !status.is_client_error(),
                Err(error) => !error.is_connect() && !was_left_unread(error),
            };
            if !may_be_booked {
                self.settle(&Settled::Refused(body.clone()))?;
            }
            Ok(match answer {
                Ok(status) if status.is_success() => Ok(true),
                Ok(StatusCode::PAYLOAD_TOO_LARGE) if may_be_booked => Err(format!(
                    "the receiver answered 413, but may have booked an earlier copy, so the post stays whole; let it take {} bytes, or remove {} and start again to have every event posted anew",
                    body.len(),
                    self.args.state.display()
                )),
                Ok(StatusCode::PAYLOAD_TOO_LARGE) if events.len() > 1 => Ok(false),
                Ok(status) => Err(format!("the receiver answered {status}")),
                Err(error) => Err(format!("{:#}", anyhow::Error::from(error.without_url()))),
            })
        })
        .await
    }
}

/// Two senders would cut the stream into different posts. The state is replaced at each, so a file beside it is locked.
fn lock(state: &Path) -> Result<File> {
    let path = state.with_added_extension("lock");
    let file = File::create(&path).with_context(|| format!("cannot write {}", path.display()))?;
    match file.try_lock() {
        Err(TryLockError::WouldBlock) => {
            bail!("another `tallyline webhook` is using {}; stop it first", state.display())
        }
        locked => locked.map(|()| file).with_context(|| format!("cannot lock {}", path.display())),
    }
}

/// A receiver that hangs up with part of a post unread resets the connection, which can destroy its 413. One that has read it all does not.
fn was_left_unread(error: &reqwest::Error) -> bool {
    std::iter::successors(error.source(), |&it| it.source())
        .filter_map(|it| it.downcast_ref::<std::io::Error>())
        .any(|it| matches!(it.kind(), ErrorKind::ConnectionReset | ErrorKind::BrokenPipe))
}

/// Tries again, ever more slowly, after an inner error. An outer one is final.
async fn persist<T>(trouble: &str, mut attempt: impl AsyncFnMut() -> Result<Result<T, String>>) -> Result<T> {
    let [mut pause, longest] = PAUSES;
    loop {
        match attempt().await? {
            Ok(outcome) => return Ok(outcome),
            Err(why) => tracing::warn!(why, "{trouble}; trying again"),
        }
        sleep(pause).await;
        pause = longest.min(2 * pause);
    }
}

/// Refuses a URL over which the token or the payments would leave this machine in the clear.
fn check_private(url: &Url) -> Result<(), Usage> {
    let host = url.host_str().unwrap_or_default().trim_matches(['[', ']']);
    let is_local = host == "localhost" || host.parse().is_ok_and(|address: IpAddr| address.is_loopback());
    match url.scheme() {
        "https" => Ok(()),
        "http" if is_local => Ok(()),
        _ => Err(Usage(format!("{url} must begin with https://, or with http:// if it is on this machine"))),
    }
}

fn token_in(file: &Path) -> Result<String> {
    let text = read_private(file)?;
    let (_, token) = tallyline_bank::token_lines(&text)
        .last()
        .with_context(|| format!("{} has no token", file.display()))?;
    Ok(token.to_owned())
}

fn signer(path: &Path) -> Result<Hmac<Sha256>> {
    if !path.exists() {
        create_private(path, format!("{SECRET_PREFIX}{}\n", STANDARD.encode(random::value::<[u8; 32]>())))
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    let text = read_private(path)?;
    let secret =
        text.trim().strip_prefix(SECRET_PREFIX).and_then(|it| STANDARD.decode(it).ok()).unwrap_or_default();
    ensure!(
        secret.len() >= MIN_SECRET_BYTES,
        Usage(format!(
            "{} must hold `{SECRET_PREFIX}` and at least {MIN_SECRET_BYTES} bytes in base64; name a new file to have one made",
            path.display()
        ))
    );
    Ok(Hmac::new_from_slice(&secret).expect("a key may have any length"))
}

#[cfg(test)]
mod tests {
    use super::check_private;

    #[test]
    fn only_loopback_may_do_without_tls() {
        let is_taken = |url: &str| check_private(&url.parse().unwrap()).is_ok();
        for url in ["https://core.example/in", "http://127.0.0.1:1", "http://[::1]:1", "http://localhost:1"] {
            assert!(is_taken(url), "{url}");
        }
        for url in ["http://core.example/in", "http://localhost.example", "ftp://localhost", "localhost:1"] {
            assert!(!is_taken(url), "{url}");
        }
    }
}
