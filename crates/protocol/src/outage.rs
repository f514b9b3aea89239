//! Notices of an outage. They rest on a majority of the archives, and change only when a wallet sends its copies.
//!
//! A gateway that says "wait" may lie, and each second opinion costs a handshake. So the archives sign that they hear no quorum, and a gateway
//! passes that on to all the wallets whose payments it holds.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::encoding::at_most;
use crate::expiry::majority;
use crate::hash::{Digest, Domain};
use crate::network::Network;
use crate::signature::{PublicKey, SecretKey, Signature, SignatureCheck};
use crate::units::Timestamp;
use crate::validator_set::MAX_VALIDATORS;

/// One archive's word that it hears no quorum. The signature may be false.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedOutage {
    /// The archive's clock when it said so.
    pub at: Timestamp,
    /// Its link key.
    pub archive: PublicKey,
    /// Its signature.
    pub signature: Signature,
}

/// The word of several archives, which may be too few or false.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct OutageNotice(#[serde(deserialize_with = "at_most::<MAX_VALIDATORS, _, _>")] pub Vec<SignedOutage>);

/// The knowledge that there was an outage at some time or later, unless most archives lie. Only verification makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Outage(Timestamp);

impl SignedOutage {
    /// Signs with an archive's link key.
    pub fn new(network: &Network, archive: &SecretKey, at: Timestamp) -> Self {
        Self { at, archive: archive.public(), signature: archive.sign(Domain::Outage, &digest(network, at)) }
    }

    /// Whether a listed archive has signed it.
    pub fn holds(&self, network: &Network) -> bool {
        let Self { at, archive: key, signature } = *self;
        network.archive_index(&key).is_some()
            && SignatureCheck { key, domain: Domain::Outage, digest: digest(network, at), signature }.holds()
    }
}

impl OutageNotice {
    /// The newest majority of these words, each of another of the `listed` archives, if there are so many.
    pub fn newest(words: impl IntoIterator<Item = SignedOutage>, listed: usize) -> Option<Self> {
        let mut words = Vec::from_iter(words);
        words.sort_unstable_by_key(|word| std::cmp::Reverse(word.at));
        Some(Self(words.get(..majority(listed))?.to_vec()))
    }

    /// The time that it claims, which is that of its oldest word.
    pub fn at(&self) -> Timestamp {
        self.0.iter().map(|word| word.at).min().unwrap_or_default()
    }

    /// Checks that it has a majority of the listed archives, each once, and that every word holds.
    pub fn verify(&self, network: &Network) -> Option<Outage> {
        let archives = BTreeSet::from_iter(self.0.iter().map(|word| network.archive_index(&word.archive)));
        let is_enough = archives.len() >= majority(network.file().archives.len()).max(self.0.len());
        (is_enough && self.0.iter().all(|word| word.holds(network))).then(|| Outage(self.at()))
    }
}

impl Outage {
    /// The outage had not ended before this time.
    pub fn lasted_until(&self) -> Timestamp {
        self.0
    }
}

fn digest(network: &Network, at: Timestamp) -> Digest {
    Domain::Outage.hash(&(network.id(), at))
}
