//! Passing the seat to a new operator, who goes on from a copy of the data folder.
//!
//! 1. The holder signs the amendment, and votes until that is in effect.
//! 2. It then starts again, since a start proves that its disk has all that it ever signed. In place of voting, it [leaves](leave) a
//!    [`Bequest`] in the folder, and halts.
//! 3. The newcomer [takes over](take_over) a copy, but only if it has all that the bequest lists. So a copy from before the halt, or
//!    one that is partly so, cannot make the seat forget a vote or a draft.
//!
//! The log is stored unsigned, and the newcomer signs none of what it inherits, since a doctored entry would convict it. But a
//! reader that lacks even one record cannot follow the log any further, and nobody dials the old holder again. So the bequest has the
//! old holder's signature for every entry, and the newcomer serves those.

mod inventory;
mod second_copy;

use std::convert::Infallible;
use std::path::Path;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tallyline_chain::{Head, History, Salt};
use tallyline_protocol::{
    Amendment, Network, Record, Seal, SealHeader, Sequence, Signature, SignedAmendment, Term, ValidatorInfo,
    wire,
};
use tallyline_service::amendments::Amendments;
use tallyline_service::{ConfigError, HandoverFile, NodeKeys};
use tallyline_store::Error::{Corrupt, Pruned};

use self::inventory::Inventory;
pub(super) use self::second_copy::SecondCopy;
use super::amendments::{SigningError, Witnessed};
use super::keys::sign_as_holder;
use super::served_log::ServedLog;
use super::start::{HALTED, disk_of, open};
use super::{Error, blocking};
use crate::config::Config;
use crate::rules::Identity;

type LogError = tallyline_chain::Error;

/// What a seat's holder leaves to the next, beside the log.
struct Bequest {
    /// The first term of the holder that inherits it.
    heir: Term,
    salt: Salt,
    seals: Inherited,
    inventory: Option<Inventory>,
}

/// The signatures of earlier holders on the entries from `first` to the last that they made.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Inherited {
    first: Sequence,
    /// An entry has no signature if it was damaged on both of its holder's disks.
    signatures: Vec<Option<(Term, Signature)>>,
}

/// Signs the draft that gives the validator's seat to `newcomer`.
pub async fn propose_handover(
    config: &Config,
    network: &Network,
    newcomer: &ValidatorInfo,
) -> Result<SignedAmendment, SigningError> {
    let network = Amendments::open(network, &config.data).network();
    let (seat, keys) = (config.identify(network.clone())?.0.index, [newcomer.key, newcomer.link_key]);
    sign_as_holder(config, &network, Amendment::of_next_keys(&network, seat, keys, Some(newcomer))).await
}

/// Writes the bequest. The caller must have made sure that the log has every entry that was ever signed, and must add none.
pub(super) async fn leave(
    data: &Path,
    log: Arc<ServedLog>,
    amendments: &Witnessed,
) -> Result<Infallible, Error> {
    amendments.gather().await;
    let Identity { network, index, .. } = log.identity.clone();
    let in_effect = amendments.in_effect.network();
    let (heir, data) = (Term(log.identity.term().0 + 1), data.to_owned());
    blocking(move || {
        let sign = |sequence| match log
            .history
            .head(sequence)
            .and_then(|it| log.inherited.record(&log.identity, it))
        {
            Ok(Record { seal, .. }) => Ok(Some((seal.header.term, seal.signature))),
            Err(error) if error.damaged().is_some() => Ok(None),
            Err(error) => Err(error),
        };
        let (first, end) = (log.first(), log.history.next());
        let signatures = (first.0..end.0).map(Sequence).map(sign).collect::<Result<_, _>>()?;
        let inventory = Some(Inventory::of(&data, &in_effect, &log.history)?);
        Bequest { heir, salt: log.identity.salt, seals: Inherited { first, signatures }, inventory }
            .save(&data)
    })
    .await?;
    Err(Error::HasLeft(network.tenure(index, heir).expect("the seat has passed on").first.name.clone()))
}

/// Checks the copy of the last holder's data folder, and makes it and the key file fit to start on.
pub fn take_over(config: &Config) -> Result<(), Error> {
    let (network, key) = (config.amendments()?.network(), NodeKeys::load(&config.keys)?.signing);
    let given = network.tenure_of(&key.public()).filter(|(_, it)| !it.first_term.is_first());
    let Some((index, tenure)) = given else {
        let reason = "no amendment that is known here hands a seat over to these keys; once it is published, run `tallyline amendment fetch`";
        return Err(ConfigError::new(&config.keys, reason).into());
    };
    let refuse = |why: &str| {
        let cure = "Once the seat's last holder has halted, copy its whole data folder here again, in place of all that is here";
        Error::from(ConfigError::new(&config.data, format!("{why}. {cure}")))
    };
    let Some(Bequest { salt, seals, inventory, .. }) =
        Bequest::load(&config.data).filter(|it| it.heir == tenure.first_term)
    else {
        return Err(refuse(
            "this copy has no whole `handover` file for these keys, so it is from before the handover, or incomplete",
        ));
    };
    let (identity, disk) = (Identity::new(network.clone(), index, key), disk_of(config)?);
    let chain = open(disk.clone(), config.tuning.layout(), &identity)?;
    if chain.history().newest()?.is_some_and(|it| it.header.term == identity.term()) {
        return Err(ConfigError::new(
            &config.data,
            "these keys have already signed in this folder; just start the validator",
        )
        .into());
    }
    if let Some(sequence) = seals.first_misfit(&identity, chain.history())? {
        return Err(refuse(&format!(
            "at entry {sequence}, the log in this copy is not the one that was handed over"
        )));
    }
    if let Some(original) = inventory
        && let Some(lack) = Inventory::of(&config.data, &network, chain.history())?.lack(&original)
    {
        return Err(refuse(&lack));
    }
    NodeKeys::add_salt(&config.keys, salt.0)?;
    if disk.list()?.iter().any(|name| name == HALTED) {
        disk.remove(HALTED)?;
    }
    Ok(disk.sync()?)
}

impl Bequest {
    fn save(&self, data: &Path) -> Result<(), Error> {
        let mut contents = wire::encode(&(self.heir, self.salt, &self.seals)).to_vec();
        contents.extend(self.inventory.iter().flat_map(wire::encode));
        Ok(HandoverFile::new(contents).save(data)?)
    }

    fn load(data: &Path) -> Option<Self> {
        Self::decode(&HandoverFile::load(data)?)
    }

    /// A file may end after its seals, and then says nothing of the rest of the folder.
    fn decode(file: &HandoverFile) -> Option<Self> {
        let ((heir, salt, seals), rest) = postcard::take_from_bytes(file.contents()).ok()?;
        let inventory = if rest.is_empty() { None } else { Some(postcard::from_bytes(rest).ok()?) };
        Some(Self { heir, salt, seals, inventory })
    }
}

/// Whether the log may still have entries of an earlier holder.
fn needs_bequest(identity: &Identity, history: &History) -> Result<bool, LogError> {
    if identity.seated_in().is_first() {
        return Ok(false);
    }
    Ok(history.head_if_whole(history.first())?.is_none_or(|it| identity.has_inherited(&it.header)))
}

impl Inherited {
    /// Reads the inherited signatures. If both disks have lost the bequest, the inherited entries are left to the archives, as if
    /// they were pruned.
    pub(super) fn load(data: &Path, identity: &Identity, history: &History) -> Result<Self, Error> {
        if !needs_bequest(identity, history)? {
            return Ok(Self::default());
        }
        if let Some(bequest) = Bequest::load(data).filter(|it| it.heir == identity.seated_in()) {
            return Ok(bequest.seals);
        }
        let mut first_own = history.first();
        tracing::warn!(
            "the `handover` file is missing or damaged on both disks, so only archives serve the last holder's entries"
        );
        while first_own < history.next()
            && history.head_if_whole(first_own)?.is_none_or(|it| identity.has_inherited(&it.header))
        {
            first_own = first_own.next();
        }
        Ok(Self { first: first_own, signatures: Vec::new() })
    }

    /// No entry before this can be served.
    pub(super) fn first(&self) -> Sequence {
        self.first
    }

    /// An entry with the signature of the holder that made it. The caller must know that both disks hold the entry.
    pub(super) fn record(&self, identity: &Identity, head: Head) -> Result<Record, LogError> {
        if !identity.has_inherited(&head.header) {
            return Ok(head.sign(&identity.network, &identity.key));
        }
        let (number, first) = (head.header.sequence.0, self.first.0);
        let missing = if number < first { Pruned { number, first } } else { Corrupt { number } };
        Ok(Record { seal: self.seal(head.header).ok_or(missing)?, stamps: head.stamps })
    }

    fn seal(&self, header: SealHeader) -> Option<Seal> {
        let place = usize::try_from(header.sequence.0.checked_sub(self.first.0)?).ok()?;
        let (term, signature) = (*self.signatures.get(place)?)?;
        Some(Seal { header: SealHeader { term, ..header }, signature })
    }

    /// The first place at which a log is not the one that these signatures are for, or has an entry that would pass for the heir's own.
    fn first_misfit(&self, heir: &Identity, history: &History) -> Result<Option<Sequence>, LogError> {
        let end = Sequence(self.first.0.saturating_add(self.signatures.len() as u64));
        if history.next() != end {
            return Ok(Some(history.next().min(end)));
        }
        for sequence in (history.first().min(self.first).0..end.0).map(Sequence) {
            let is_signed =
                sequence >= self.first && self.signatures[(sequence.0 - self.first.0) as usize].is_some();
            let holds = |seal: Seal| heir.has_inherited(&seal.header) && seal.verify(&heir.network).is_ok();
            let fits = match history.head_if_whole(sequence)? {
                Some(Head { header, .. }) => {
                    heir.has_inherited(&header) && self.seal(header).is_none_or(holds)
                }
                None => !is_signed,
            };
            if !fits {
                return Ok(Some(sequence));
            }
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests;
