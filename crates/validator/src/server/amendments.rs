//! Amendments at a validator: those in effect, and the drafts that it has signed. Its witness keeps a copy of both, as it
//! does of the log, so losing one disk loses neither.
//!
//! Votes depend on the amendments in effect, and never on the drafts. Trouble with those stops only the signing of amendments,
//! and keeps the witness from being ready, which tells the operator to replace neither disk.

use std::convert::Infallible;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, UnexpectedEof, WouldBlock};
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use tallyline_chain::{MAX_FRAME_BYTES, ToWitness};
use tallyline_link::{Backoff, Receiver, Sender, connect};
use tallyline_protocol::{
    DraftError, Drafts, Network, SecretKey, SignedAmendment, SignedDraft, Timestamp, Topic, ValidatorIndex,
    wire,
};
use tallyline_service::ConfigError;
use tallyline_service::amendments::{Amendments, ExchangeError, NotTaken, drafts};
use tallyline_store::RealDisk;
use tokio::sync::watch;
use tokio::task::spawn_blocking;
use tokio::time::timeout;

use crate::config::{Config, WitnessAddress};
use crate::rules::Identity;

/// The two disks are compared this often, so a copy that rots is mended this soon.
const SCRUB_INTERVAL: Duration = Duration::from_secs(5);

/// Why an amendment was not signed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum SigningError {
    #[error(transparent)]
    Config(#[from] ConfigError),
    #[error(transparent)]
    Refused(#[from] DraftError),
    #[error("the witness must record an amendment before it is signed, and did not: {0}")]
    Witness(#[from] ExchangeError),
    #[error("the witness cannot read or write `amendments/signed` in its data folder: {0}")]
    WitnessDisk(String),
    #[error("`amendments/signed` in the validator's data folder cannot be read or written: {0}")]
    Disk(#[from] std::io::Error),
    #[error(
        "the validator's data folder has no log, and its witness has no drafts, so nothing shows what it has signed; \
         mount its disk, or if that is lost, see \"A lost disk\" in docs/recovery.md"
    )]
    NoLog,
}

/// Adds this validator's consent to `draft`, if that contradicts no amendment that it has signed or seen, nor any of `network`'s. The
/// validator need not be running, but its witness must. One that is slow is tried for as long as the caller waits.
///
/// A draft that has this validator's consent or signature already is recorded whatever it contradicts, and is left as it is. That is how
/// a lost record is made again, without reviving what has lapsed.
pub async fn sign_amendment(
    config: &Config,
    network: &Network,
    draft: &mut SignedDraft,
    until: Timestamp,
) -> Result<(), SigningError> {
    draft.check(network).map_err(DraftError::Unfit)?;
    let Identity { index, key, .. } = record(config, network, draft).await?;
    if !has_signed(index, draft) {
        draft.consents.push(draft.amendment.consent(network, index, &key, until));
    }
    Ok(())
}

fn has_signed(validator: ValidatorIndex, draft: &SignedDraft) -> bool {
    draft.consents.iter().map(|it| &it.by).chain(&draft.signatures).any(|it| it.validator == validator)
}

/// Records `draft` on both disks, and returns who may then sign it.
pub(super) async fn record(
    config: &Config,
    network: &Network,
    draft: &SignedDraft,
) -> Result<Identity, SigningError> {
    // Work on a copy of the amendments in effect, and write none of their files, since the validator may be writing them.
    let in_effect = Amendments::new(Amendments::open(network, &config.data).network());
    let (identity, link_key) = config.identify(in_effect.network())?;
    if identity.has_left() {
        return Err(ConfigError::new(
            &config.keys,
            "these keys are retired, since the seat has passed to a new operator",
        )
        .into());
    }
    let is_signed = has_signed(identity.index, draft);
    let note = |drafts: &mut Drafts, network: &Network| match is_signed {
        true => drafts.recall(&draft.amendment),
        false => drafts.record(network, &draft.amendment),
    };

    tallyline_store::DataFolder::Log.check(&config.data)?;
    let copies = Witnessed::new(in_effect, config, link_key);
    let mut backoff = Backoff::new();
    loop {
        match copies.record(note).await {
            Err(error) if error.is_transient() => backoff.wait().await,
            recorded => return recorded.map(|()| identity),
        }
    }
}

impl SigningError {
    /// Whether the witness is running, and was only too slow for one of the link's time limits, or another process is writing.
    fn is_transient(&self) -> bool {
        use tallyline_link::Error::{Closed, Io, TimedOut, Truncated};
        match self {
            Self::Witness(ExchangeError::Link(Io(error))) => {
                matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe)
            }
            Self::Witness(ExchangeError::Link(error)) => matches!(error, Closed | TimedOut | Truncated),
            Self::Disk(error) => error.kind() == WouldBlock,
            _ => false,
        }
    }
}

/// A validator's amendments, and the way to its witness's copy.
#[derive(Clone)]
pub(super) struct Witnessed {
    pub(super) in_effect: Amendments,
    /// What both disks are known to hold, once they have been compared.
    on_both_disks: watch::Sender<Option<Arc<Network>>>,
    at_start: Arc<Network>,
    /// Whether every amendment that the witness had is in effect here, saved or not.
    is_compared: watch::Sender<bool>,
    witness: WitnessAddress,
    link_key: SecretKey,
    data: PathBuf,
}

impl Witnessed {
    pub(super) fn new(in_effect: Amendments, config: &Config, link_key: SecretKey) -> Self {
        let (witness, data) = (config.witness.clone(), config.data.clone());
        let (on_both_disks, is_compared) = Default::default();
        Self { at_start: in_effect.network(), in_effect, on_both_disks, is_compared, witness, link_key, data }
    }

    /// Makes each copy whole from the other: now, after every amendment, and every few seconds.
    pub(super) async fn keep_in_step(&self) -> Infallible {
        let (mut changes, mut backoff, mut reported) = (self.in_effect.watch(), Backoff::new(), None);
        loop {
            let network = changes.borrow_and_update().clone();
            let trouble = self.compare(network, changes.clone()).await.err().map(|error| error.to_string());
            if trouble.is_none() {
                backoff.reset();
            } else if trouble != reported {
                tracing::warn!(reason = trouble, "the amendments and drafts may not be on both disks");
            }
            let rest = if trouble.is_some() { backoff.next_delay() } else { SCRUB_INTERVAL };
            reported = trouble;
            let _is_due = timeout(rest, changes.changed()).await;
        }
    }

    /// Waits until the validator has whatever its witness had in effect. It needs no room on either disk, since pruning waits for it.
    pub(super) async fn compared(&self) {
        self.is_compared.subscribe().wait_for(|&it| it).await.expect("`self` has the sender");
    }

    /// Takes whatever the witness has in effect, once, and returns whether it could.
    pub(super) async fn exchange(&self) -> bool {
        has_compared(&self.open(ToWitness::Amendments).await)
    }

    /// The amendments in effect, but for any from a bank's new key on that the two disks do not hold yet. Such a key is the reason for
    /// yeses and noes, and a validator that forgot it would contradict them.
    pub(super) fn to_vote_by(&self) -> Arc<Network> {
        let newest = self.in_effect.network();
        let saved = self.on_both_disks.borrow().clone().unwrap_or_else(|| self.at_start.clone());
        if saved.later_bank_keys() == newest.later_bank_keys() { newest } else { saved }
    }

    /// Whether [`Self::to_vote_by`] has every bank's key that the validator may have voted by, and both disks do.
    pub(super) fn may_vote(&self) -> bool {
        self.on_both_disks.borrow().is_some() || self.in_effect.network().later_bank_keys() == 0
    }

    /// Puts an amendment into effect. Returns its topic's newest version, once both disks have that.
    pub(super) async fn take(&self, signed: SignedAmendment) -> Result<u32, NotTaken> {
        let topic = signed.amendment.topic();
        self.in_effect.take(signed).await?;
        let version = self.in_effect.network().version_of(topic);
        let mut saved = self.on_both_disks.subscribe();
        let has_it = saved.wait_for(|it| it.as_ref().is_some_and(|it| it.version_of(topic) >= version));
        has_it.await.expect("`self` has the sender");
        Ok(version)
    }

    /// The witness is ready only once this has shown it that the two disks hold the same.
    async fn compare(
        &self,
        network: Arc<Network>,
        mut changes: watch::Receiver<Arc<Network>>,
    ) -> Result<(), SigningError> {
        let opened = self.open(ToWitness::Amendments).await;
        if has_compared(&opened) {
            self.is_compared.send_replace(true);
        }
        let mut witness = opened?;
        // Do not start voting by `network` if the witness has just brought a bank's key that it lacks, since the validator may
        // have voted by that key before. The new amendment makes the next comparison due at once.
        if self.on_both_disks.borrow().is_some()
            || network.later_bank_keys() == self.in_effect.network().later_bank_keys()
        {
            self.on_both_disks.send_replace(Some(network));
        }
        let reread = async {
            self.in_effect.scrub().await;
            let drafts = self.make_equal(&mut witness, Drafts::default()).await?;
            if drafts == Drafts::lost() { Err(DraftError::Lost.into()) } else { Ok(()) }
        };
        tokio::select! {
            outcome = reread => outcome,
            // A read may hang at either disk. So stop waiting when a new amendment comes, which the next comparison brings to the
            // witness.
            _ = changes.changed() => Ok(()),
        }
    }

    /// Waits until this disk has every amendment and draft that the witness's has.
    pub(super) async fn gather(&self) {
        let mut backoff = Backoff::new();
        while let Err(error) = self.record(|_, _| Ok(())).await {
            tracing::warn!(%error, "the amendments and drafts are not yet on both disks");
            backoff.wait().await;
        }
    }

    /// Puts a draft on both disks. If this stops half-way, the same draft can be recorded again, and no rival can.
    async fn record(
        &self,
        note: impl Fn(&mut Drafts, &Network) -> Result<(), DraftError>,
    ) -> Result<(), SigningError> {
        let mut witness = self.open(ToWitness::Signing).await?;
        let mut drafts = self.make_equal(&mut witness, Drafts::default()).await?;
        // Two new disks have no drafts, just like a validator that has signed none. Only a log tells the two cases apart.
        if drafts == Drafts::default() && !RealDisk::has_log(&self.data) {
            return Err(SigningError::NoLog);
        }
        let network = self.in_effect.network();
        note(&mut drafts, &network)?;
        let drafts = witness.merge(&drafts).await?;
        // Check the draft again, since a conflicting one may have reached either disk meanwhile.
        Ok(note(&mut self.make_equal(&mut witness, drafts).await?, &network)?)
    }

    /// Adds `drafts` to this disk, and returns what both disks then hold.
    ///
    /// The witness has the last word, after the last write here. So however long this process was paused, there was a moment
    /// when both had it all, and a disk that is replaced after that is refilled from the other.
    async fn make_equal(&self, witness: &mut DraftsLink, mut drafts: Drafts) -> Result<Drafts, SigningError> {
        loop {
            let ours = self.merge_locally(drafts).await?;
            drafts = witness.merge(&ours).await?;
            if drafts == ours {
                return Ok(drafts);
            }
        }
    }

    async fn open(&self, opening: ToWitness) -> Result<DraftsLink, ExchangeError> {
        let WitnessAddress { address, link_key } = &self.witness;
        let (mut receiver, mut sender) =
            connect(address, link_key, Some(&self.link_key), MAX_FRAME_BYTES).await?.split();
        sender.send(&opening).await?;
        self.in_effect.exchange(&mut receiver, &mut sender).await?;
        Ok(DraftsLink(receiver, sender))
    }

    async fn merge_locally(&self, other: Drafts) -> std::io::Result<Drafts> {
        let data = self.data.clone();
        spawn_blocking(move || drafts::merge(&data, &other)).await?
    }
}

/// The answer to `GetAmendments`.
pub(super) fn lacking(network: &Network, known: Vec<(Topic, u32)>) -> Vec<&SignedAmendment> {
    network.amendments_beyond(known).take(wire::MAX_GIVEN_AMENDMENTS).collect()
}

/// Whether an exchange has put all of the witness's amendments into effect here, saved or not.
fn has_compared(opened: &Result<DraftsLink, ExchangeError>) -> bool {
    matches!(opened, Ok(_) | Err(ExchangeError::UnsavedThere | ExchangeError::NotTaken(NotTaken::Unsaved(_))))
}

/// A link to the witness's copy of the drafts. While it is open, the witness serves no other signer.
struct DraftsLink(Receiver, Sender);

impl DraftsLink {
    async fn merge(&mut self, ours: &Drafts) -> Result<Drafts, SigningError> {
        self.1.send(ours).await.map_err(ExchangeError::Link)?;
        let answer: Result<Drafts, String> = self.0.next().await.map_err(ExchangeError::Link)?;
        answer.map_err(SigningError::WitnessDisk)
    }
}
