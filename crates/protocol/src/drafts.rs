//! The amendments that one validator has signed, and the rule for signing another.
//!
//! An honest validator signs one amendment for each of a topic's versions, and one key for each index unless a quorum
//! has chosen another. Any two quorums share an honest validator, so no two amendments that take effect have the same
//! version, or differ in a bank's key.
//!
//! A draft that seems to have failed may still take effect until it lapses, with a consent that a liar kept back. So a
//! bank joins suspended, and pays other banks only after a second amendment, which is signed once the first is in effect.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::amendment::{Amendment, AmendmentError, NodeRole, Subject};
use crate::network::Network;
use crate::topic::Topic;
use crate::units::{BankIndex, Term};

/// How far ahead a version or a new index may be: room to pass those that rival drafts have split, but not to use
/// them all up.
pub(crate) const MAX_STEP: u16 = 16;

/// The last amendment recorded for each topic and key, whether or not it found a quorum.
///
/// An old copy may bring back a draft whose signing failed, and of which a rival has been signed since. Nothing tells which
/// of the two was signed. So both are kept, and each rules out the other.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Drafts {
    signed: BTreeSet<Amendment>,
    /// A copy was damaged, and no other has been found. `signed` is then empty.
    is_lost: bool,
}

/// Why a validator will not sign an amendment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum DraftError {
    #[error(transparent)]
    Unfit(#[from] AmendmentError),
    #[error("this validator has signed or seen version {0}; propose one above that, by at most {MAX_STEP}")]
    Version(u32),
    #[error(
        "that would revive the passes voided by a removal of the node, which this validator has signed or seen; propose version {0}"
    )]
    RevivesPasses(u32),
    #[error("this validator has signed another key for bank {0}; propose the new bank at another index")]
    RivalKey(BankIndex),
    #[error("the last bank is {0}; propose an index at most {MAX_STEP} above that")]
    FarIndex(BankIndex),
    #[error("a member of the network already has that key")]
    RepeatedKey,
    #[error(
        "this validator has signed a draft that gives that key to another seat or bank; each needs keys of its own"
    )]
    PromisedKey,
    #[error(
        "bank {0} has not joined, as far as this validator knows; a bank joins suspended, and is then resumed"
    )]
    JoinsUnsuspended(BankIndex),
    #[error("bank {0} has not joined, as far as this validator knows; add it first")]
    UnknownBank(BankIndex),
    #[error("the name has a control character")]
    UnprintableName,
    #[error("this validator has signed another draft for that term")]
    RivalTerm,
    #[error(
        "a bank's new key replaces its newest, of term {newest}, and has a term above {highest}, by at most {MAX_STEP}"
    )]
    BankTerm { newest: Term, highest: Term },
    #[error(
        "that is the only archive, but for any whose removal this validator has signed; add another first"
    )]
    LastArchive,
    #[error(
        "the record of what this validator has signed is damaged, and neither its disk nor its witness's has a whole copy; \
         put back `amendments/signed` on either from a backup made since it last signed, or see \"A lost disk\" in docs/recovery.md"
    )]
    Lost,
}

impl Drafts {
    /// Stands for a damaged copy. That is not an empty one: anything may have been signed.
    pub fn lost() -> Self {
        Self { signed: BTreeSet::new(), is_lost: true }
    }

    /// Notes `draft` as signed, if it may be. The result must be on both disks before the signature is made.
    pub fn record(&mut self, network: &Network, draft: &Amendment) -> Result<(), DraftError> {
        if self.is_lost {
            return Err(DraftError::Lost);
        }
        network.check_amendment(draft)?;
        let topic = draft.topic();
        let others = || self.signed.iter().filter(|own| own.topic() == topic && *own != draft);
        if let Topic::Bank(bank) = topic
            && network.bank(bank).is_none()
            && others().any(|own| own.key != draft.key)
        {
            return Err(DraftError::RivalKey(bank));
        }
        if topic.is_permanent() && others().next().is_some() {
            return Err(DraftError::RivalTerm);
        }
        let last_other = others().map(|own| own.version).max().unwrap_or(0);
        if self.signed.contains(draft) && last_other < draft.version {
            return Ok(());
        }
        let known = draft.bank().and_then(|bank| network.bank(bank));
        if known.is_none_or(|known| known.name != draft.name) && draft.name.contains(char::is_control) {
            return Err(DraftError::UnprintableName);
        }
        self.check_subject(network, draft)?;
        if self.signed.iter().any(|own| give_a_key_to_two(own, draft)) {
            return Err(DraftError::PromisedKey);
        }
        let highest = network.version_of(topic).max(last_other);
        if draft.version <= highest || draft.version - highest > MAX_STEP.into() {
            return Err(DraftError::Version(highest));
        }
        // A draft that it has signed may be published yet, or have been without its knowing.
        let lowest = others()
            .map(|own| draft.lowest_version_after(own))
            .fold(network.lowest_version_for(draft), u32::max);
        if draft.version < lowest {
            return Err(DraftError::RevivesPasses(lowest));
        }
        self.insert(draft);
        Ok(())
    }

    fn check_subject(&self, network: &Network, draft: &Amendment) -> Result<(), DraftError> {
        let require = |holds: bool, otherwise| if holds { Ok(()) } else { Err(otherwise) };
        let require_new = |key| require(network.keys().all(|known| known != key), DraftError::RepeatedKey);
        match draft.subject {
            Subject::Bank(bank) if network.bank(bank).is_some() => Ok(()),
            Subject::Bank(bank) => {
                let (last, _) = network.banks().last().expect("a network has a bank");
                require(bank.0 <= last.0 + MAX_STEP, DraftError::FarIndex(last))?;
                require_new(draft.key)?;
                require(draft.suspended, DraftError::JoinsUnsuspended(bank))
            }
            // A new draft's term must be above that of every draft that could still find a quorum. Then a draft that is completed
            // late can never put a later key out of use.
            Subject::BankKey { bank, term, replaces, .. } => {
                let (newest, _) = network.keys_of_bank(bank).pop().ok_or(AmendmentError::UnknownTerm)?;
                let signed = self.signed.iter().filter_map(|own| match own.topic() {
                    Topic::BankKey(of, term) if of == bank => Some(term),
                    _ => None,
                });
                let highest = signed.fold(newest, Term::max);
                let is_next = replaces == newest && term > highest && term.0 - highest.0 <= MAX_STEP;
                require(is_next, DraftError::BankTerm { newest, highest })?;
                require_new(draft.key)
            }
            Subject::ValidatorKey { link_key, .. } => {
                require(link_key != draft.key, DraftError::RepeatedKey)?;
                require_new(draft.key).and(require_new(link_key))
            }
            Subject::Retirement { validator, .. } => Err(AmendmentError::NotByHolder(validator).into()),
            Subject::Outflow { bank, .. } => {
                require(network.bank(bank).is_some(), DraftError::UnknownBank(bank))
            }
            Subject::Node { role, .. } => match network.role_of(&draft.key) {
                Some(NodeRole::Archive) if draft.suspended => {
                    // A removal that it has signed may be published yet.
                    let may_go = |key| {
                        let is_open = |own: &Amendment| own.version > network.version_of(own.topic());
                        let removes = |own: &Amendment| own.topic() == Topic::Node(key) && own.suspended;
                        key == draft.key || self.signed.iter().any(|own| removes(own) && is_open(own))
                    };
                    require(
                        !network.file().archives.iter().all(|it| may_go(it.link_key)),
                        DraftError::LastArchive,
                    )
                }
                Some(listed) => require(listed == role, DraftError::RepeatedKey),
                None => require_new(draft.key),
            },
        }
    }

    /// Notes `draft` as signed, since the signature exists already. No rule can undo that, so none applies.
    pub fn recall(&mut self, draft: &Amendment) -> Result<(), DraftError> {
        // Recalling one draft does not restore a lost record, since it does not show what else was signed.
        if self.is_lost {
            return Err(DraftError::Lost);
        }
        self.insert(draft);
        Ok(())
    }

    /// Adds another copy. The result is the same at either end, and allows no rival of a draft in either.
    ///
    /// Only a copy with drafts in it mends a lost one. An empty copy may be a new disk's, so it takes on the loss, which then
    /// outlasts the damaged disk.
    pub fn merge(&mut self, other: &Self) {
        other.signed.iter().for_each(|draft| self.insert(draft));
        self.is_lost = (self.is_lost || other.is_lost) && self.signed.is_empty();
    }

    /// A draft is forgotten only for a later one with its key, which rules out all that it did.
    fn insert(&mut self, draft: &Amendment) {
        let replaces = |new: &Amendment, old: &Amendment| {
            (new.topic(), new.key) == (old.topic(), old.key) && new.version > old.version
        };
        if !self.signed.iter().any(|own| replaces(own, draft)) {
            self.signed.retain(|own| !replaces(draft, own));
            self.signed.insert(draft.clone());
        }
    }
}

/// Whether two drafts give one next key to different seats or banks. A next key cannot be taken back, and its program finds its place
/// by that key.
fn give_a_key_to_two(one: &Amendment, other: &Amendment) -> bool {
    let next_keys = |draft: &Amendment| match draft.subject {
        Subject::ValidatorKey { validator, link_key, .. } => {
            Some(((Some(validator), None), [draft.key, link_key]))
        }
        Subject::BankKey { bank, .. } => Some(((None, Some(bank)), [draft.key; 2])),
        _ => None,
    };
    next_keys(one).zip(next_keys(other)).is_some_and(|((owner, keys), (other_owner, other_keys))| {
        owner != other_owner && keys.iter().any(|key| other_keys.contains(key))
    })
}
