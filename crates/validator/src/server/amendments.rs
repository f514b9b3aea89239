//! Amendments at a validator: those in effect, and the drafts that it has signed. Its witness keeps a copy of both, as it
//! does of the log, so losing one disk loses neither.

use std::convert::Infallible;
use std::io::ErrorKind::{BrokenPipe, ConnectionReset, QuotaExceeded, StorageFull, UnexpectedEof};
use std::path::PathBuf;
use std::sync::Arc;

use tallyline_chain::{MAX_FRAME_BYTES, ToWitness};
use tallyline_link::{Backoff, Receiver, Sender, connect};
use tallyline_protocol::{
    Amendment, DraftError, Drafts, Network, SecretKey, SignedAmendment, ValidatorSignature,
};
use tallyline_service::amendments::{Amendments, ExchangeError, NotTaken, drafts};
use tallyline_service::{ConfigError, NodeKeys};
use tokio::sync::watch;
use tokio::task::spawn_blocking;

use crate::config::{Config, WitnessAddress};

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
    #[error("the record of signed amendments cannot be read or written: {0}")]
    Disk(#[from] std::io::Error),
}

/// Signs `draft`, if that contradicts no amendment that this validator has signed or seen, nor any of `network`'s. The
/// validator need not be running, but its witness must. One that is slow is tried for as long as the caller waits.
pub async fn sign_amendment(
    config: &Config,
    network: &Network,
    draft: &Amendment,
) -> Result<ValidatorSignature, SigningError> {
    let keys = NodeKeys::load(&config.keys)?;
    let unlisted = || ConfigError::new(&config.keys, "no validator in the network file has these keys");
    let (index, _) =
        network.validators().find(|(_, info)| info.key == keys.signing.public()).ok_or_else(unlisted)?;

    // The files of those in effect are only read, since the validator may be writing them.
    let in_effect = Amendments::new(Amendments::open(network, &config.data).network());
    let copies = Witnessed::new(in_effect, config, keys.link);
    let mut backoff = Backoff::new();
    loop {
        match copies.record(draft).await {
            Err(error) if error.is_lost_link() => backoff.wait().await,
            recorded => return recorded.map(|()| draft.sign(index, &keys.signing)),
        }
    }
}

impl SigningError {
    /// Whether the amendments were exchanged, and only a write failed.
    fn is_unsaved(&self) -> bool {
        match self {
            Self::Witness(ExchangeError::UnsavedThere | ExchangeError::NotTaken(NotTaken::Unsaved(_))) => {
                true
            }
            Self::Disk(error) => matches!(error.kind(), StorageFull | QuotaExceeded),
            _ => false,
        }
    }

    /// Whether the witness is running, and was only too slow for one of the link's time limits.
    fn is_lost_link(&self) -> bool {
        use tallyline_link::Error::{Closed, Io, TimedOut, Truncated};
        match self {
            Self::Witness(ExchangeError::Link(Io(error))) => {
                matches!(error.kind(), UnexpectedEof | ConnectionReset | BrokenPipe)
            }
            Self::Witness(ExchangeError::Link(error)) => matches!(error, Closed | TimedOut | Truncated),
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
    /// Whether all that the witness had is in effect here, saved or not.
    is_compared: watch::Sender<bool>,
    witness: WitnessAddress,
    link_key: SecretKey,
    data: PathBuf,
}

impl Witnessed {
    pub(super) fn new(in_effect: Amendments, config: &Config, link_key: SecretKey) -> Self {
        let (witness, data) = (config.witness.clone(), config.data.clone());
        let (on_both_disks, is_compared) = Default::default();
        Self { in_effect, on_both_disks, is_compared, witness, link_key, data }
    }

    /// Makes each copy whole from the other, now and after every amendment.
    pub(super) async fn keep_in_step(&self) -> Infallible {
        let mut changes = self.in_effect.watch();
        loop {
            let (network, mut backoff) = (changes.borrow_and_update().clone(), Backoff::new());
            while let Err(error) = self.make_equal().await {
                if error.is_unsaved() && !self.is_compared.send_replace(true) {
                    tracing::warn!(%error, "starting with amendments that are not on both disks yet");
                }
                tracing::debug!(%error, "cannot compare amendments with the witness");
                backoff.wait().await;
            }
            self.on_both_disks.send_replace(Some(network));
            self.is_compared.send_replace(true);
            changes.changed().await.expect("`in_effect` has the sender");
        }
    }

    /// Waits until the validator has whatever its witness had. It needs no room on either disk, since pruning waits for it.
    pub(super) async fn compared(&self) {
        self.is_compared.subscribe().wait_for(|&it| it).await.expect("`self` has the sender");
    }

    /// Puts an amendment into effect. Returns the bank's newest version, once both disks have that.
    pub(super) async fn take(&self, signed: SignedAmendment) -> Result<u32, NotTaken> {
        let bank = signed.amendment.bank;
        self.in_effect.take(signed).await?;
        let version = self.in_effect.network().version_of(bank);
        let mut saved = self.on_both_disks.subscribe();
        let has_it = saved.wait_for(|it| it.as_ref().is_some_and(|it| it.version_of(bank) >= version));
        has_it.await.expect("`self` has the sender");
        Ok(version)
    }

    /// The witness is ready only once it has been shown that this disk has all that its own has.
    async fn make_equal(&self) -> Result<(), SigningError> {
        let (mut witness, mut drafts) = self.merge(ToWitness::Amendments).await?;
        loop {
            let theirs = witness.merge(&drafts).await?;
            if theirs == drafts {
                return Ok(());
            }
            drafts = self.merge_locally(theirs).await?;
        }
    }

    /// Puts a draft on both disks. If this stops half-way, the same draft can be recorded again, and no rival can.
    async fn record(&self, draft: &Amendment) -> Result<(), SigningError> {
        let (mut witness, mut drafts) = self.merge(ToWitness::Signing).await?;
        let network = self.in_effect.network();
        drafts.record(&network, draft)?;
        // A rival may have reached either disk meanwhile.
        witness.merge(&drafts).await?.record(&network, draft)?;
        Ok(self.merge_locally(drafts).await?.record(&network, draft)?)
    }

    /// Returns the link on which the copies were made equal, and the drafts that they hold.
    async fn merge(&self, opening: ToWitness) -> Result<(DraftsLink, Drafts), SigningError> {
        let ours = self.merge_locally(Drafts::default()).await?;
        let mut link = self.open(opening).await?;
        let theirs = link.merge(&ours).await?;
        Ok((link, self.merge_locally(theirs).await?))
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

/// A link to the witness's copy of the drafts. While it is open, the witness serves no other signer.
struct DraftsLink(Receiver, Sender);

impl DraftsLink {
    async fn merge(&mut self, ours: &Drafts) -> Result<Drafts, ExchangeError> {
        self.1.send(ours).await?;
        Ok(self.0.next().await?)
    }
}
