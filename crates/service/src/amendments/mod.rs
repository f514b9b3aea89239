//! The amendments that a node knows, and how it learns the rest.
//!
//! Whoever publishes an amendment gives it to every validator and archive. A node that was away asks the archives,
//! and an archive that was away is given it by those who ask.
//! An amendment carries a quorum's signatures, so it does not matter who brings it. A validator also keeps its witness in
//! step, so that losing a disk while the archives are down does not make it forget a suspension.

pub mod drafts;

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::io::{self, Read};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use sha2::{Digest, Sha256};
use tallyline_link::{Receiver, Sender};
use tallyline_protocol::{Amendment, AmendmentError, BankIndex, Network, SignedAmendment};
use tokio::sync::{OnceCell, watch};
use tokio::task::spawn_blocking;

use crate::api::archive::Amended;
use crate::api::client::{self, CallError};
use crate::write_atomic;

/// Within a node's data folder.
const FOLDER: &str = "amendments";
/// One archive is asked this often, and gets this long to answer. It is how late a node learns what it missed.
const INTERVAL: Duration = Duration::from_secs(1);
/// Room for 1,024 signatures, or for a version of every bank.
const MAX_ANSWER_BYTES: usize = 512 << 10;

/// A network as amended so far. Its clones share what they learn.
#[derive(Clone, Debug)]
pub struct Amendments(Arc<Shared>);

#[derive(Debug)]
struct Shared {
    network: watch::Sender<Arc<Network>>,
    folder: Option<PathBuf>,
    /// What is in each bank's file. It is held for the whole of a change.
    saved: Mutex<BTreeMap<BankIndex, Saved>>,
    /// The archives, by their addresses, that have given all that they had.
    heard: Mutex<BTreeSet<String>>,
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
        for path in files.filter(|path| path.extension().is_some_and(|it| it == "json")) {
            let mut load = || -> Result<_, NotTaken> {
                let json = std::fs::read(&path)?;
                let signed = serde_json::from_slice(&json).map_err(io::Error::other)?;
                network.amend(&signed)?;
                Ok((
                    signed.amendment.bank().expect("it took effect"),
                    Saved::new(signed.amendment.version, &json),
                ))
            };
            match load() {
                Ok(file) => saved.extend([file]),
                Err(_) => {
                    tracing::warn!(path = %path.display(), "this amendment is damaged, and will be fetched again")
                }
            }
        }
        Self::with(Arc::new(network), Some(folder), saved)
    }

    fn with(network: Arc<Network>, folder: Option<PathBuf>, saved: BTreeMap<BankIndex, Saved>) -> Self {
        let network = watch::Sender::new(network);
        Self(Arc::new(Shared {
            network,
            folder,
            saved: Mutex::new(saved),
            heard: Mutex::default(),
            http: OnceCell::new(),
        }))
    }

    /// The network as it is known now.
    pub fn network(&self) -> Arc<Network> {
        self.0.network.borrow().clone()
    }

    /// The same, as it changes.
    pub fn watch(&self) -> watch::Receiver<Arc<Network>> {
        self.0.network.subscribe()
    }

    /// The newest version that is known of each bank's amendments.
    pub fn versions(&self) -> Vec<Amended> {
        self.network().amendments().map(Amended::from).collect()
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
            let Amendment { subject, version, suspended, .. } = signed.amendment;
            tracing::info!(?subject, version, suspended, "an amendment is in effect");
            self.0.network.send_replace(Arc::new(network));
        }
        Ok(())
    }

    /// Writes whatever the folder lacks, be it from the network file or from a write that failed.
    fn save(&self) -> Result<(), NotTaken> {
        let Some(folder) = &self.0.folder else { return Ok(()) };
        let mut saved = self.0.saved.lock();
        for (bank, signed) in self.network().amendments() {
            let version = signed.amendment.version;
            if saved.get(&bank).is_none_or(|it| it.version < version) {
                let json = serde_json::to_vec(signed).map_err(io::Error::other)?;
                save(folder, &file_name(bank), &json)?;
                saved.insert(bank, Saved::new(version, &json));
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
            for (bank, file) in expected {
                let path = folder.join(file_name(bank));
                if !read_from_disk(&path).is_ok_and(|json| Saved::new(file.version, &json) == file) {
                    let mut saved = this.0.saved.lock();
                    if saved.get(&bank) == Some(&file) {
                        tracing::warn!(path = %path.display(), "this amendment is damaged, and will be written again");
                        saved.remove(&bank);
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
        let ours: Vec<_> = network.amendments().map(Amended::from).collect();
        let ((), theirs) = tokio::try_join!(sender.send(&ours), receiver.next::<Vec<Amended>>())?;
        let theirs: BTreeMap<_, _> = theirs.into_iter().map(|it| (it.bank, it.version)).collect();
        let give = async {
            for (bank, signed) in network.amendments() {
                if theirs.get(&bank) < Some(&signed.amendment.version) {
                    sender.send(signed).await?;
                }
            }
            Ok::<_, ExchangeError>(())
        };
        let take = async {
            for _newer in theirs.iter().filter(|&(&bank, &version)| version > network.version_of(bank)) {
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

    /// Asks every archive at once. Returns whether any gave all that it has, and did not say that it may lack some.
    pub async fn catch_up(&self) -> bool {
        self.ask_all(INTERVAL).await.iter().any(|answer| matches!(answer, Ok((true, _))))
    }

    /// The same, with this much `patience` for each answer, and content with an archive that may lack some. One says that for
    /// as long as another is away.
    pub async fn catch_up_with(&self, patience: Duration) -> bool {
        self.ask_all(patience).await.iter().any(Result::is_ok)
    }

    async fn ask_all(&self, patience: Duration) -> Vec<Result<(bool, Vec<Amended>), CallError>> {
        let network = self.network();
        join_all(network.file().archives.iter().map(|archive| self.ask(&archive.http, patience))).await
    }

    /// Asks one archive after another, for ever, and gives each what it lacks.
    pub async fn follow(&self) -> Infallible {
        let network = self.network();
        for archive in network.file().archives.iter().cycle() {
            let visit = async { self.give(&archive.http, &self.ask(&archive.http, INTERVAL).await?.1).await };
            if let Err(error) = visit.await {
                tracing::debug!(archive = archive.name, %error, "amendments were not compared");
            }
            tokio::time::sleep(INTERVAL).await;
        }
        std::future::pending().await
    }

    /// Gives an archive an amendment that it has not `listed`. Only one, so that a liar wastes little.
    async fn give(&self, archive: &str, listed: &[Amended]) -> Result<(), CallError> {
        let (network, listed) =
            (self.network(), BTreeMap::from_iter(listed.iter().map(|it| (it.bank, it.version))));
        let is_lacking = |(bank, it): &(_, &SignedAmendment)| listed.get(bank) < Some(&it.amendment.version);
        let Some((_, signed)) = network.amendments().find(is_lacking) else { return Ok(()) };
        let request = self.http().await?.post(format!("{archive}/v1/amendments")).json(signed);
        client::open(request.timeout(INTERVAL)).await.map(drop)
    }

    /// Takes what an archive holds. Returns false if it says that it may lack some, and its list.
    async fn ask(&self, archive: &str, patience: Duration) -> Result<(bool, Vec<Amended>), CallError> {
        let answer = self.get(format!("{archive}/v1/amendments"), patience).await;
        let is_whole = answer.is_ok();
        let listed: Vec<Amended> = match answer {
            // An archive that is catching up may wait for this very node, and what it holds proves itself.
            Err(CallError::Refused(ref problem)) if let Some(held) = problem.extensions.get("held") => {
                Vec::deserialize(held).map_err(|error| CallError::Malformed(error.to_string()))?
            }
            listed => listed?,
        };
        for &Amended { bank, version } in &listed {
            if version <= self.network().version_of(bank) {
                continue;
            }
            if let Err(error) =
                self.take(self.get(format!("{archive}/v1/amendments/{bank}"), patience).await?).await
            {
                tracing::warn!(archive, %error, "an archive's amendment was not taken");
            }
            // So a liar wastes one check for each time that it is asked.
            if self.network().version_of(bank) < version {
                return Err(CallError::Malformed("it lists an amendment that it does not give".into()));
            }
        }
        self.0.heard.lock().insert(archive.to_owned());
        Ok((is_whole, listed))
    }

    async fn get<T: DeserializeOwned>(&self, url: String, patience: Duration) -> Result<T, CallError> {
        let answer = self.http().await?.get(url).timeout(patience).send().await?;
        client::read(client::successful(answer).await?, MAX_ANSWER_BYTES).await
    }

    async fn http(&self) -> Result<&reqwest::Client, CallError> {
        // Making a client reads the system's certificates.
        let make = async || {
            spawn_blocking(client::new).await.map_err(|error| CallError::Malformed(error.to_string()))?
        };
        self.0.http.get_or_try_init(make).await
    }
}

fn file_name(bank: BankIndex) -> String {
    format!("bank-{bank}.json")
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
    write_atomic(folder.join(name), contents)
}
