//! The gateway: a [`Relay`] that anyone may use, over a link or over HTTP.
//!
//! It is trusted with nothing and keeps nothing. If it dies, its wallets send the same bytes to another, and
//! the validators answer that one with the votes that they have already cast.

mod amendments;
mod api;
mod archives;
mod batch;
mod config;
mod edges;
mod followers;
mod http;
mod lag;
mod last_resort;
mod links;
mod metrics;
mod outage;
mod parking;
mod reputation;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Instant;

pub use config::Config;
pub use last_resort::LastResort;
use parking_lot::Mutex;
use tallyline_link::Listener;
use tallyline_relay::{BUNDLERS, INTERVAL, Listed, Relay};
use tallyline_service::amendments::{Amendments, latest};
use tallyline_service::client::{self, CallError};
use tallyline_service::http::Server;
use tallyline_service::{ConfigError, Monitor, NodeKeys, OwnThread, Shutdown, doors, load_network};
use tokio::runtime::{Builder, Handle};

use crate::archives::Archives;
use crate::metrics::Metrics;
use crate::outage::{Notices, Standing};
use crate::parking::{Pace, Parking};

/// A bundler encrypts and sends every bundle once for each validator, and has a thread for each so many of those.
const VALIDATORS_PER_WRITER: usize = 32;
/// How often a busy relay's thread looks for more work.
const WAKES_PER_INTERVAL: u32 = 16;

/// Why a gateway cannot run.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Link(#[from] tallyline_link::Error),
    #[error(transparent)]
    Http(#[from] std::io::Error),
    #[error("cannot make an HTTP client for asking archives: {0}")]
    Client(#[from] CallError),
}

/// Runs a gateway until `shutdown`.
pub async fn run(config: Config, shutdown: Shutdown) -> Result<(), Error> {
    let network = latest(Arc::new(load_network(&config.network)?)).await;
    let identity = NodeKeys::load(&config.keys)?.link;
    let place = network.gateway_place(&identity.public());
    if place.is_none() {
        tracing::warn!(
            "the network file does not list this gateway, so validators will serve it as a stranger"
        );
    }
    let listener =
        Listener::bind_reserving(links::listed(&network), config.listen, &identity, links::MAX_FRAME_BYTES)
            .await?;
    let (judged, standing) = tokio::sync::watch::channel(Standing::Unsure);
    let (notices, pace) = (Arc::<Notices>::default(), Arc::new(Pace::among(network.file().gateways.len())));
    let parking = Parking::new(config.http.max_connections, standing.clone(), notices.clone(), pace.clone());
    // Links need no places for retries or a second request, so three in four may wait.
    let parking_for_links =
        Arc::new(Parking::new(listener.room_for_strangers() * 3 / 2, standing, notices.clone(), pace));
    let server = Server::bind(config.http).await?;
    tracing::info!(links = %listener.local_addr(), http = %server.local_addr(), "listening");

    let monitor = Monitor::new();
    let metrics = Metrics::new(&monitor);
    let amendments = Amendments::new(network.clone());
    let start = |writers| {
        let measured = move |measure| metrics.take(measure);
        Relay::start_measured(amendments.watch(), Some(Listed { identity, writers }), measured)
    };
    // An edge's relay has little to do, and on the wallets' threads a payment reaches it without waking another.
    let (relay, _running) = if place.is_some_and(|place| place >= BUNDLERS) {
        (start(None), Vec::new())
    } else {
        on_own_threads(network.quorum().validators() / VALIDATORS_PER_WRITER, start)?
    };
    let routes = http::routes(network.clone(), relay.clone(), Archives::new(amendments.clone())?, parking)
        .merge(amendments::routes(amendments.clone()));
    let routes = doors::guard(routes.merge(monitor.router()), doors::GATEWAY, network.clone());
    tokio::select! {
        served = server.serve(routes, shutdown) => Ok(served?),
        () = metrics::report_readiness(&monitor, network.quorum(), &relay) => Ok(()),
        never = amendments.follow() => match never {},
        never = amendments.keep_listing(&listener, links::listed) => match never {},
        never = outage::judge(judged, &notices, &relay, &amendments, client::new()?) => match never {},
        () = links::serve(&listener, &amendments, &relay, &monitor, parking_for_links) => Ok(()),
    }
}

/// Starts the relay on a thread of its own, so that wallets cannot crowd out the validators' answers, and with so many `writers`.
fn on_own_threads(
    writers: usize,
    start: impl FnOnce(Option<Handle>) -> Relay,
) -> std::io::Result<(Relay, Vec<OwnThread>)> {
    // Sleep briefly before parking, so that answers gather. They come thousands of times a second, and being woken for each costs
    // more than handling it.
    let woken = Mutex::new(Instant::now());
    let gather = move || {
        let mut woken = woken.lock();
        std::thread::sleep((INTERVAL / WAKES_PER_INTERVAL).saturating_sub(woken.elapsed()));
        *woken = Instant::now();
    };
    let mut runtime = Builder::new_current_thread();
    if writers > 0 {
        runtime.on_thread_park(gather);
    }
    let mut threads = vec![OwnThread::start("relay", &mut runtime)?];
    if writers > 0 {
        threads.push(OwnThread::start("writer", Builder::new_multi_thread().worker_threads(writers))?);
    }
    let relay = {
        let _entered = threads[0].handle().enter();
        start(threads.get(1).map(|writers| writers.handle().clone()))
    };
    Ok((relay, threads))
}
