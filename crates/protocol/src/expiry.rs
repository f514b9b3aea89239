//! Proofs that a payment request has expired unpaid. They rest on a majority of the archives.
//!
//! An archive signs the request and the heads of α logs. That says: it holds those logs whole, bodies included, from 30 s
//! before the request's lifetime until after its expiry, and every right payment with a yes in them is dead. A payment that can
//! be confirmed has more than n − α honest yeses from before its deadline, so any α logs show one of them.
//!
//! A *brief* statement quotes no heads, and says more: no payment at all for the request's label and amount is confirmed.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::account::Account;
use crate::encoding::at_most;
use crate::hash::{Digest, Domain};
use crate::network::Network;
use crate::proof_error::ProofError;
use crate::receipt::Receipt;
use crate::reference::Reference;
use crate::request::PaymentRequest;
use crate::seal::Seal;
use crate::signature::{PublicKey, SecretKey, Signature, SignatureCheck};
use crate::units::{Amount, Timestamp};
use crate::validator_set::{MAX_VALIDATORS, ValidatorSet};

/// What an archive says of a request that no payment can pay any more.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expiry {
    /// The request's payee.
    pub payee: Account,
    /// Its amount.
    pub amount: Amount,
    /// Its reference, which holds its expiry and its lifetime.
    pub reference: Reference,
    /// A seal from after the expiry, of each log that the archive has read. A [brief](Self::is_brief) statement has none.
    #[serde(deserialize_with = "at_most::<MAX_VALIDATORS, _, _>")]
    pub heads: Vec<Seal>,
}

/// One archive's word for an [`Expiry`]. The signature may be false.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedExpiry {
    /// What was signed.
    pub expiry: Expiry,
    /// The archive's link key.
    pub archive: PublicKey,
    /// Its signature.
    pub signature: Signature,
}

/// The knowledge that a request will never be paid, unless most archives lie. Only verification makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Expired(Timestamp);

/// Why archives' statements do not show that a request has expired.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ExpiryError {
    #[error("the statement is about another request")]
    OtherRequest,
    #[error("the statement is not from an archive of the network file")]
    UnknownArchive,
    #[error("the archive's signature does not hold")]
    Forged,
    #[error("a log's head is not from after the expiry")]
    Early,
    #[error(transparent)]
    Heads(#[from] ProofError),
    #[error("{held} archives say that the request has expired, and {needed} must")]
    TooFewArchives { held: usize, needed: usize },
}

impl Expiry {
    /// The statement about `request`.
    pub fn of(request: &PaymentRequest, heads: Vec<Seal>) -> Self {
        Self { payee: request.payee, amount: request.amount, reference: request.reference, heads }
    }

    /// Whether it also says that the archive has no confirmed payment for the request's label and amount.
    pub fn is_brief(&self) -> bool {
        self.heads.is_empty()
    }

    /// Signs it with an archive's link key.
    pub fn sign(self, network: &Network, archive: &SecretKey) -> SignedExpiry {
        let signature = archive.sign(Domain::Expiry, &self.digest(network));
        SignedExpiry { expiry: self, archive: archive.public(), signature }
    }

    fn request(&self) -> Option<PaymentRequest> {
        PaymentRequest::named(self.payee, self.amount, self.reference)
    }

    fn digest(&self, network: &Network) -> Digest {
        Domain::Expiry.hash(&(network.id(), self))
    }
}

impl SignedExpiry {
    /// Checks that a listed archive says this of `request`, briefly or with a quorum's seals from after the expiry. Returns
    /// the archive's position in the network file.
    pub fn verify(&self, network: &Network, request: &PaymentRequest) -> Result<usize, ExpiryError> {
        let (Self { expiry, .. }, needed) = (self, network.quorum().size());
        if expiry.request() != Some(*request) {
            return Err(ExpiryError::OtherRequest);
        }
        let archive = network.archive_index(&self.archive).ok_or(ExpiryError::UnknownArchive)?;
        let (key, digest, signature) = (self.archive, expiry.digest(network), self.signature);
        if !(SignatureCheck { key, domain: Domain::Expiry, digest, signature }).holds() {
            return Err(ExpiryError::Forged);
        }
        let (mut checks, mut logs) = (Vec::new(), ValidatorSet::default());
        for head in &expiry.heads {
            checks.push(head.signature_check(network)?);
            if !logs.insert(head.header.validator) {
                return Err(ProofError::RepeatedValidator(head.header.validator).into());
            }
            if head.header.timestamp <= request.expires_at {
                return Err(ExpiryError::Early);
            }
        }
        if let Some(&failed) = SignatureCheck::failures(&checks).first() {
            return Err(ProofError::BadSignature(expiry.heads[failed].header.validator).into());
        }
        if logs.len() < needed && !expiry.is_brief() {
            return Err(ProofError::TooFewVotes { held: logs.len(), needed }.into());
        }
        Ok(archive)
    }

    /// Whether this statement and `receipt` both hold, and the receipt pays the request. The two are then evidence against the archive.
    pub fn is_refuted_by(&self, network: &Network, receipt: &Receipt) -> bool {
        self.expiry.request().is_some_and(|request| {
            request.is_paid_by(&receipt.payment().terms)
                && self.verify(network, &request).is_ok()
                && receipt.verify(network).is_ok()
        })
    }
}

/// The fewest archives that are more than half of those `listed`: one of one, both of two, two of three, three of four.
pub const fn majority(listed: usize) -> usize {
    listed / 2 + 1
}

impl Expired {
    /// Checks that a majority of the listed archives say that `request` has expired. A statement that does not hold is left out.
    pub fn verify(
        network: &Network,
        request: &PaymentRequest,
        statements: &[SignedExpiry],
    ) -> Result<Self, ExpiryError> {
        let archives: BTreeSet<_> =
            statements.iter().flat_map(|signed| signed.verify(network, request)).collect();
        let (held, needed) = (archives.len(), majority(network.file().archives.len()));
        if held >= needed {
            Ok(Self(request.expires_at))
        } else {
            Err(ExpiryError::TooFewArchives { held, needed })
        }
    }

    /// The expiry of the request.
    pub fn expires_at(&self) -> Timestamp {
        self.0
    }
}
