//! A bank's service. It keeps its customers' books, signs their allowances, and carries out its operator's orders.
//!
//! - The [`books`] follow from the confirmed payments to and from the bank's accounts, which its feeds bring.
//! - The [`teller`] turns each order into a payment, so the log holds all that the bank has decided.
//! - One thread drives both, and journals what they count on two disks before anyone is shown it.
//! - The operator's own systems read that journal, as `events` or as `statements`.
//!
//! The first two do no I/O, and the simulator runs them too.

mod api;
mod backup;
mod bank;
pub mod books;
mod bulk;
mod config;
mod directory;
mod disk;
mod error;
mod events;
mod feed;
mod floor_schedule;
mod floors;
mod knowledge;
mod last_run;
pub mod lines;
mod lost_references;
mod older_books;
mod openings;
pub mod owed;
mod pace;
mod scrub;
mod sender;
mod start;
mod statements;
pub mod teller;
mod writer;

use std::io;
use std::sync::{Arc, mpsc};
use std::time::Duration;

pub use api::{Tokens, token_lines};
pub use config::{Config, OpeningDeposit};
pub use disk::Journal;
pub use error::{Error, Result};
pub use floor_schedule::{Floors, Raise};
use tallyline_api::bank::Release;
use tallyline_service::http::Server;
use tallyline_service::{ConfigError, Monitor, Shutdown, client};
use tokio::runtime::{Builder, Runtime};
use tokio::task::{JoinSet, spawn_blocking};

use crate::config::DAMAGED_BOOKS;
use crate::feed::Follower;
use crate::last_run::LastRun;
use crate::statements::Shelf;
use crate::teller::Phase;

/// How many threads its runtime needs. They sign allowances; proofs and the disks have threads of their own.
pub const THREADS: usize = 4;
const CHORE_THREADS: usize = 3;
/// A name lookup can block for longer, and must not hold up the exit.
const LONGEST_STOP: Duration = Duration::from_secs(2);

/// The file in `data` that keeps a superseded process from being started again, which would stop its successor in turn.
const SUPERSEDED: &str = "superseded";

/// Keeps a disk that damages every write from making the bank spin.
const BEFORE_REBUILDING: Duration = Duration::from_secs(1);

/// The runtime of the feeds and of the bank's own payments. It is not the API's, so that no crowd that asks for allowances holds up
/// a credit or a freeze.
struct Chores(Option<Runtime>);

impl Chores {
    fn start() -> io::Result<Self> {
        Ok(Self(Some(
            Builder::new_multi_thread()
                .worker_threads(CHORE_THREADS)
                .thread_name("chores")
                .enable_all()
                .build()?,
        )))
    }

    /// A scrub that is under way keeps the folders locked against a successor, so it is waited for.
    async fn stop(mut self) {
        let runtime = self.0.take().expect("it stops once");
        _ = spawn_blocking(|| runtime.shutdown_timeout(LONGEST_STOP)).await;
    }
}

impl Drop for Chores {
    /// Does not wait for the runtime as a plain drop would, since this may run on another runtime's thread.
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

/// Runs the bank until `shutdown`, until its disk fails, or until a later process starts with its key.
pub async fn run(config: Config, shutdown: Shutdown) -> Result<()> {
    loop {
        let error = match serve(config.clone(), shutdown.child()).await {
            Err(error) if !(error.is_given_up() && shutdown.is_triggered()) => error,
            _ => return Ok(()),
        };
        if !matches!(error, Error::DamagedBooks(_)) && !backup::may_have_caused(&config, &error) {
            return Err(error);
        }
        if shutdown.until(tokio::time::sleep(BEFORE_REBUILDING)).await.is_none() {
            return Ok(());
        }
        let (settings, stop) = (config.clone(), shutdown.clone());
        let mended = spawn_blocking(move || mend(&settings, error, &stop)).await.map_err(io::Error::other)?;
        if shutdown.is_triggered() {
            return Ok(());
        }
        mended?;
    }
}

/// Sets aside whatever has stopped the bank, if the next start can get that again from elsewhere.
fn mend(config: &Config, mut error: Error, shutdown: &Shutdown) -> Result<()> {
    let Some((network, _, index)) = start::identify(config, shutdown)? else { return Ok(()) };
    let owner = (network.id(), index);
    if let Error::DamagedBooks(how) = error {
        // A rebuild needs every entry.
        let checked = Journal::open_until(config.journal_folders(), owner, shutdown)
            .and_then(|journal| journal.reader().check_whole(shutdown));
        error = match checked {
            _ if shutdown.is_triggered() => return Ok(()),
            Ok(()) => return set_the_books_aside(config, &how),
            Err(why) => Error::IrreplaceableBooks(how, Box::new(why)),
        };
    }
    if backup::may_have_caused(config, &error) { backup::give_up(config, owner, &error) } else { Err(error) }
}

fn set_the_books_aside(config: &Config, how: &str) -> Result<()> {
    tracing::error!(how, "the books are damaged, and will be rebuilt from the journal; replace the disk");
    let aside = config.data.join(DAMAGED_BOOKS);
    if aside.try_exists()? {
        std::fs::remove_dir_all(&aside)?;
    }
    Ok(std::fs::rename(config.books(), &aside).map_err(|error| ConfigError::new(&aside, error))?)
}

async fn serve(config: Config, shutdown: Shutdown) -> Result<()> {
    let (tokens, superseded) = (Tokens::load(&config)?, config.data.join(SUPERSEDED));
    if superseded.try_exists()? {
        return Err(Error::Superseded(superseded));
    }
    let (server, monitor, http) = (Server::bind(config.http.clone()).await?, Monitor::new(), client::new()?);
    let (settings, metrics, stop) = (config.clone(), monitor.clone(), shutdown.clone());
    let opened =
        spawn_blocking(move || start::open(&settings, &metrics, &stop)).await.map_err(io::Error::other)??;
    let Some((bank, writer, inbox)) = opened else { return Ok(()) };
    let (bank, (to_sender, actions)) = (Arc::new(bank), mpsc::channel());
    let writing = spawn_blocking(move || writer.run(inbox, to_sender));

    if bank.network.file().archives.is_empty() {
        tracing::warn!("the network file lists no archive, so no payment will be credited");
    }
    let shelf = Shelf::new(config.statements(), shutdown.clone());
    let (follower, mut tasks) = (Follower::new(bank.clone(), http.clone(), monitor.clone()), JoinSet::new());
    let chores = Chores::start()?;
    {
        let _on_their_threads = chores.0.as_ref().map(Runtime::enter);
        follower.start(&mut tasks);
        tasks.spawn(sender::run(bank.clone(), actions, LastRun::in_folder(&config.data)));
        let amendments = bank.amendments.clone();
        tasks.spawn(async move {
            amendments.scrub().await;
            match amendments.follow().await {}
        });
        tasks.spawn(disk::watch_room([config.data.clone(), config.mirror.clone()], monitor.clone()));
        tasks.spawn(lost_references::seek(bank.clone(), http.clone(), config.opening_orders.clone()));
        tasks.spawn(backup::run(bank.clone(), config.clone(), shelf.clone(), monitor.clone()));
        tasks.spawn(openings::run(bank.clone(), config));
        tasks.spawn(floors::run(bank.clone(), http.clone(), monitor.clone()));
        tasks.spawn(scrub::run(bank.clone(), monitor.clone()));
    }

    let operators = tokens.clone();
    let server = server
        .allowing_bodies_of(Release::max_bytes(bank.network.quorum().validators()))
        .allowing_some_bodies_of(api::MAX_BULK_BYTES, move |headers| operators.is_in(headers));
    let routes = api::router(bank.clone(), follower, http, tokens, shelf, &mut tasks).merge(monitor.router());
    // If the writer stops, so does the sender.
    let outcome = tokio::select! {
        served = server.serve(routes, shutdown.clone()) => served.map_err(Error::from),
        Some(Ok(Err(error))) = tasks.join_next() => Err(error),
    };
    // Nobody goes on waiting for the backup.
    shutdown.trigger();
    tasks.shutdown().await;
    chores.stop().await;
    bank.stop();
    let written = writing.await.map_err(io::Error::other)?;
    if !written.as_ref().is_err_and(Error::is_given_up) && written? == Phase::Superseded {
        std::fs::File::create(&superseded)?.sync_all()?;
        return Err(Error::Superseded(superseded));
    }
    outcome
}
