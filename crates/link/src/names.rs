//! Looking up host names, for links and for HTTP clients.
//!
//! A lookup takes 5 s while a machine's first name server is down, which is longer than any caller waits. So a lookup belongs
//! to no caller: it goes on when they give up, and its answer serves the next attempt. One that fails leaves the
//! known addresses as they are, since a peer proves its key wherever it is found. Addresses that are under a second old
//! are used as they are, since a lookup takes a thread, and a process may connect to one host many times a second.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tallyline_protocol::PROMISED;
use tokio::sync::watch;
use tokio::time::timeout;

/// How long a caller waits for a new answer, if there is an earlier one to go on with.
const WAIT_FOR_NEWS: Duration = Duration::from_millis(50);

static NAMES: Names = Names::new(|host| Ok((host, 0).to_socket_addrs()?.map(|it| it.ip()).collect()));

/// The addresses of a host, in the order that the system prefers.
pub async fn look_up(host: &str) -> io::Result<Vec<IpAddr>> {
    NAMES.look_up(host).await
}

/// The same for `host:port`.
pub(crate) async fn resolve(address: &str) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = address.parse() {
        return Ok(vec![address]);
    }
    let (host, port) =
        (address.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?))))
            .ok_or_else(|| io::Error::new(io::ErrorKind::InvalidInput, "an address is `host:port`"))?;
    Ok(look_up(host).await?.into_iter().map(|ip| SocketAddr::new(ip, port)).collect())
}

struct Names {
    ask_system: fn(&str) -> io::Result<Vec<IpAddr>>,
    /// Hosts come from the network file and from config files, so they are few.
    known: Mutex<BTreeMap<String, watch::Sender<Name>>>,
}

#[derive(Default)]
struct Name {
    is_being_looked_up: bool,
    last_answer: Option<Result<Vec<IpAddr>, Arc<io::Error>>>,
    /// When addresses were last found.
    found_at: Option<Instant>,
}

impl Name {
    fn handle_answer(&mut self, answer: Result<Vec<IpAddr>, Arc<io::Error>>) {
        self.is_being_looked_up = false;
        if answer.is_ok() {
            self.found_at = Some(Instant::now());
        }
        if answer.is_ok() || self.found_at.is_none() {
            self.last_answer = Some(answer);
        }
    }
}

impl Names {
    const fn new(ask_system: fn(&str) -> io::Result<Vec<IpAddr>>) -> Self {
        Self { ask_system, known: Mutex::new(BTreeMap::new()) }
    }

    async fn look_up(&self, host: &str) -> io::Result<Vec<IpAddr>> {
        let name = self.known.lock().entry(host.to_owned()).or_default().clone();
        let is_old = name.borrow().found_at.is_none_or(|it| it.elapsed() >= PROMISED);
        if is_old && name.send_if_modified(|name| !std::mem::replace(&mut name.is_being_looked_up, true)) {
            let (answered, host, ask_system) = (name.clone(), host.to_owned(), self.ask_system);
            // A thread of its own outlives the caller's runtime, and keeps none from stopping.
            let started = std::thread::Builder::new().name("lookup".into()).spawn(move || {
                let answer = ask_system(&host).map_err(Arc::new);
                answered.send_modify(|name| name.handle_answer(answer));
            });
            started.inspect_err(|_| name.send_modify(|name| name.is_being_looked_up = false))?;
        }
        let has_addresses = matches!(name.borrow().last_answer, Some(Ok(_)));
        let (patience, mut news) =
            (if has_addresses { WAIT_FOR_NEWS } else { Duration::MAX }, name.subscribe());
        _ = timeout(patience, news.wait_for(|name| !name.is_being_looked_up)).await;
        let answer = name.borrow().last_answer.clone().unwrap_or(Ok(Vec::new()));
        answer.map_err(|error| io::Error::new(error.kind(), error))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicU8, Ordering::SeqCst};

    use super::*;

    #[tokio::test]
    async fn a_lookup_that_fails_leaves_the_known_addresses() {
        static LOOKUPS: AtomicU8 = AtomicU8::new(0);
        let names = Names::new(|_| match LOOKUPS.fetch_add(1, SeqCst) {
            1 => Ok(vec![[192, 0, 2, 1].into()]),
            _ => Err(io::Error::other("no name server answers")),
        });
        assert!(names.look_up("witness").await.is_err());
        while LOOKUPS.load(SeqCst) < 4 {
            assert_eq!(names.look_up("witness").await.unwrap(), [IpAddr::from([192, 0, 2, 1])]);
            tokio::time::sleep(WAIT_FOR_NEWS).await;
        }
    }

    #[tokio::test]
    async fn a_lookup_that_outlasts_its_callers_is_made_once_and_serves_the_next() {
        static BEGUN: AtomicU8 = AtomicU8::new(0);
        static MAY_END: AtomicU8 = AtomicU8::new(0);
        let names = Names::new(|_| {
            let number = BEGUN.fetch_add(1, SeqCst) + 1;
            while MAY_END.load(SeqCst) < number {
                std::thread::sleep(Duration::from_millis(1));
            }
            Ok(vec![[192, 0, 2, number].into()])
        });
        for _ in 0..3 {
            assert!(timeout(WAIT_FOR_NEWS, names.look_up("witness")).await.is_err());
        }
        // Each answer is used while the next is awaited, and gives way to it.
        for number in 1..=2 {
            MAY_END.store(number, SeqCst);
            while names.look_up("witness").await.unwrap() != [IpAddr::from([192, 0, 2, number])] {
                tokio::time::sleep(WAIT_FOR_NEWS).await;
            }
            assert_eq!(names.look_up("witness").await.unwrap(), [IpAddr::from([192, 0, 2, number])]);
        }
        assert!(BEGUN.load(SeqCst) <= 3);
    }
}
