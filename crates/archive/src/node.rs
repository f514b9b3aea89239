//! The process: one thread follows, one writes, one recalls, one scrubs, two look after cold storage, one calls the roll, and the runtime serves. If any part fails, all stop.
//!
//! If it was the index that failed, they start again with a new one. Only validators are answered until that is built.
//! They also start again for each pass over a damaged journal, and once an entry that stopped them has been mended.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures_util::FutureExt;
use parking_lot::Mutex;
use tallyline_gateway::LastResort;
use tallyline_link::{AccessList, Listener};
use tallyline_protocol::{MAX_PROOF_BYTES_PER_VOTE, Network, SecretKey, Topic, wire};
use tallyline_service::amendments::{Amendments, latest};
use tallyline_service::http::Server;
use tallyline_service::{NodeKeys, Shutdown, load_network};
use tokio::sync::{mpsc, oneshot, watch};

use crate::address::Address;
use crate::cold::{self, Cold};
use crate::completeness::logs_that_see_all;
use crate::error::{Error, Result};
use crate::folder::SalvagePlan;
use crate::follow::{Following, Leave};
use crate::frontend::Frontend;
use crate::metrics::Metrics;
use crate::store::Store;
use crate::writer::{Stall, Writer};
use crate::{Config, folder, http, links, newest_seals, peer, recall, scrubber};

/// The threads that the runtime should have for serving. Following and writing bring their own.
pub fn threads() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from).max(2)
}

/// A batch is a few milliseconds of the logs, or tens of megabytes while catching up.
const QUEUED_BATCHES: usize = 4;
/// More than the proposer leaves unanswered.
const QUEUED_TRANSMITS: usize = 1024;
/// A proof that is handed in must fit in a frame to another archive.
const MAX_PROOF_BYTES: usize = wire::MAX_FRAME_BYTES / 2;
/// A disk that spoils every index must not make the archive spin.
const BEFORE_A_REBUILD: Duration = Duration::from_millis(500);
const LAST_READ_POLL: Duration = Duration::from_millis(2);

/// Runs an archive until `shutdown`, after which the process must exit. The runtime must be of the multi-threaded kind.
pub async fn run(config: Config, shutdown: Shutdown) -> Result<()> {
    let network = latest(Amendments::open(&load_network(&config.network)?, &config.data).network()).await;
    config.check_gone(&network)?;
    let identity = NodeKeys::load(&config.keys)?.link;
    if !network.sight_of(Some(identity.public())).is_whole() {
        let reason = "the network is closed, and no `[[archives]]` or `[[auditors]]` entry has this archive's link key";
        return Err(tallyline_service::ConfigError::new(&config.network, reason).into());
    }
    tallyline_store::DataFolder::Archive.claim(&config.data)?;
    let server = Server::bind(config.http.clone()).await?;
    let access_list = AccessList { listed: links::listed(&network), strangers: links::MAX_STRANGERS };
    let listener =
        Listener::bind_for(access_list, config.listen, &identity, links::MAX_REQUEST_BYTES).await?;

    let amendments = Amendments::open(&network, &config.data);
    let last_resort = LastResort::start(&amendments, config.http.max_connections)?;
    let ((plan, found_whole), cold) = (Default::default(), Cold::new(&config, &network, &identity));
    let node = Node {
        config,
        network,
        amendments,
        identity,
        listener,
        last_resort,
        plan,
        cold,
        found_whole,
        shutdown,
    };
    let mut ended = node.run_once(server).await;
    while !node.shutdown.is_triggered() {
        match ended {
            Err(error) if error.is_damage_to_index() => {
                tracing::error!(%error, "starting again with a new index; the disk wants replacing");
                tokio::time::sleep(BEFORE_A_REBUILD).await;
            }
            Err(error) => return Err(error),
            // The archive stops unasked and without an error only in order to start again.
            Ok(()) => tracing::info!("starting again, to go on salvaging or on a mended journal"),
        }
        ended = node.run_once(Server::bind(node.config.http.clone()).await?).await;
    }
    ended
}

struct Node {
    config: Config,
    network: Arc<Network>,
    amendments: Amendments,
    identity: SecretKey,
    listener: Listener,
    last_resort: LastResort,
    plan: Arc<SalvagePlan>,
    cold: Cold,
    /// The entries that have stopped it since its index was made, and that then read whole.
    found_whole: Mutex<BTreeSet<u64>>,
    shutdown: Shutdown,
}

impl Node {
    /// From opening the data folder to letting go of it. An index that proved damaged is not believed again.
    async fn run_once(&self, server: Server) -> Result<()> {
        let (config, network, plan) = (self.config.clone(), self.network.clone(), self.plan.clone());
        // This can take hours, and is safe against a kill at any moment. So a stop leaves it to end with the process.
        let seals = watch::Sender::default();
        let (found, stop) = (seals.clone(), self.shutdown.child());
        let cold = Arc::new(self.cold.until(stop.clone()));
        let opening = async {
            tokio::select! {
                opened = on_thread("replay", move || folder::open(&network, (&config, &cold), &plan, &found)) => opened,
                never = newest_seals::serve(&self.listener, &seals) => match never {},
            }
        };
        let Some((writer, stalls)) = self.shutdown.until(opening).await.transpose()? else { return Ok(()) };
        let store = writer.store.clone();
        let ended = self.work(writer, stalls, server, stop).await;
        let has_bad_index = ended.as_ref().is_err_and(Error::is_damage_to_index);
        if has_bad_index || (ended.is_ok() && !self.shutdown.is_triggered()) {
            // A read outlives the task that began it, and keeps the old index open.
            while Arc::strong_count(&store) > 1 {
                tokio::time::sleep(LAST_READ_POLL).await;
            }
        }
        drop(store);
        if has_bad_index {
            self.found_whole.lock().clear();
            self.cold.discard_index(&self.config.data.join("index"))?;
        }
        ended
    }

    async fn work(
        &self,
        mut writer: Writer,
        stalls: Vec<Stall>,
        server: Server,
        stop: Shutdown,
    ) -> Result<()> {
        writer.link_key = Some(self.identity.public());
        let metrics = Arc::new(Metrics::new(&self.network));
        self.show_listing(&writer.store, &metrics);
        let ((inputs, inbox), (transmits, outbox)) =
            (std::sync::mpsc::sync_channel(QUEUED_BATCHES), mpsc::channel(QUEUED_TRANSMITS));
        scrubber::show_alarm(&writer.store, &metrics);
        let others = peer::others(&writer.store, &self.identity).into();
        let frontend =
            Frontend::new(writer.store.clone(), metrics.clone(), inputs.clone(), others, stalls.clone());

        let following = on_thread("follow", {
            let (store, metrics, stop) = (writer.store.clone(), metrics.clone(), stop.clone());
            let leave = |gone: &[_]| Leave { gone: gone.iter().copied().collect(), plan: self.plan.clone() };
            let (identity, leave) = (self.identity.clone(), self.config.skip_lost_history.gone().map(leave));
            let follow = async move {
                Following::start(store, metrics, &identity, leave, stalls, (inputs, outbox)).run().await
            };
            move || block_on(follow, &stop)
        });
        let recalling = on_thread("recall", {
            let (frontend, identity, stop) = (frontend.clone(), self.identity.clone(), stop.clone());
            move || block_on(recall::run(frontend, identity), &stop)
        });
        let scrubbing = on_thread("scrub", {
            let (store, metrics) = (writer.store.clone(), metrics.clone());
            let (identity, stop) = (self.identity.clone(), stop.clone());
            move || block_on(scrubber::run(&store, &metrics, &identity), &stop)
        });
        let sampling = on_thread("scrub-cold", {
            let (store, metrics) = (writer.store.clone(), metrics.clone());
            let (identity, stop) = (self.identity.clone(), stop.clone());
            move || block_on(scrubber::run_on_cold(&store, &metrics, &identity), &stop)
        });
        let moving = on_thread("move", {
            let (store, metrics, stop) = (writer.store.clone(), metrics.clone(), stop.clone());
            move || block_on(cold::keep_moving(&store, &metrics), &stop)
        });
        let calling = on_thread("roll-call", {
            let (roll_call, amendments) = (frontend.roll_call.clone(), self.amendments.clone());
            let (identity, stop) = (self.identity.clone(), stop.clone());
            move || block_on(roll_call.run(&amendments, &identity).map(Ok), &stop)
        });
        let writing = on_thread("write", {
            let (metrics, stop) = (metrics.clone(), stop.clone());
            move || writer.run(&inbox, &transmits, &metrics, &stop)
        });
        let serving = async {
            let routes = http::routes(
                frontend.clone(),
                self.amendments.clone(),
                self.identity.clone(),
                &self.last_resort,
            );
            let proof_bytes =
                MAX_PROOF_BYTES.min(2 * MAX_PROOF_BYTES_PER_VOTE * self.network.quorum().validators());
            Ok(server.allowing_bodies_of(proof_bytes * 4 / 3).serve(routes, stop.clone()).await?)
        };
        let watching = async {
            stop.until(frontend.index_damaged.wait()).await.map_or(Ok(()), |()| Err(Error::DamagedIndex))
        };
        let (followed, recalled, scrubbed, called, written, served, watched, sampled, moved, ..) = tokio::join!(
            then_stop(following, &stop),
            then_stop(recalling, &stop),
            then_stop(scrubbing, &stop),
            then_stop(calling, &stop),
            then_stop(writing, &stop),
            then_stop(serving, &stop),
            then_stop(watching, &stop),
            then_stop(sampling, &stop),
            then_stop(moving, &stop),
            stop.until(async {
                self.new_keys_for_a_salvage().await;
                stop.trigger();
            }),
            stop.until(self.watch_listing(&frontend)),
            stop.until(self.recall_listing(&frontend)),
            stop.until(self.check_for_removal(&frontend)),
            stop.until(metrics.keep_sampling(&frontend.store)),
            stop.until(links::serve(&self.listener, frontend.clone(), &self.amendments)),
            stop.until(self.amendments.finish_drafts()),
            stop.until(self.amendments.keep_listing(&self.listener, links::listed)),
            stop.until(async {
                self.amendments.scrub().await;
                self.amendments.catch_up().await;
                self.amendments.follow().await
            }),
        );
        match [written, followed, recalled, scrubbed, called, served, watched, sampled, moved]
            .into_iter()
            .collect()
        {
            Err(Error::DamagedJournal(at)) if self.may_mend(&frontend, at) => self.mend(frontend, at).await,
            ended => ended,
        }
    }

    /// An entry may rot any number of times. But one that stops the archive twice, and yet reads whole, wants more than mending.
    fn may_mend(&self, Frontend { store, .. }: &Frontend, at: u64) -> bool {
        store.journal.read(Address(at)).is_err() || self.found_whole.lock().insert(at)
    }

    /// Returns once another pass over a damaged journal could check more of it.
    async fn new_keys_for_a_salvage(&self) {
        let known = self.plan.keys_known.lock().unwrap_or(usize::MAX);
        _ = self.amendments.watch().wait_for(|network| network.key_amendment_count() > known).await;
    }

    /// Validators keep nothing for an archive that has been removed, and other archives stop copying from it. One that was never
    /// listed is a follower, and is not removed.
    fn show_listing(&self, store: &Store, metrics: &Metrics) {
        let network = self.amendments.network();
        let own = network.amendment(Topic::Node(self.identity.public()));
        metrics.completeness.handle_listing(own.is_some_and(|signed| signed.amendment.suspended));
        store.listing.send_replace(network);
    }

    async fn watch_listing(&self, Frontend { store, metrics, .. }: &Frontend) {
        let mut changes = self.amendments.watch();
        loop {
            self.show_listing(store, metrics);
            changes.changed().await.expect("the amendments outlive this");
        }
    }

    /// The disk may be older than an added archive, and at the start nobody may have been up to say so. So it asks again once a
    /// quorum of validators is.
    async fn recall_listing(&self, Frontend { store, metrics, .. }: &Frontend) {
        recall::until_quorum(store).await;
        self.amendments.catch_up().await;
        self.show_new_listing(store, metrics);
        store.recall.write().has_asked_for_amendments = true;
    }

    /// A quorum of validators holds each amendment that was published, so this many include an honest one that has it.
    async fn check_for_removal(&self, Frontend { store, metrics, knows_listing, .. }: &Frontend) {
        self.amendments.hear_validators(logs_that_see_all(self.network.quorum())).await;
        self.show_new_listing(store, metrics);
        knows_listing.send_replace(true);
    }

    fn show_new_listing(&self, store: &Store, metrics: &Metrics) {
        if !Arc::ptr_eq(&store.listing.borrow(), &self.amendments.network()) {
            self.show_listing(store, metrics);
        }
    }

    /// Going on without the entry could leave a payment out of an answer, and every start may need it before the scrubber
    /// gets there. Links are served meanwhile, since another archive may be stopped in the same way.
    async fn mend(&self, frontend: Frontend, at: u64) -> Result<()> {
        let mending = on_thread("scrub", {
            let Frontend { store, metrics, .. } = frontend.clone();
            let (identity, stop) = (self.identity.clone(), self.shutdown.clone());
            move || block_on(scrubber::mend_at(&store, &metrics, &identity, Address(at)), &stop)
        });
        let stop = self.shutdown.child();
        tokio::join!(
            then_stop(mending, &stop),
            stop.until(links::serve(&self.listener, frontend, &self.amendments))
        )
        .0
    }
}

async fn on_thread<T: Send + 'static>(
    name: &str,
    work: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let (done, result) = oneshot::channel();
    std::thread::Builder::new().name(name.to_owned()).spawn(move || _ = done.send(work()))?;
    result.await.expect("a broken invariant stops the process")
}

fn block_on(part: impl Future<Output = Result<()>>, stop: &Shutdown) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    runtime.block_on(stop.until(part)).unwrap_or(Ok(()))
}

async fn then_stop(part: impl Future<Output = Result<()>>, stop: &Shutdown) -> Result<()> {
    let result = part.await;
    stop.trigger();
    result.or_else(|error| if error.is_given_up() { Ok(()) } else { Err(error) })
}
