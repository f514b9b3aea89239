//! The stand-alone wallets' HTTP connections, with one request at a time on each.
//!
//! One machine stands in for thousands of phones, so it must stay cheap just when requests pile up. A general client
//! does not: its pools have no common bound, and each connection that it closes keeps a port from use for a minute.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use tallyline_api::BINARY;
use tallyline_protocol::wire::{self, Attempt, MAX_FRAME_BYTES};
use tallyline_protocol::{Network, Payment, ServiceInfo};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::lookup_host;
use tokio::sync::OnceCell;
use tokio::time::timeout;

use super::dialing::{Dialer, Stream};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
pub const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
/// Beyond this, the gateway with the most idle connections loses one.
const MAX_IDLE: usize = 4000;
/// Enough for a usual receipt.
const READ_BYTES: usize = 16 << 10;

/// When a stand-alone wallet gets its connection.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Connect {
    /// It takes over an earlier wallet's, as behind a bank's proxy.
    Shared,
    /// It opens its own, and asks for /ready, before its payer presses pay.
    Ahead,
    /// It opens its own when the payment is due.
    Late,
}

pub struct Connections {
    /// How many have been dialled.
    pub opened: AtomicU64,
    connect: Connect,
    dialer: Dialer,
    /// The gateways, and then the archives.
    servers: Vec<Server>,
    gateways: usize,
    /// By server, with the most recently used last.
    idle: Mutex<Vec<VecDeque<Stream>>>,
}

struct Server {
    host: String,
    has_tls: bool,
    addresses: OnceCell<Vec<SocketAddr>>,
}

/// What became of a request.
#[derive(Debug)]
pub enum Reply {
    Receipt(Vec<u8>),
    Problem(Vec<u8>),
    /// The server has refused the call before the handshake.
    Shut,
    /// The payment never left.
    NotConnected,
    /// The gateway may have had it.
    Broken,
    TimedOut,
}

impl Connections {
    pub fn new(network: &Network, connect: Connect) -> Arc<Self> {
        let server = |it: &ServiceInfo| {
            let (scheme, host) = it.http.split_once("://").unwrap_or(("http", &it.http));
            Server { host: host.to_owned(), has_tls: scheme == "https", addresses: OnceCell::new() }
        };
        let file = network.file();
        let servers: Vec<_> = file.gateways.iter().chain(&file.archives).map(server).collect();
        let idle = Mutex::new(servers.iter().map(|_| VecDeque::new()).collect());
        Arc::new(Self {
            opened: 0.into(),
            connect,
            dialer: Dialer::new(),
            servers,
            gateways: file.gateways.len(),
            idle,
        })
    }

    /// Opens a connection for a wallet that is yet to pay.
    pub async fn open_ahead(self: Arc<Self>, gateway: usize) -> io::Result<()> {
        let mut stream = self.open(gateway).await?;
        if self.connect == Connect::Ahead {
            let request = format!("GET /ready HTTP/1.1\r\nhost: {}\r\n\r\n", self.servers[gateway].host);
            timeout(REQUEST_TIMEOUT, exchange(&mut stream, request.as_bytes())).await??;
        }
        self.put_back(gateway, stream);
        Ok(())
    }

    /// Posts a payment to a gateway, whose number may be beyond the end of the list. If `take_notice` finds a notice in a problem,
    /// it says when the next is wanted, and the payment is posted again on the same connection.
    pub async fn post(
        self: &Arc<Self>,
        gateway: usize,
        attempt: Attempt,
        payment: &Payment,
        take_notice: impl Fn(&[u8]) -> Option<Duration>,
    ) -> Reply {
        if (self.connect, attempt) == (Connect::Ahead, Attempt::First) {
            // Payers open their wallets as fast as others pay.
            tokio::spawn(self.clone().open_ahead(gateway % self.gateways));
        }
        self.post_to(gateway % self.gateways, attempt, payment, take_notice).await
    }

    /// The same, to an archive.
    pub async fn post_to_archive(&self, archive: usize, attempt: Attempt, payment: &Payment) -> Reply {
        match archive.checked_rem(self.servers.len() - self.gateways) {
            Some(archive) => self.post_to(self.gateways + archive, attempt, payment, |_| None).await,
            None => Reply::NotConnected,
        }
    }

    async fn post_to(
        &self,
        server: usize,
        attempt: Attempt,
        payment: &Payment,
        take_notice: impl Fn(&[u8]) -> Option<Duration>,
    ) -> Reply {
        let is_shared = self.connect == Connect::Shared;
        let stream = match (is_shared || attempt == Attempt::First).then(|| self.take(server)).flatten() {
            Some(stream) => Ok(stream),
            None => self.open(server).await,
        };
        let mut stream = match stream {
            Ok(stream) => stream,
            Err(error) if tallyline_link::is_refusal_at_gate(&error) => return Reply::Shut,
            Err(_) => return Reply::NotConnected,
        };
        // The wallet itself ends a request that may be held.
        let patience =
            if attempt != Attempt::Retry && server < self.gateways { Duration::MAX } else { REQUEST_TIMEOUT };
        let (host, body) = (&self.servers[server].host, wire::encode(payment));
        let hold = server < self.gateways;
        let request = |attempt: Attempt, notice_after: Duration| {
            let (attempt, ms) = (["first", "retry", "backlog"][attempt as usize], notice_after.as_millis());
            let head = format!(
                "POST /v1/payments?hold={hold}&attempt={attempt}&notice_after_ms={ms} HTTP/1.1\r\nhost: {host}\r\naccept: {BINARY}\r\n\
                 content-type: {BINARY}\r\ncontent-length: {}\r\n\r\n",
                body.len()
            );
            [head.as_bytes(), &body].concat()
        };
        let answered = async {
            let mut reply = exchange(&mut stream, &request(attempt, Duration::ZERO)).await?;
            while let Reply::Problem(json) = &reply
                && let Some(notice_after) = take_notice(json)
            {
                reply = exchange(&mut stream, &request(Attempt::Backlog, notice_after)).await?;
            }
            io::Result::Ok(reply)
        };
        match timeout(patience, answered).await {
            Ok(Ok(reply)) => {
                if is_shared {
                    self.put_back(server, stream);
                }
                reply
            }
            Ok(Err(_)) => Reply::Broken,
            Err(_) => Reply::TimedOut,
        }
    }

    async fn open(&self, server: usize) -> io::Result<Stream> {
        let Server { host, has_tls, addresses } = &self.servers[server];
        self.opened.fetch_add(1, Relaxed);
        let dial = async {
            let look_up = async || lookup_host(host).await.map(Vec::from_iter);
            self.dialer.dial(addresses.get_or_try_init(look_up).await?, *has_tls).await
        };
        // A handshake's state takes kilobytes, which every wallet's task would otherwise carry.
        timeout(CONNECT_TIMEOUT, Box::pin(dial)).await?
    }

    fn take(&self, server: usize) -> Option<Stream> {
        let next = if self.connect == Connect::Shared { VecDeque::pop_back } else { VecDeque::pop_front };
        let if_open = |mut stream: Stream| stream.read_u8().now_or_never().is_none().then_some(stream);
        std::iter::from_fn(|| next(&mut self.idle.lock()[server])).find_map(if_open)
    }

    fn put_back(&self, server: usize, stream: Stream) {
        let _closed_after_unlocking = {
            let mut idle = self.idle.lock();
            idle[server].push_back(stream);
            let is_full = idle.iter().map(VecDeque::len).sum::<usize>() > MAX_IDLE;
            is_full.then(|| idle.iter_mut().max_by_key(|streams| streams.len())?.pop_back())
        };
    }
}

async fn exchange(stream: &mut Stream, request: &[u8]) -> io::Result<Reply> {
    stream.write_all(request).await?;
    stream.flush().await?;
    // Thousands of requests wait at once, and need no buffer meanwhile.
    match &*stream {
        Stream::Left(socket) => socket.readable().await?,
        Stream::Right(tls) => tls.get_ref().0.readable().await?,
    }
    let mut bytes = Vec::with_capacity(READ_BYTES);
    while stream.read_buf(&mut bytes).await? > 0 && bytes.len() <= MAX_FRAME_BYTES {
        if let Some(reply) = parse(&bytes)? {
            return Ok(reply);
        }
    }
    Err(ErrorKind::UnexpectedEof.into())
}

/// The reply, once all of it has come.
fn parse(bytes: &[u8]) -> io::Result<Option<Reply>> {
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head) = response.parse(bytes).map_err(io::Error::other)? else {
        return Ok(None);
    };
    let length = response.headers.iter().find(|header| header.name.eq_ignore_ascii_case("content-length"));
    let length = length.and_then(|header| str::from_utf8(header.value).ok()?.parse().ok());
    let body = bytes[head..].get(..length.ok_or(ErrorKind::InvalidData)?).map(<[u8]>::to_vec);
    Ok(body.map(if response.code == Some(200) { Reply::Receipt } else { Reply::Problem }))
}
