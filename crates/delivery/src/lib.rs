//! A delivery node: it hears every bundle's receipts once, and cuts them up for tens of thousands of tills and banks.
//!
//! Gateways send it each bundle as they confirm it. Archives name every confirmed payment, and the node fetches from them
//! whatever no gateway has brought. It verifies all of that, and keeps the last minute in memory. In turn it hands in
//! to each archive whatever that has not named.
//!
//! Every node hears everything, so any node can serve any account. Clients spread themselves over the nodes by a hash of their
//! account, and each node does the `hedging` for others that are late. A node is trusted with nothing and stores nothing: clients verify each receipt, and check at the archives that
//! none is missing.

mod archives;
mod batching;
mod config;
mod expiries;
mod gateways;
mod handing_in;
mod hedging;
mod http;
mod intake;
mod keeper;
mod metrics;
mod shelf;
mod skips;
mod sources;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub use config::Config;
use tallyline_api::delivery::Threads;
use tallyline_passes::Passes;
use tallyline_service::amendments::{Amendments, latest};
use tallyline_service::client::{self, CallError};
use tallyline_service::http::Server;
use tallyline_service::{ConfigError, NodeKeys, OwnThread, Shutdown, doors, load_network};
use tokio::runtime::{Builder, Handle};

use crate::batching::Caller;
use crate::intake::Intake;
use crate::keeper::AskingArchives;
use crate::metrics::Metrics;
use crate::shelf::Shelf;

/// The runtime threads that a node should have. Every node verifies every bundle, so a few large nodes do less work than many small ones.
pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).min(MAX_THREADS)
}

const MAX_THREADS: usize = 16;
/// The gateways are shared out among so many threads, each of which reads and verifies its own.
const MAX_HEARING_THREADS: usize = 8;
const UPKEEP: Duration = Duration::from_millis(50);
const LONG_QUEUE: usize = 256;

/// Why a delivery node cannot run.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Http(#[from] std::io::Error),
    #[error("cannot make an HTTP client: {0}")]
    Client(#[from] CallError),
}

/// Runs a delivery node until `shutdown`.
pub async fn run(config: Config, shutdown: Shutdown) -> Result<(), Error> {
    let network = latest(Arc::new(load_network(&config.network)?)).await;
    let identity = NodeKeys::load(&config.keys)?.link;
    if !network.is_delivery_node(&identity.public()) {
        let reason =
            "no `[[delivery]]` entry has this node's link key, so no gateway or archive would serve it";
        return Err(ConfigError::new(&config.network, reason).into());
    }
    let server = Server::bind(config.http).await?.keeping_no_files();
    tracing::info!(http = %server.local_addr(), "listening");

    let shelf = Arc::new(Shelf::new(config.memory_mib.get().saturating_mul(1 << 20)));
    let metrics = Arc::new(Metrics::new());
    let (amendments, http) = (Amendments::new(network.clone()), client::new()?);
    let passes = Passes::of_member(network.clone(), identity.clone()).shunning_removed(amendments.clone());
    let intake = |threads| {
        let calling = (http.clone(), passes.clone());
        Intake::new(network.clone(), identity.clone(), calling, shelf.clone(), metrics.clone(), threads)
    };
    // Hearing has threads of its own. Behind thousands of streams it would miss bundles, and fetching those costs far more.
    let mut running = Vec::new();
    let mut own_thread = |name| {
        OwnThread::start(name, &mut Builder::new_current_thread())
            .map(|it| running.push_mut(it).handle().clone())
    };
    let hearing =
        (0..(threads() - 1).clamp(1, MAX_HEARING_THREADS).min(network.file().gateways.len()).max(1))
            .map(|_| Ok((own_thread("hear")?, intake(Threads::Own))))
            .collect::<std::io::Result<_>>()?;
    let (upkeep, intake) = (own_thread("upkeep")?, intake(Threads::Blocking));
    upkeep.spawn(sources::follow(amendments.clone(), hearing, intake.clone()));
    upkeep.spawn(keep_up(intake, Handle::current()));
    let peers = hedging::peers(&network, &identity);
    upkeep.spawn(hedging::run(
        network.clone(),
        peers.clone(),
        http,
        passes.clone(),
        shelf.clone(),
        metrics.clone(),
    ));
    let caller =
        Caller { amendments: amendments.clone(), http: client::patient()?, passes, metrics: metrics.clone() };
    let (expiries, keeper) = (expiries::routes(caller.clone()), AskingArchives::start(caller));
    upkeep.spawn(async move { amendments.follow().await });
    let routes = http::routes(network, shelf, peers, metrics).merge(expiries);
    Ok(server.serve(doors::guard(routes, doors::DELIVERY, keeper), shutdown).await?)
}

/// Drops old receipts, and measures how long a stream that is woken now would wait for its turn.
async fn keep_up(Intake { shelf, metrics, .. }: Intake, serving: Handle) {
    loop {
        let began = Instant::now();
        shelf.forget_old(began);
        metrics.show(shelf.holdings(began));
        // A wait counts as lag only if tasks are queued. Otherwise the whole process had stalled, and that is over.
        let is_queued = serving.metrics().global_queue_depth() >= LONG_QUEUE;
        let waited = serving.spawn(async move { began.elapsed() }).await;
        metrics.handle_lag(waited.ok().filter(|_| is_queued).unwrap_or_default());
        tokio::time::sleep(UPKEEP).await;
    }
}
