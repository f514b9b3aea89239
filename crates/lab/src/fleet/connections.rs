//! The stand-alone wallets' HTTP connections: one request at a time on each, and all kept for the next wallet.
//!
//! One machine stands in for thousands of phones, so it must stay cheap just when requests pile up. A general client
//! does not: its pools have no common bound, and each connection that it closes keeps a port from use for a minute.

use std::io::{self, ErrorKind};
use std::time::Duration;

use parking_lot::Mutex;
use tallyline_protocol::wire::{self, Attempt, MAX_FRAME_BYTES};
use tallyline_protocol::{Network, Payment};
use tallyline_service::api::BINARY;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;
use tokio::time::timeout;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
/// Beyond this, the gateway with the most idle connections loses one.
const MAX_IDLE: usize = 4000;
/// Enough for a usual receipt.
const READ_BYTES: usize = 16 << 10;

pub struct Connections {
    /// The gateways', and then the archives'.
    addresses: Vec<String>,
    gateways: usize,
    /// By server, with the most recently used last.
    idle: Mutex<Vec<Vec<TcpStream>>>,
}

/// What became of a request.
#[derive(Debug)]
pub enum Reply {
    Receipt(Vec<u8>),
    Problem(Vec<u8>),
    /// The payment never left.
    NotConnected,
    /// The gateway may have had it.
    Broken,
    TimedOut,
}

impl Connections {
    pub fn new(network: &Network) -> Self {
        let gateways = network.file().gateways.len();
        let servers = network.file().gateways.iter().chain(&network.file().archives);
        let addresses: Vec<_> = servers.map(|it| it.http.trim_start_matches("http://").to_owned()).collect();
        Self { idle: Mutex::new(addresses.iter().map(|_| Vec::new()).collect()), addresses, gateways }
    }

    /// Posts a payment to a gateway, whose number may be beyond the end of the list.
    pub async fn post(&self, gateway: usize, attempt: Attempt, payment: &Payment) -> Reply {
        self.post_to(gateway % self.gateways, attempt, payment).await
    }

    /// The same, to an archive.
    pub async fn post_to_archive(&self, archive: usize, attempt: Attempt, payment: &Payment) -> Reply {
        match archive.checked_rem(self.addresses.len() - self.gateways) {
            Some(archive) => self.post_to(self.gateways + archive, attempt, payment).await,
            None => Reply::NotConnected,
        }
    }

    async fn post_to(&self, gateway: usize, attempt: Attempt, payment: &Payment) -> Reply {
        let Ok(mut stream) = self.take(gateway).await else { return Reply::NotConnected };
        let (host, body) = (&self.addresses[gateway], wire::encode(payment));
        let attempt = ["first", "retry", "backlog"][attempt as usize];
        let head = format!(
            "POST /v1/payments?attempt={attempt} HTTP/1.1\r\nhost: {host}\r\naccept: {BINARY}\r\n\
             content-type: {BINARY}\r\ncontent-length: {}\r\n\r\n",
            body.len()
        );
        match timeout(REQUEST_TIMEOUT, exchange(&mut stream, &[head.as_bytes(), &body].concat())).await {
            Ok(Ok(reply)) => {
                self.put_back(gateway, stream);
                reply
            }
            Ok(Err(_)) => Reply::Broken,
            Err(_) => Reply::TimedOut,
        }
    }

    async fn take(&self, gateway: usize) -> io::Result<TcpStream> {
        let is_open = |stream: &TcpStream| {
            stream.try_read(&mut [0]).is_err_and(|it| it.kind() == ErrorKind::WouldBlock)
        };
        if let Some(stream) = std::iter::from_fn(|| self.idle.lock()[gateway].pop()).find(is_open) {
            return Ok(stream);
        }
        let stream = timeout(CONNECT_TIMEOUT, TcpStream::connect(&self.addresses[gateway])).await??;
        stream.set_nodelay(true)?;
        stream.set_zero_linger()?;
        Ok(stream)
    }

    fn put_back(&self, gateway: usize, stream: TcpStream) {
        let _closed_after_unlocking = {
            let mut idle = self.idle.lock();
            idle[gateway].push(stream);
            let is_full = idle.iter().map(Vec::len).sum::<usize>() > MAX_IDLE;
            idle.iter_mut().max_by_key(|streams| streams.len()).filter(|_| is_full).and_then(Vec::pop)
        };
    }
}

async fn exchange(stream: &mut TcpStream, request: &[u8]) -> io::Result<Reply> {
    stream.write_all(request).await?;
    // Thousands of requests wait at once, and need no buffer meanwhile.
    stream.readable().await?;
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
