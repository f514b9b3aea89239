//! Operators' consents to a draft, which lapse.
//!
//! A signature on an amendment is good for ever, since a verifier that hears of it late cannot tell when it was made. So an operator
//! gives only a consent, which no verifier counts. A running validator signs once it is shown a quorum's consents in time, and
//! archives then collect the others' signatures. A draft thus takes effect about when its consents end, or sooner, or never.

use std::collections::BTreeSet;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::amendment::{Amendment, AmendmentError, SignedAmendment, ValidatorSignature};
use crate::hash::{Digest, Domain};
use crate::network::Network;
use crate::signature::{SecretKey, SignatureCheck};
use crate::units::{Timestamp, ValidatorIndex};

/// Each signature keeps the consents alive for this much longer. So a validator that is shown them at the last moment has this long
/// to show the others, with its own signature added.
const RELAY_TIME: Duration = Duration::from_secs(600);

/// An operator's vote for a draft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Consent {
    /// When it lapses.
    pub until: Timestamp,
    /// The validator's signature on the amendment and that time.
    pub by: ValidatorSignature,
}

/// An amendment on its way to a quorum's signatures. In JSON, one with no consents is a [`SignedAmendment`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedDraft {
    /// What is proposed.
    pub amendment: Amendment,
    /// The signatures so far. Each also counts as its validator's consent.
    pub signatures: Vec<ValidatorSignature>,
    /// The consents so far.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub consents: Vec<Consent>,
}

/// Why validators may not sign a draft.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum NotAgreed {
    #[error(transparent)]
    Unfit(#[from] AmendmentError),
    #[error(
        "the draft has lapsed: {has} operators' signatures are still valid, and it needs {needs}; propose it and have it signed again. \
         If an earlier `publish` began it, the archives may yet finish it"
    )]
    Lapsed { has: u16, needs: u16 },
    #[error("version {0} has replaced it")]
    Replaced(u32),
}

impl Amendment {
    /// Consents to it, in the term of `key`. An honest validator first has [`Drafts::record`](crate::Drafts::record) witnessed.
    pub fn consent(
        &self,
        network: &Network,
        validator: ValidatorIndex,
        key: &SecretKey,
        until: Timestamp,
    ) -> Consent {
        let term = network.term_of(validator, &key.public()).unwrap_or_default();
        let signature = key.sign(Domain::Consent, &self.consent_digest(until));
        Consent { until, by: ValidatorSignature { validator, term, signature } }
    }

    fn consent_digest(&self, until: Timestamp) -> Digest {
        Domain::Consent.hash(&(self, until))
    }
}

impl From<SignedAmendment> for SignedDraft {
    fn from(SignedAmendment { amendment, signatures }: SignedAmendment) -> Self {
        Self { amendment, signatures, consents: Vec::new() }
    }
}

impl SignedDraft {
    /// All of it that verifiers count.
    pub fn signed(&self) -> SignedAmendment {
        SignedAmendment { amendment: self.amendment.clone(), signatures: self.signatures.clone() }
    }

    /// Checks the amendment, and whatever signatures and consents it has so far.
    pub fn check(&self, network: &Network) -> Result<(), AmendmentError> {
        network.check_signatures(&self.signed())?;
        let mut seen = BTreeSet::new();
        self.consents.iter().try_for_each(|Consent { until, by }| {
            if !seen.insert(by.validator) {
                return Err(AmendmentError::RepeatedValidator(by.validator));
            }
            verify(network, by, Domain::Consent, self.amendment.consent_digest(*until))
        })
    }

    /// Whether a validator may sign it `now`. It must have been [checked](Self::check).
    pub fn check_agreed(&self, network: &Network, now: Timestamp) -> Result<(), NotAgreed> {
        let (ever, needs) = (self.supporters_at(Timestamp(0)), network.quorum().size() as u16);
        let (has, newest) = (self.supporters_at(now), network.version_of(self.amendment.topic()));
        if ever < needs {
            Err(AmendmentError::TooFewSignatures { has: ever, needs }.into())
        } else if newest >= self.amendment.version {
            Err(NotAgreed::Replaced(newest))
        } else if has < needs {
            Err(NotAgreed::Lapsed { has, needs })
        } else {
            Ok(())
        }
    }

    /// How many validators have signed it, or have a consent that has not lapsed.
    pub fn supporters_at(&self, now: Timestamp) -> u16 {
        let extension = RELAY_TIME * self.signatures.len() as u32;
        let alive = self.consents.iter().filter(|it| now.since(it.until) <= extension).map(|it| &it.by);
        BTreeSet::from_iter(alive.chain(&self.signatures).map(|it| it.validator)).len() as u16
    }

    /// Adds a checked copy of the same amendment. Of a validator's consents, the one that lasts longest is kept.
    pub fn merge(&mut self, copy: Self) {
        self.signatures.extend(copy.signatures);
        self.signatures.sort_by_key(|it| it.validator);
        self.signatures.dedup_by_key(|it| it.validator);
        self.consents.extend(copy.consents);
        self.consents.sort_by_key(|it| (it.by.validator, std::cmp::Reverse(it.until)));
        self.consents.dedup_by_key(|it| it.by.validator);
    }

    /// Checks a signature and adds it, unless its validator has signed already.
    pub fn add_signature(
        &mut self,
        network: &Network,
        new: ValidatorSignature,
    ) -> Result<(), AmendmentError> {
        if self.signatures.iter().all(|it| it.validator != new.validator) {
            verify(network, &new, Domain::Amendment, self.amendment.digest())?;
            self.signatures.push(new);
        }
        Ok(())
    }
}

fn verify(
    network: &Network,
    by: &ValidatorSignature,
    domain: Domain,
    digest: Digest,
) -> Result<(), AmendmentError> {
    let holds = SignatureCheck::failures(&[network.signature_check(by, domain, digest)?]).is_empty();
    holds.then_some(()).ok_or(AmendmentError::BadSignature(by.validator))
}
