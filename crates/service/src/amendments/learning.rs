//! How a program that does not follow the amendments comes to have those that it needs.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use tallyline_poll::is_majority;
use tallyline_protocol::{Network, PublicKey};
use tokio::time::sleep;

use super::Amendments;
use super::asking::INTERVAL;
use crate::Shutdown;

/// How long a gateway has to itself, and the pause before anyone is asked again. The key is then known before a payment's first retry.
const PAUSE: Duration = Duration::from_millis(200);
/// How often a check that lacks a key is repeated.
const RECHECK: Duration = Duration::from_millis(20);
/// How often a client that stays open asks what has changed.
pub(super) const REFRESH: Duration = Duration::from_secs(60);

/// `network` with what the archives add to it. One that hangs costs a second.
pub async fn latest(network: Arc<Network>) -> Arc<Network> {
    let amendments = Amendments::new(network);
    amendments.catch_up().await;
    amendments.network()
}

/// [`latest`], for a thread with or without a runtime.
pub fn latest_blocking(network: Arc<Network>) -> Arc<Network> {
    let asked = network.clone();
    std::thread::spawn(|| block_on(latest(asked))).join().ok().flatten().unwrap_or(network)
}

/// [`latest_blocking`] for a node that starts with `key`. Its disk may be too old to list that, so it waits until the key is listed,
/// most archives have given all that they have, or `shutdown`.
pub fn latest_for(key: PublicKey, network: Arc<Network>, shutdown: &Shutdown) -> Arc<Network> {
    let amendments = Amendments::new(network);
    let is_known = async || {
        let (whole, network) = (amendments.count_whole_answers().await, amendments.network());
        let archives = network.file().archives.len();
        archives == 0 || is_majority(whole, archives) || network.keys().any(|it| it == key)
    };
    let learn = async || {
        if !is_known().await {
            tracing::warn!(
                "this signing key is not in the network file; waiting for most archives to say whether an amendment has added it"
            );
            while !is_known().await {
                sleep(INTERVAL).await;
            }
        }
    };
    std::thread::scope(|scope| _ = scope.spawn(|| block_on(shutdown.until(learn()))));
    amendments.network()
}

/// From now on, a vote or an allowance that names an unknown key has the amendments fetched in the background, and saved in `data`. That
/// check still fails, as it would on a server's lie, and its caller's next try passes. This replaces any earlier call for `network` or a clone.
pub fn learn_keys_on_demand(network: &Network, data: Option<PathBuf>) {
    let is_asking = Arc::new(AtomicBool::new(false));
    network.on_unknown_term(move |network| {
        if is_asking.swap(true, Relaxed) {
            return;
        }
        let (network, data, asking) = (network.clone(), data.clone(), is_asking.clone());
        let learn = move || {
            let amendments = match data {
                Some(data) => Amendments::open(&network, &data),
                None => Amendments::new(Arc::new(network)),
            };
            block_on(amendments.ask_for_keys());
            std::thread::sleep(PAUSE);
            asking.store(false, Relaxed);
        };
        if std::thread::Builder::new().name("learn".into()).spawn(learn).is_err() {
            is_asking.store(false, Relaxed);
        }
    });
}

/// Runs a check again for a moment while it `lacks_a_key`, which is [being fetched](learn_keys_on_demand). For a caller that would
/// otherwise take the server for a liar, and lose its place in a stream.
pub async fn while_learning<T, F: Future<Output = T>>(
    check: impl Fn() -> F,
    lacks_a_key: impl Fn(&T) -> bool,
) -> T {
    for _ in 0..2 * PAUSE.as_millis() / RECHECK.as_millis() {
        match check().await {
            verdict if lacks_a_key(&verdict) => sleep(RECHECK).await,
            verdict => return verdict,
        }
    }
    check().await
}

/// The verdict of a check, once any key that it lacks has been [fetched](learn_keys_on_demand), or nobody has given it. For a caller with no next try.
pub async fn once_learned<T, E>(network: &Network, check: impl Fn() -> Result<T, E>) -> Result<T, E> {
    let mut wait = None;
    loop {
        match verdict_unless_learning(network, &check, &mut wait) {
            Some(verdict) => return verdict,
            None => sleep(RECHECK).await,
        }
    }
}

/// [`once_learned`], for a thread with or without a runtime.
pub fn once_learned_blocking<T, E>(network: &Network, check: impl Fn() -> Result<T, E>) -> Result<T, E> {
    let mut wait = None;
    loop {
        match verdict_unless_learning(network, &check, &mut wait) {
            Some(verdict) => return verdict,
            None => std::thread::sleep(RECHECK),
        }
    }
}

/// `wait` has how many amendments about keys were known, and since when. Each one that comes gives the fetch more time.
fn verdict_unless_learning<T, E>(
    network: &Network,
    check: impl Fn() -> Result<T, E>,
    wait: &mut Option<(usize, Instant)>,
) -> Option<Result<T, E>> {
    let (misses, verdict) = (network.key_misses(), check());
    if verdict.is_ok() || network.key_misses() == misses {
        return Some(verdict);
    }
    let known = network.key_amendment_count();
    wait.take_if(|(before, _)| *before < known);
    let (_, since) = wait.get_or_insert((known, Instant::now()));
    (since.elapsed() > 2 * (PAUSE + INTERVAL)).then_some(verdict)
}

pub(super) fn block_on<T>(work: impl Future<Output = T>) -> Option<T> {
    Some(tokio::runtime::Builder::new_current_thread().enable_all().build().ok()?.block_on(work))
}

impl Amendments {
    /// For a wallet or a till: those saved in its `folder`, where the keys that it learns go too.
    pub fn of_client(network: &Arc<Network>, folder: &Path) -> Self {
        learn_keys_on_demand(network, Some(folder.to_owned()));
        let saved = folder.join(super::FOLDER);
        // Most have saved none, and need no copy of the network.
        match saved.try_exists() {
            Ok(false) => Self::with(network.clone(), Some(saved), Default::default()),
            _ => Self::open(network, folder),
        }
    }

    /// Saves the keys that any other part of the process has learned. Call it before saving a proof, which can then be checked again offline. It blocks.
    pub fn keep_keys(&self) {
        let (mut kept, known) = (self.0.kept_keys.lock(), self.network().key_amendment_count());
        if std::mem::replace(&mut *kept, known) < known {
            let taken = self.network().key_amendments_of_others().iter().try_for_each(|it| self.amend(it));
            if let Err(error) = taken.and_then(|()| self.save()) {
                tracing::warn!(%error, "a key was not saved, and will be fetched again");
            }
        }
    }

    /// Asks every kind of node at once, until the network `is_known` and saved, or all have had their time. Returns which.
    pub async fn learn_until(&self, is_known: impl Fn(&Network) -> bool) -> bool {
        let mut changes = self.watch();
        tokio::select! {
            _ = async { tokio::join!(self.catch_up(), self.ask_gateways(1)) } => {}
            _ = async { changes.wait_for(|it| is_known(it)).await.is_ok() } => {}
        }
        let is_known = is_known(&self.network());
        if let Err(error) = self.blocking(Self::save).await {
            tracing::warn!(%error, "an amendment was not saved, and will be fetched again");
        }
        is_known
    }

    /// Catches up every minute, since a node that has been removed may go on answering.
    pub async fn refresh(self) {
        loop {
            sleep(REFRESH).await;
            self.catch_up().await;
        }
    }

    /// Every wallet asks after a key has changed, and only the gateways can serve so many. The others are asked if that one fails.
    async fn ask_for_keys(&self) {
        let network = self.network();
        let (gateways, keys) = (&network.file().gateways, network.keys().count());
        let from_archives = async {
            sleep(if gateways.is_empty() { Duration::ZERO } else { PAUSE }).await;
            network.keys().count() > keys || self.catch_up().await
        };
        tokio::join!(self.ask_gateways(1), from_archives);
    }
}
