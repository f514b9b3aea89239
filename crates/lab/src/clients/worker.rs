//! One process of real clients. It reads its [`Role`] from stdin, prints a line once it is ready, reads its [`Cue`], and prints what it
//! measured. It ends when its input closes, so it never outlives the run.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Timestamp, Vote};
use tallyline_service::Shutdown;
use tempfile::TempDir;
use tokio::io::{AsyncBufReadExt, BufReader, stdin};
use tokio::net::{UnixListener, UnixStream};
use tokio::sync::oneshot;
use tokio::task::JoinSet;
use tokio::time::timeout;

use super::Cast;
use super::accounts::Accounts;
use super::checks::Checks;
use super::counter::Counter;
use super::ledger::Ledger;
use super::paying::{AHEAD, Customers};
use super::script::{LEAD, Sale, Script};
use super::selling::Street;
use crate::clock;
use crate::history::{Sampler, Writer};
use crate::nodes::Metered;
use crate::report::{Paid, Samples, Sold};
use crate::scheme::probe;
use crate::workload::Shard;

const BETWEEN_REPORTS: Duration = Duration::from_secs(10);

/// Which side of the counter a process is on.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Phones,
    Tills,
}

/// What one process is to do.
#[derive(Serialize, Deserialize)]
pub struct Role {
    pub cast: Cast,
    /// Its part of the shard.
    pub part: Shard,
    pub side: Side,
    /// The socket at which the part's two processes meet.
    pub counter: PathBuf,
    /// The file in which the shard's processes share their checks.
    pub checks: PathBuf,
    /// Its file of the history.
    pub history: Option<PathBuf>,
}

/// When it is to play.
#[derive(Serialize, Deserialize)]
pub struct Cue {
    pub start: Timestamp,
    pub give_up_at: Timestamp,
}

/// The whole life of the process. It leaves its folder in `storage`, to be removed once nothing runs any more.
pub async fn run(storage: &mut Option<TempDir>) -> Result<()> {
    let mut lines = BufReader::new(stdin()).lines();
    let role: Role = serde_json::from_str(&lines.next_line().await?.context("the run has ended")?)?;
    let folder = tempfile::Builder::new().prefix("tallyline-clients-").tempdir_in(&role.cast.storage)?;
    let (folder, (told, cue)) = (storage.insert(folder).path(), oneshot::channel());
    let listen = async {
        if let Some(line) = lines.next_line().await? {
            _ = told.send(serde_json::from_str::<Cue>(&line)?);
            lines.next_line().await?;
        }
        anyhow::Ok(())
    };
    let work = async {
        let (paid, sold) = work(&role, folder, cue).await?;
        println!("{}", serde_json::to_string(&(paid, sold))?);
        anyhow::Ok(())
    };
    let shutdown = Shutdown::on_signals()?;
    tokio::select! {
        ended = listen => ended,
        Err(error) = work => Err(error),
        () = shutdown.wait() => bail!("interrupted"),
    }
}

async fn work(role: &Role, folder: &Path, cue: oneshot::Receiver<Cue>) -> Result<(Paid, Sold)> {
    let (Role { cast, part, side, counter, checks, history }, began) = (role, Instant::now());
    let checks = Checks::open(checks)?;
    Vote::share_checks(move |proofs| checks.all_hold(proofs));
    let script = Script::write(&cast.source, cast.shard, *part)?;
    let accounts = Accounts::of(cast, *part).await?;
    let sold = Sold { shard: cast.shard.index, banks: accounts.banks.indexes().len(), ..Sold::default() };
    let (sampler, history) = (Sampler::new(cast.sample), Writer::create(history.as_deref())?);
    let ledger = Arc::new(Mutex::new(Ledger::new(sold, accounts.first_phone, sampler, history)));
    let be_ready = async |accounts: usize| {
        let funding_ms = began.elapsed().as_millis() as u64;
        println!("ready");
        let (cue, mut ledger) = (cue.await?, ledger.lock());
        (ledger.sold.accounts, ledger.sold.funding_ms) = (accounts, funding_ms);
        (ledger.paid.shard, ledger.paid.start, ledger.paid.end) = (cast.shard, cue.start, cue.start);
        anyhow::Ok(cue)
    };
    match side {
        Side::Phones => {
            let preparing = Customers::prepare(&script, folder, accounts, ledger.clone(), cast.ahead_share);
            let customers = with_progress(preparing, &ledger, script.phones.len(), "phones").await?;
            let cue = be_ready(script.phones.len()).await?;
            ledger.lock().count_due(&script, cue.start);
            let counter = Arc::new(Counter::over(UnixStream::connect(counter).await?));
            let used = play(script.sales, cue, AHEAD, move |sale, due| {
                customers.clone().play(counter.clone(), sale, due)
            })
            .await;
            ledger.lock().paid.process = used;
        }
        Side::Tills => {
            let door = UnixListener::bind(counter)?;
            let preparing = Street::prepare(&script, folder, accounts, ledger.clone());
            let street = with_progress(preparing, &ledger, script.shops.len(), "tills").await?;
            let cue = be_ready(script.shops.len() + 1).await?;
            let (counter, probed) = (Arc::new(Counter::over(door.accept().await?.0)), ledger.clone());
            tokio::spawn(probe(move |late| probed.lock().sold.heard.lateness.record(late)));
            let used = play(script.sales, cue, LEAD, move |sale, due| {
                street.clone().play(counter.clone(), sale, due)
            })
            .await;
            let sold = &mut ledger.lock().sold;
            (sold.tills, sold.process) = (script.shops.len(), used);
        }
    }
    ledger.lock().finish()
}

/// Says now and then how far `preparing` has come, so that an operator can end a run that will never begin.
async fn with_progress<T>(
    preparing: impl Future<Output = T>,
    ledger: &Mutex<Ledger>,
    all: usize,
    what: &str,
) -> T {
    let mut preparing = Box::pin(preparing);
    loop {
        if let Ok(prepared) = timeout(BETWEEN_REPORTS, &mut preparing).await {
            return prepared;
        }
        let mut ledger = ledger.lock();
        let errors = ledger.clients().errors.count;
        eprintln!("{} of {all} {what} are ready, after {errors} errors", ledger.prepared);
    }
}

/// Begins each sale `lead` before it is due, and returns what the process used meanwhile. It runs on a worker, since the main thread
/// would be woken by one for each sale, and would wake another.
async fn play<F: Future<Output = ()> + Send + 'static>(
    script: Vec<Sale>,
    Cue { start, give_up_at }: Cue,
    lead: Duration,
    begin: impl Fn(Sale, Timestamp) -> F + Send + 'static,
) -> Samples {
    let (meter, mut sales) = (Metered::start(std::process::id()), JoinSet::new());
    let playing = async move {
        for sale in script {
            let due = start + Duration::from_micros(sale.at_us);
            if due > clock::now() + lead {
                clock::sleep_until(clock::before(due, lead)).await;
            }
            sales.spawn(begin(sale, due));
            while sales.try_join_next().is_some() {}
        }
        let all_ended = async { while sales.join_next().await.is_some() {} };
        let _or_the_rest_count_as_never_ended = timeout(give_up_at.since(clock::now()), all_ended).await;
        sales.shutdown().await;
    };
    tokio::spawn(playing).await.expect("playing does not panic");
    meter.samples()
}
