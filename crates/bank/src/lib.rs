//! A bank's service: keeps its customers' ledger and issues their allowances, off the payment's path.
//!
//! Money comes in two ways. The operator gives orders, which open accounts and make deposits. The archives'
//! feeds bring proofs, which credit payments and release points, and a wallet may hand in votes that no feed has. The
//! [`ledger`] counts each exactly once, and the API signs an allowance for whatever is durable. A payment to an account that
//! is not open is paid back.
//!
//! Its disks may be an old copy, and nothing shows that. So it answers nobody, carries out no order and pays nothing back
//! until the validators have confirmed a [`ledger::Marker`] that says so, which they do only for a bank that is up to date.

mod api;
mod bank;
mod config;
mod database;
mod error;
mod feed;
mod floors;
mod journal;
pub mod ledger;
mod markers;
mod no_fields;
mod pay_backs;
mod peers;
mod scrub;
mod turns;

use std::sync::Arc;
use std::time::Duration;

pub use config::{Config, OpeningDeposit};
pub use error::Error;
use tallyline_service::api::bank::Release;
use tallyline_service::api::client;
use tallyline_service::http::Server;
use tallyline_service::{ConfigError, Monitor, Shutdown, read_private};
use tokio::sync::mpsc;
use tokio::task::{JoinSet, spawn_blocking};

use crate::bank::Bank;
use crate::feed::Follower;
use crate::peers::Peers;

/// How many threads its runtime needs. Proofs and the disk have threads of their own.
pub const THREADS: usize = 2;

const MIN_TOKEN_BYTES: usize = 16;
const LAST_WRITE_POLL: Duration = Duration::from_millis(2);

/// Runs the bank until `shutdown`, or until its disk fails.
pub async fn run(config: Config, shutdown: Shutdown) -> Result<(), Error> {
    let token = read_private(&config.operator_token)?.trim().to_owned();
    if token.len() < MIN_TOKEN_BYTES {
        let reason = format!("the token can be guessed: it needs at least {MIN_TOKEN_BYTES} characters");
        return Err(ConfigError::new(&config.operator_token, reason).into());
    }
    let server = Server::bind(config.http.clone()).await?;
    let stop = shutdown.clone();
    let opened =
        spawn_blocking(move || Bank::open(&config, &stop)).await.map_err(std::io::Error::other)??;
    let Some(bank) = opened.map(Arc::new) else { return Ok(()) };
    let server = server.allowing_bodies_of(Release::max_bytes(bank.network.quorum().validators()));

    let monitor = Monitor::new();
    monitor.register(
        "bank_held_payments",
        "Payments that raise no limit until they are deposited",
        bank.held.clone(),
    );
    if bank.network.file().archives.is_empty() {
        tracing::warn!("the network file lists no archive, so no payment will be credited");
    }
    let http = client::new()?;
    let follower = Follower::new(bank.clone(), http.clone(), monitor.clone());
    let mut tasks = JoinSet::new();
    follower.start(&mut tasks);
    let peers = Peers(http);
    markers::start(&bank, &peers, &monitor, &mut tasks);
    tasks.spawn(pay_backs::run(bank.clone(), peers.clone(), monitor.clone()));
    tasks.spawn(floors::run(bank.clone(), peers, monitor.clone()));
    tasks.spawn(scrub::run(bank.clone(), monitor.clone()));

    let (failures, mut failed) = mpsc::channel(1);
    let routes = api::router(bank.clone(), follower.clone(), &token, failures).merge(monitor.router());
    let outcome = tokio::select! {
        served = server.serve(routes, shutdown) => served.map_err(Error::from),
        Some(error) = failed.recv() => Err(error),
        Some(Ok(Err(error))) = tasks.join_next() => Err(error),
    };
    tasks.shutdown().await;
    drop(follower);
    // A write on another thread outlives the task that began it, and keeps the folder locked against a successor.
    while Arc::strong_count(&bank) > 1 {
        tokio::time::sleep(LAST_WRITE_POLL).await;
    }
    outcome
}
