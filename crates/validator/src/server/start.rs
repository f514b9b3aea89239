//! Starting up: everything that must be true before the first signature.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, Instant};

use tallyline_chain::Chain;
use tallyline_link::{Backoff, Listener};
use tallyline_protocol::wire::MAX_FRAME_BYTES;
use tallyline_protocol::{Network, PublicKey, SecretKey};
use tallyline_service::amendments::Amendments;
use tallyline_service::{ConfigError, Monitor, Pulse, Shutdown, SystemClock, http};
use tallyline_store::{DataFolder, Disk, Options, RealDisk};
use tokio::sync::{mpsc, watch};
use tokio::task::JoinSet;

use super::acceptor::Acceptor;
use super::amendments::Witnessed;
use super::asking::Asking;
use super::disk::Writer;
use super::event::Event;
use super::health::Health;
use super::making_room::make_room;
use super::metrics::Metrics;
use super::node::{Node, Parts};
use super::pruning::Pruning;
use super::ratifying::Ratifier;
use super::served_log::ServedLog;
use super::threads::{Threads, run_on};
use super::witness::WitnessDialer;
use super::{Clocks, Environment, Error, blocking, handover, keys, repairing, vouching};
use crate::config::Config;
use crate::rules::{Identity, Intake, Phase, Stamper, excused_by, is_vouched_for};

/// While a file of this name is in the data folder, the validator does not start.
pub(super) const HALTED: &str = "HALTED";

/// How long clients and archives get to show a starting validator a seal that it has forgotten. Every client
/// that lost it dials again within the longest backoff, and this is a fifth more.
fn listening_time() -> Duration {
    Backoff::LONGEST * 6 / 5
}

/// Starts the log of a validator whose key has never signed. A lost log is restored from the witness instead.
pub fn create_log(config: &Config) -> Result<(), Error> {
    let (identity, _) = config.identify(config.amendments()?.network())?;
    if !identity.term().is_first() {
        return Err(ConfigError::new(
            &config.keys,
            "a new key goes on with the validator's log, and cannot start another",
        )
        .into());
    }
    open(disk_of(config)?, config.tuning.layout(), &identity)?.create()?;
    vouch_for_disks(config)
}

/// Lets a validator that waits for the archives, or that starts within an hour, sign without their answers. The caller answers
/// for its disk or its witness's having all that it has signed.
pub fn vouch_for_disks(config: &Config) -> Result<(), Error> {
    DataFolder::Validator.check(&config.data)?;
    vouching::give(&config.data).map_err(|error| ConfigError::new(&config.data, error).into())
}

/// Runs a validator until `shutdown`, or until it must not go on.
pub async fn run(config: Config, shutdown: Shutdown) -> Result<(), Error> {
    let environment = Environment { clock: Arc::new(SystemClock), disk: disk_of(&config)? };
    run_in(config, environment, shutdown).await
}

pub(super) fn disk_of(config: &Config) -> Result<Arc<dyn Disk>, Error> {
    DataFolder::Validator.check(&config.data)?;
    Ok(Arc::new(RealDisk::open(&config.data)?))
}

/// [`run`], on a given clock and disk.
pub async fn run_in(config: Config, environment: Environment, shutdown: Shutdown) -> Result<(), Error> {
    let disk = environment.disk.clone();
    if disk.list()?.iter().any(|name| name == HALTED) {
        return Err(Error::Halted);
    }
    let monitor = Monitor::new();
    let http = http::Server::bind(config.http.clone()).await?;
    // A stop needs no ceremony: whatever has been signed is on both disks already.
    let outcome = tokio::select! {
        failure = validate(&config, environment, &monitor) => Err(failure.unwrap_err()),
        stopped = http.serve(monitor.router(), shutdown) => Ok(stopped?),
    };
    if let Err(reason @ (Error::Amnesia(_) | Error::HasLeft(_))) = &outcome {
        let file = disk.create(HALTED)?;
        file.write_at(0, format!("{reason}\n").as_bytes())?;
        file.sync()?;
        disk.sync()?;
    }
    outcome
}

async fn validate(config: &Config, environment: Environment, monitor: &Monitor) -> Result<Infallible, Error> {
    let amendments = config.amendments()?;
    let chosen = keys::identify_anew(config, &amendments, monitor).await?;
    let (other_key, mut following) =
        (keys::other_key_in_effect(config, &amendments, &chosen.0)?, JoinSet::new());
    let followed = amendments.clone();
    following.spawn(async move { followed.follow().await });
    tokio::select! {
        failure = validate_as(chosen, config, environment, amendments.clone(), monitor) => failure,
        () = other_key => Err(Error::NewKey),
    }
}

async fn validate_as(
    (identity, link_key): (Identity, SecretKey),
    config: &Config,
    environment: Environment,
    amendments: Amendments,
    monitor: &Monitor,
) -> Result<Infallible, Error> {
    let archives = config.awaited_archives(&identity.network)?;
    warn_of_unknown_archives(&archives, &identity.network);
    let health = Health::new(monitor.clone());
    let clocks = Clocks { wall: environment.clock, started: Instant::now() };
    let witnessed = Witnessed::new(amendments.clone(), config, link_key.clone());

    monitor.set_not_ready("opening the log");
    let (disk, layout, opener) = (environment.disk.clone(), config.tuning.layout(), identity.clone());
    let chain = blocking(move || open(disk, layout, &opener)).await?;
    let pruning = Arc::new(Pruning::new(config, &archives, &chain, environment.disk));
    let (history, scrubber) = (chain.history().clone(), chain.scrubber().clone());
    let finder = scrubber.clone();
    blocking(move || finder.find_missing()).await?;
    let writer = Writer::start(chain)?;
    let links = Threads::start("links", config.tuning.link_threads())?;
    let dialer = WitnessDialer {
        links: links.handle().clone(),
        witness: config.witness.clone(),
        link_key: link_key.clone(),
        salt: identity.salt,
        amendments: witnessed.clone(),
        bequest: handover::SecondCopy {
            data: config.data.clone(),
            identity: identity.clone(),
            history: history.clone(),
        },
        writer: writer.handle(),
        health: health.clone(),
        pruning: pruning.clone(),
        shortage: watch::Sender::default(),
    };
    let bind = || {
        let (access_list, address, key) =
            (Acceptor::access_list(&identity.network), config.listen, link_key.clone());
        run_on(links.handle(), async move {
            Listener::bind_for(access_list, address, &key, MAX_FRAME_BYTES).await
        })
    };
    let early_listener = if identity.term().is_first() { None } else { Some(bind().await?) };
    let (first_dialer, mut shortages) = (dialer.clone(), dialer.shortage.subscribe());
    let mut reconciling = pin!(first_dialer.reconcile(Phase::Starting));
    let reconciled = tokio::select! {
        witness = &mut reconciling => Ok(witness?),
        Some(shortage) = async { *shortages.wait_for(Option::is_some).await.ok()? } => Err(shortage),
        Some(never) = async { Some(keys::tell_of_later_keys(early_listener.as_ref()?, &amendments).await) } => match never {},
    };
    let reconciled_at = clocks.now().uptime;
    let status = reconciled.as_ref().map_or_else(|shortage| shortage.witness, |witness| witness.status);
    let is_vouched_for = is_vouched_for(status, clocks.now().wall);

    // From here the log can be compared with what others hold, even while it is replayed.
    let (events, mut inbox) = mpsc::channel(Node::INBOX);
    let shortage = reconciled.as_ref().err().copied();
    let inherited = handover::Inherited::load(&config.data, &identity, &history)?;
    let served_log =
        Arc::new(ServedLog::new(identity.clone(), history.clone(), scrubber.clone(), shortage, inherited));
    let listener = match early_listener {
        Some(listener) => listener,
        None => bind().await?,
    };
    let ratifier = Ratifier::new(identity.clone(), amendments.clone(), clocks.wall.clone());
    let acceptor = {
        let _there = links.handle().enter();
        Acceptor::open(
            listener,
            served_log.clone(),
            pruning.clone(),
            events,
            health,
            witnessed.clone(),
            ratifier,
        )?
    };
    let pulse = Pulse::start()?;
    let mut asking = Asking::start(served_log.clone(), link_key.clone(), amendments.clone());
    let Ok(mut witness) = reconciled else {
        let serving = async {
            if !is_vouched_for {
                // Nothing is signed in this run, so the newest entry need not be repaired, and no word of the operator's is used up.
                asking
                    .wait_for_proof(&excused_by(&history).unwrap_or_default(), &config.data, monitor)
                    .await?;
            }
            acceptor.welcome();
            make_room(&pruning, &served_log, &mut inbox, &Metrics::new(monitor), &clocks).await
        };
        return tokio::select! {
            failure = serving => failure,
            equal = reconciling => Err(equal.map_or_else(Error::from, |_| Error::HasMadeRoom)),
        };
    };
    monitor.set_not_ready("replaying the log");
    let pace = config.tuning.pace();
    let (memory, listened, ..) = tokio::join!(
        repairing::replay(&identity, pace, &history, &scrubber, (&dialer, &mut witness)),
        asking.listen(),
        // Catch up on amendments: a bank may have been suspended since this disk was written.
        witnessed.compared(),
        amendments.catch_up(),
        tokio::time::sleep(listening_time()),
    );
    let memory = listened.and(memory)?;
    let excused = excused_by(&history)?;
    asking.handle_log(&excused);
    if !is_vouched_for {
        tokio::select! {
            biased;
            proved = asking.wait_for_proof(&excused, &config.data, monitor) => proved?,
            // Nothing else is queued before the welcome.
            Some(Event::Failed(failure)) = inbox.recv() => return Err(failure),
        }
    }
    vouching::use_up(&config.data)?;
    if identity.has_left() {
        monitor.set_not_ready("its seat has passed to a new operator, for whom it signs its log");
        repairing::repair_all(&history, &scrubber, (&dialer, &mut witness)).await?;
        return handover::leave(&config.data, served_log, &witnessed).await;
    }
    let newest = history.newest()?.map(|head| head.header.timestamp).unwrap_or_default();
    keys::retire_earlier_keys(&identity, &amendments, newest).await;
    let mut stamper = Stamper::new(identity.clone(), pace, memory, witness.status, reconciled_at);
    stamper.handle_excused(excused);
    let (next, accounts) = (stamper.published().0, stamper.memory().accounts());
    tracing::info!(index = identity.index.0, next, accounts, took = ?clocks.now().uptime, "validator has caught up");

    let parts = Parts {
        amendments: witnessed,
        intake: Intake::new(config.tuning.quotas()),
        tuning: config.tuning.clone(),
        metrics: Metrics::new(monitor),
        stamper,
        clocks,
        writer,
        dialer,
        served_log,
        pruning,
        acceptor,
        asking,
        pulse,
        data: config.data.clone(),
    };
    Node::new(parts, witness, inbox).run().await
}

/// A mistyped key would hold up pruning until the disk was full.
fn warn_of_unknown_archives(awaited: &[PublicKey], network: &Network) {
    for key in awaited {
        if !network.file().archives.iter().any(|archive| archive.link_key == *key) {
            tracing::warn!(%key, "`prune_after_archives` waits for a link key that no listed archive has");
        }
    }
}

pub(super) fn open(
    disk: Arc<dyn Disk>,
    layout: Options,
    identity: &Identity,
) -> Result<Chain, tallyline_chain::Error> {
    Chain::open(disk, layout, identity.network.clone(), identity.index)
}
