//! The witness's process: one link, one disk.

use std::sync::Arc;
use std::time::Duration;

use prometheus_client::metrics::gauge::Gauge;
use tallyline_chain::{Chain, FromWitness, MAX_FRAME_BYTES, Scrubber};
use tallyline_link::{AccessList, Listener, Sender};
use tallyline_protocol::{Network, Sequence, ValidatorIndex};
use tallyline_service::amendments::Amendments;
use tallyline_service::{ConfigError, Monitor, NodeKeys, Pulse, Shutdown, http, load_network};
use tallyline_store::{DataFolder, Disk, Options, RealDisk};
use tokio::sync::watch;
use tokio::task::JoinSet;

use crate::acceptor::Acceptor;
use crate::config::Config;
use crate::lookout::watch_archives;
use crate::readiness::Readiness;
use crate::requests::Requests;
use crate::witness::{Session, Witness};

/// How many threads its runtime should have, so that the link is read while the disk syncs.
pub const THREADS: usize = 2;

const CHECK_FILES_EVERY: Duration = Duration::from_millis(500);

/// Why a witness stopped.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error("the log cannot be used: {0}")]
    Log(#[from] tallyline_chain::Error),
    #[error("cannot listen: {0}")]
    Listen(#[from] tallyline_link::Error),
    #[error(transparent)]
    Io(#[from] std::io::Error),
}

/// Starts the copy of a log that has never been signed. A lost copy is resynced by the validator instead.
pub fn create_log(config: &Config) -> Result<(), Error> {
    let network = load_network(&config.network)?;
    let (index, _) = config.validator_in(&network)?;
    Ok(open(config, disk_of(config)?, network, index)?.create()?)
}

const ASK_ARCHIVES_EVERY: Duration = Duration::from_secs(2);

/// Serves the validator until `shutdown`, or until the disk fails.
pub async fn run(config: Config, shutdown: Shutdown) -> Result<(), Error> {
    let disk = disk_of(&config)?;
    run_on(config, disk, shutdown).await
}

fn disk_of(config: &Config) -> Result<Arc<dyn Disk>, Error> {
    DataFolder::Validator.check(&config.data)?;
    Ok(Arc::new(RealDisk::open(&config.data)?))
}

/// [`run`] with its log on this disk, which may be made to fail.
pub async fn run_on(config: Config, disk: Arc<dyn Disk>, shutdown: Shutdown) -> Result<(), Error> {
    let network = load_network(&config.network)?;
    let amendments = Amendments::open(&network, &config.data);
    let (index, validator_key) = config.validator_in(&network)?;
    let access_list = AccessList { listed: vec![validator_key], strangers: 0 };
    let keys = NodeKeys::load(&config.keys)?;
    let chain = open(&config, disk, network, index)?;
    let witness = Witness::new(chain, config.reserve_mib << 20);
    witness.chain().scrubber().find_missing()?;

    let monitor = Monitor::new();
    let readiness = Readiness::new(monitor.clone());
    let mut server = Server {
        acceptor: Acceptor::open(
            Listener::bind_for(access_list, config.listen, &keys.link, MAX_FRAME_BYTES).await?,
            (config.validator, amendments.clone()),
            config.data.clone(),
            readiness.clone(),
        ),
        witness,
        pulse: Pulse::start()?,
        signed: watch::Sender::default(),
        pruning: JoinSet::new(),
        next_sequence: monitor
            .gauge("witness_next_sequence", "The sequence number after the newest seal held"),
        connected: monitor.gauge("witness_connected", "1 while the validator is connected"),
        readiness,
    };
    let http = http::Server::bind(config.http).await?;
    // Only the holder of the validator's link key can start a term, so that shows whose witness this is.
    monitor.set_not_ready(match server.witness.chain().extent().term {
        0 => format!("validator {index} has never connected; is `validator` in the config right?"),
        _ => format!("waiting for validator {index}, to compare logs"),
    });
    tracing::info!(listen = %config.listen, extent = ?server.witness.chain().extent(), "witness is listening");
    let scrubber = server.witness.chain().scrubber().clone();
    let mut watching = JoinSet::new();
    watching.spawn(server.readiness.clone().watch_disk());
    tokio::select! {
        never = watch_archives(amendments.clone(), index, server.next_sequence.clone(), server.signed.clone()) => match never {},
        never = learn_while_alone(amendments, server.connected.clone()) => match never {},
        failure = watch_files(scrubber) => failure,
        failure = server.serve() => failure,
        stopped = http.serve(monitor.router(), shutdown) => Ok(stopped?),
    }
}

/// Learns amendments while the validator is away. The validator may have a new link key, which it cannot tell of until it is let
/// in.
async fn learn_while_alone(amendments: Amendments, connected: Gauge) -> std::convert::Infallible {
    loop {
        tokio::time::sleep(ASK_ARCHIVES_EVERY).await;
        if connected.get() == 0 {
            amendments.catch_up().await;
        }
    }
}

/// Checks that the log's files are in place. That cannot be left to the scrubber: it steps only when the validator says so, and a
/// witness stays ready while its validator is stopped.
async fn watch_files(scrubber: Arc<Scrubber>) -> Result<(), Error> {
    loop {
        tokio::time::sleep(CHECK_FILES_EVERY).await;
        let scrubber = scrubber.clone();
        tokio::task::spawn_blocking(move || scrubber.check_files())
            .await
            .map_err(std::io::Error::other)??;
    }
}

fn open(
    config: &Config,
    disk: Arc<dyn Disk>,
    network: Network,
    index: ValidatorIndex,
) -> Result<Chain, Error> {
    Ok(Chain::open(disk, Options { segment_bytes: config.segment_kib << 10 }, Arc::new(network), index)?)
}

struct Server {
    acceptor: Acceptor,
    witness: Witness,
    pulse: Pulse,
    /// The highest of the validator's seals that an archive has shown.
    signed: watch::Sender<Option<Sequence>>,
    pruning: JoinSet<Result<(), tallyline_chain::Error>>,
    next_sequence: Gauge,
    connected: Gauge,
    readiness: Readiness,
}

impl Server {
    /// Serves one link at a time. A new one from the validator replaces the old, which may be dead unnoticed.
    async fn serve(&mut self) -> Result<(), Error> {
        let mut link = self.acceptor.accept().await;
        for session in (0..).map(Session) {
            self.connected.set(1);
            let successor = self.serve_link(session, link).await?;
            self.connected.set(0);
            link = match successor {
                Some(link) => link,
                None => self.acceptor.accept().await,
            };
        }
        Ok(())
    }

    async fn serve_link(
        &mut self,
        session: Session,
        (mut requests, mut sender): (Requests, Sender),
    ) -> Result<Option<(Requests, Sender)>, Error> {
        loop {
            let request = tokio::select! {
                successor = self.acceptor.accept() => return Ok(Some(successor)),
                request = requests.next() => request,
            };
            let Ok(request) = request.inspect_err(|error| tracing::warn!(%error, "lost the validator"))
            else {
                return Ok(None);
            };
            let (now, was_interrupted) = self.pulse.take();
            if was_interrupted {
                self.witness.handle_interruption();
            }
            if let Some(sequence) = self.signed.send_replace(None) {
                self.witness.handle_signed(sequence);
            }
            // This blocks on the disk. The next requests are read by a task of their own meanwhile.
            self.readiness.handle_request();
            let reply = self.witness.handle(session, request, now)?;
            let is_checked = self.witness.chain().scrubber().is_checked();
            self.readiness.handle_log(session, self.witness.is_in_step(), is_checked);
            tokio::select! {
                successor = self.acceptor.accept() => return Ok(Some(successor)),
                sent = sender.send(&reply) => if sent.is_err() { return Ok(None) },
            }
            self.next_sequence.set(self.witness.chain().extent().next.0 as i64);
            if let FromWitness::Damaged(entries) = reply {
                tracing::warn!(?entries, "entries are damaged or missing; asking the validator for its copy");
            }
            self.prune()?;
            // The signal to stop shares this thread, and behind a slow disk the next request is always waiting.
            tokio::task::yield_now().await;
        }
    }

    fn prune(&mut self) -> Result<(), Error> {
        if let Some(Ok(outcome)) = self.pruning.try_join_next() {
            outcome?;
        }
        if self.pruning.is_empty()
            && let Some(before) = self.witness.poll_prune()
        {
            let (pruner, scrubber) = (self.witness.chain().pruner(), self.witness.chain().scrubber().clone());
            self.pruning.spawn_blocking(move || pruner.prune(before.0).and_then(|()| scrubber.step()));
        }
        Ok(())
    }
}
