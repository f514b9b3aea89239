//! The amendments that a node knows, and how it learns the rest.
//!
//! Whoever publishes an amendment gives it to every validator and archive. A node that was away asks the archives,
//! and an archive that was away is given it by those who ask.
//! An amendment carries a quorum's signatures, so it does not matter who brings it. A validator also keeps its witness in
//! step, so that losing a disk while the archives are down does not make it forget a suspension.

mod amended;
mod asking;
mod canvass;
pub mod drafts;
mod finishing;
mod learning;
mod patience;
mod showing;
mod validators;

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;

pub use canvass::finish_canvasses;
pub use finishing::collect_signatures;
pub use learning::{
    latest, latest_blocking, latest_for, learn_keys_on_demand, once_learned, once_learned_blocking,
    while_learning,
};
use parking_lot::Mutex;
use sha2::{Digest, Sha256};
use tallyline_link::{Listener, Receiver, Sender};
use tallyline_protocol::{Amendment, AmendmentError, Network, PublicKey, SignedAmendment, Topic};
use tokio::sync::{OnceCell, mpsc, watch};
use tokio::task::spawn_blocking;
use tokio_util::sync::DropGuard;

pub use self::amended::Amended;
use crate::Problem;

/// Within a node's data folder.
const FOLDER: &str = "amendments";

/// A network as amended so far. Its clones share what they learn.
#[derive(Clone, Debug)]
pub struct Amendments(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    network: watch::Sender<Arc<Network>>,
    folder: Option<PathBuf>,
    /// What is in each topic's file. It is held for the whole of a change.
    saved: Mutex<BTreeMap<Topic, Saved>>,
    /// How many of the process's amendments about keys are known to be in the folder or in the network file.
    kept_keys: Mutex<usize>,
    /// The archives, by their addresses, that have given all that they had.
    heard: Mutex<BTreeSet<String>>,
    /// The URL of each archive and delivery node that has been listed since the start, as written and, once that is needed, as parsed.
    ever_listed: Mutex<BTreeMap<String, std::cell::OnceCell<Option<reqwest::Url>>>>,
    /// The latest one.
    canvass: Mutex<Option<canvass::Canvass>>,
    /// See [`Amendments::take_over_canvasses`].
    canvasser: Mutex<Option<mpsc::UnboundedSender<DropGuard>>>,
    http: OnceCell<reqwest::Client>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
struct Saved {
    version: u32,
    hash: [u8; 32],
}

impl Saved {
    fn new(version: u32, file: &[u8]) -> Self {
        Self { version, hash: Sha256::digest(file).into() }
    }
}

/// Why an amendment is not on a node's disk.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum NotTaken {
    #[error(transparent)]
    Refused(#[from] AmendmentError),
    #[error("the amendment is in effect here, but could not be saved: {0}")]
    Unsaved(#[from] io::Error),
}

/// Why two nodes did not come to hold the same amendments.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the inner errors say it")]
pub enum ExchangeError {
    #[error(transparent)]
    Link(#[from] tallyline_link::Error),
    #[error(transparent)]
    NotTaken(#[from] NotTaken),
    #[error("the amendments are in effect at the other end, but it could not save them")]
    UnsavedThere,
}

impl Amendments {
    /// Starts from the network file's amendments, and keeps new ones in memory alone.
    pub fn new(network: Arc<Network>) -> Self {
        Self::with(network, None, BTreeMap::new())
    }

    /// Starts from those and from what is saved in a node's `data` folder, where new ones go too.
    pub fn open(network: &Network, data: &Path) -> Self {
        let (mut network, folder, mut saved) = (network.clone(), data.join(FOLDER), BTreeMap::new());
        let files = std::fs::read_dir(&folder).into_iter().flatten().flatten().map(|file| file.path());
        let warn = |path: &Path| tracing::warn!(path = %path.display(), "this amendment is damaged, and will be fetched again");
        let read = |path: PathBuf| {
            let json = std::fs::read(&path).unwrap_or_default();
            let signed: SignedAmendment = serde_json::from_slice(&json).inspect_err(|_| warn(&path)).ok()?;
            Some((Saved::new(signed.amendment.version, &json), signed, path))
        };
        let mut waiting = Vec::from_iter(
            files.filter(|path| path.extension().is_some_and(|it| it == "json")).filter_map(read),
        );
        // Repeat while any is taken, since some amendments are signed by keys that others bring.
        let mut before = usize::MAX;
        while waiting.len() < std::mem::replace(&mut before, waiting.len()) {
            let taken = waiting.extract_if(.., |(_, signed, _)| {
                network.amendment(signed.amendment.topic()) == Some(signed) || network.amend(signed).is_ok()
            });
            saved.extend(taken.map(|(file, signed, _)| (signed.amendment.topic(), file)));
        }
        waiting.iter().for_each(|(.., path)| warn(path));
        Self::with(Arc::new(network), Some(folder), saved)
    }

    fn with(network: Arc<Network>, folder: Option<PathBuf>, saved: BTreeMap<Topic, Saved>) -> Self {
        let kept_keys =
            network.key_amendment_count().saturating_sub(network.key_amendments_of_others().len());
        let network = watch::Sender::new(network);
        let this = Self(Arc::new(Shared {
            network,
            folder,
            saved: Mutex::new(saved),
            kept_keys: Mutex::new(kept_keys),
            heard: Mutex::default(),
            canvass: Mutex::default(),
            canvasser: Mutex::default(),
            ever_listed: Mutex::default(),
            http: OnceCell::new(),
        }));
        this.note_nodes(&this.network());
        this
    }

    /// The network as it is known now.
    pub fn network(&self) -> Arc<Network> {
        self.0.network.borrow().clone()
    }

    /// The same, as it changes.
    pub fn watch(&self) -> watch::Receiver<Arc<Network>> {
        self.0.network.subscribe()
    }

    /// Waits until the archives or the delivery nodes are no longer those of `network`.
    pub async fn relisted(&self, network: &Network) {
        let mut changes = self.watch();
        changes.wait_for(|now| !now.has_sources_of(network)).await.expect("`self` has the sender");
    }

    /// The newest version that is known of each topic, in an order in which they can be checked.
    pub fn versions(&self) -> Vec<Amended> {
        self.network().amendments().iter().map(Amended::from).collect()
    }

    /// The answer to `GET /v1/amendments/{topic}`. Text that names no topic has no amendment.
    pub fn newest(&self, topic: &str) -> Result<SignedAmendment, Problem> {
        let none = || {
            Problem::not_found("not_amended", format!("no amendment with the topic {topic} is known here"))
        };
        let topic: Topic = topic.parse().map_err(|_| none())?;
        self.network().amendment(topic).cloned().ok_or_else(none)
    }

    /// Keeps a listener's places for the keys that are `listed`, and ends the links of whoever joins or leaves the network.
    pub async fn keep_listing(
        &self,
        listener: &Listener,
        listed: impl Fn(&Network) -> Vec<PublicKey>,
    ) -> std::convert::Infallible {
        let (mut changes, mut before) = (self.watch(), self.network());
        loop {
            let network = changes.borrow_and_update().clone();
            listener.relist(listed(&network));
            listener.hang_up_on(|key| {
                // A validator knows an archive by its place in the list.
                let standing = |network: &Network| (network.role_of(key), network.archive_index(key));
                standing(&before) != standing(&network) || network.is_retired_link_key(key)
            });
            before = network;
            changes.changed().await.expect("`self` has the sender");
        }
    }

    /// Whether the archive at this address has given all that it had, at some time since the start.
    pub fn has_heard(&self, archive: &str) -> bool {
        self.0.heard.lock().contains(archive)
    }

    /// Checks an amendment, puts it into effect and saves it, unless a later one is known.
    pub async fn take(&self, signed: SignedAmendment) -> Result<(), NotTaken> {
        self.blocking(move |this| this.amend(&signed)).await?;
        self.blocking(Self::save).await
    }

    fn amend(&self, signed: &SignedAmendment) -> Result<(), NotTaken> {
        // Before the lock, so that a stranger's forgeries hold up nobody.
        if !self.network().is_superseded_by(signed)? {
            return Ok(());
        }
        let _changing = self.0.saved.lock();
        let mut network = Network::clone(&self.network());
        if network.amend(signed)? {
            let Amendment { subject, version, suspended, .. } = &signed.amendment;
            tracing::info!(?subject, version, suspended, "an amendment is in effect");
            self.note_nodes(&network);
            self.0.network.send_replace(Arc::new(network));
        }
        Ok(())
    }

    /// Writes whatever the folder lacks, be it from the network file or from a write that failed.
    fn save(&self) -> Result<(), NotTaken> {
        let Some(folder) = &self.0.folder else { return Ok(()) };
        let mut saved = self.0.saved.lock();
        for signed in self.network().amendments() {
            let (topic, version) = (signed.amendment.topic(), signed.amendment.version);
            if saved.get(&topic).is_none_or(|it| it.version < version) {
                let json = serde_json::to_vec(signed).map_err(io::Error::other)?;
                save(folder, &file_name(topic), &json)?;
                saved.insert(topic, Saved::new(version, &json));
            }
        }
        Ok(())
    }

    /// Rereads the saved amendments, and writes again any that has rotted or gone. If that fails, the next exchange says so.
    pub async fn scrub(&self) {
        let scrub = |this: &Self| {
            let Some(folder) = &this.0.folder else { return Ok(()) };
            // No lock is held while reading, so a read that hangs keeps no amendment from taking effect.
            let expected = this.0.saved.lock().clone();
            for (topic, file) in expected {
                let path = folder.join(file_name(topic));
                if !read_from_disk(&path).is_ok_and(|json| Saved::new(file.version, &json) == file) {
                    let mut saved = this.0.saved.lock();
                    if saved.get(&topic) == Some(&file) {
                        tracing::warn!(path = %path.display(), "this amendment is damaged, and will be written again");
                        saved.remove(&topic);
                    }
                }
            }
            this.save()
        };
        let _unsaved = self.blocking(scrub).await;
    }

    async fn blocking(
        &self,
        work: impl FnOnce(&Self) -> Result<(), NotTaken> + Send + 'static,
    ) -> Result<(), NotTaken> {
        let this = self.clone();
        spawn_blocking(move || work(&this)).await.map_err(io::Error::other)?
    }

    /// Gives and takes amendments until both ends of a link have saved all that either had. Both ends call it. If
    /// either cannot save them it fails, but only once all are in effect at both.
    pub async fn exchange(&self, receiver: &mut Receiver, sender: &mut Sender) -> Result<(), ExchangeError> {
        let network = self.network();
        let ours = network.versions();
        let ((), theirs) = tokio::try_join!(sender.send(&ours), receiver.next::<Vec<(Topic, u32)>>())?;
        let lacking = Vec::from_iter(network.amendments_beyond(theirs.clone()));
        let theirs = BTreeMap::from_iter(theirs);
        let give = async {
            for signed in lacking {
                sender.send(signed).await?;
            }
            Ok::<_, ExchangeError>(())
        };
        let take = async {
            for _newer in theirs.iter().filter(|&(&topic, &version)| version > network.version_of(topic)) {
                let signed = receiver.next().await?;
                self.blocking(move |this| this.amend(&signed)).await?;
            }
            Ok(())
        };
        tokio::try_join!(give, take)?;
        // Each tells the other whether it has saved them.
        let saved = self.blocking(Self::save).await;
        sender.send(&saved.is_ok()).await?;
        let is_saved_there: bool = receiver.next().await?;
        saved?;
        is_saved_there.then_some(()).ok_or(ExchangeError::UnsavedThere)
    }
}

fn file_name(topic: Topic) -> String {
    if let Topic::Bank(bank) = topic { format!("bank-{bank}.json") } else { format!("{topic}.json") }
}

/// A file that is read this often would never leave the cache, which would hide its rot.
fn read_from_disk(path: &Path) -> io::Result<Vec<u8>> {
    let (mut file, mut bytes) = (std::fs::File::open(path)?, Vec::new());
    #[cfg(target_os = "linux")]
    let _only_advice = rustix::fs::fadvise(&file, 0, None, rustix::fs::Advice::DontNeed);
    file.read_to_end(&mut bytes)?;
    Ok(bytes)
}

/// Writes a file durably, and its folder if that is new.
fn save(folder: &Path, name: &str, contents: &[u8]) -> io::Result<()> {
    std::fs::create_dir_all(folder)?;
    std::fs::File::open(folder.join(".."))?.sync_all()?;
    crate::file::replace(&folder.join(name), contents)
}
