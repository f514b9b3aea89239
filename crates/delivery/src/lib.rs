//! A delivery node: it hears every bundle's receipts once, and cuts them up for tens of thousands of tills and banks.
//!
//! Gateways send it each bundle as they confirm it. Archives name every confirmed payment, and the node fetches from them
//! whatever no gateway has brought. It verifies all of that, and keeps the last minute in memory.
//!
//! Every node hears everything, so any node can serve any account. Clients spread themselves over the nodes by a hash of their
//! account. A node is trusted with nothing and stores nothing: clients verify each receipt, and check at the archives that
//! none is missing.

mod archives;
mod config;
mod gateways;
mod http;
mod intake;
mod metrics;
mod shelf;

use std::sync::Arc;
use std::time::{Duration, Instant};

pub use config::Config;
use tallyline_service::http::Server;
use tallyline_service::{ConfigError, NodeKeys, Shutdown, load_network};
use tokio::task::JoinSet;

use crate::intake::Intake;
use crate::metrics::Metrics;
use crate::shelf::Shelf;

/// The runtime threads that a node should have. Add nodes to serve more.
pub const THREADS: usize = 4;

const UPKEEP: Duration = Duration::from_millis(100);

/// Why a delivery node cannot run.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Http(#[from] std::io::Error),
}

/// Runs a delivery node until `shutdown`.
pub async fn run(config: Config, shutdown: Shutdown) -> Result<(), Error> {
    let network = Arc::new(load_network(&config.network)?);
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
    let intake =
        Intake { network: network.clone(), identity, shelf: shelf.clone(), metrics: metrics.clone() };
    let mut tasks = JoinSet::new();
    for gateway in &network.file().gateways {
        tasks.spawn(gateways::follow(intake.clone(), gateway.clone()));
    }
    for (rank, archive) in (0..).zip(&network.file().archives) {
        tasks.spawn(archives::follow(intake.clone(), archive.clone(), rank));
    }
    tasks.spawn(async move {
        loop {
            intake.shelf.forget_old(Instant::now());
            intake.metrics.show(intake.shelf.holdings(Instant::now()));
            tokio::time::sleep(UPKEEP).await;
        }
    });
    Ok(server.serve(http::routes(shelf, metrics), shutdown).await?)
}
