//! Amendments: a quorum of validators adds a bank, suspends it or resumes it.
//!
//! An amendment states all there is to say about one bank, so only its highest version matters, and whoever missed
//! the earlier ones has missed nothing. An index keeps its key for ever; [`Drafts`](crate::Drafts) sees to that.
//!
//! Amendments decide which payments validators stamp, and never which are valid. So no receipt, log or statement
//! depends on them, and a verifier that has heard of none gives the same verdicts as one that holds them all.

use serde::{Deserialize, Serialize};

use crate::hash::{Digest, Domain, NetworkId};
use crate::signature::{PublicKey, SecretKey, Signature};
use crate::units::{BankIndex, ValidatorIndex};

/// What a bank is, from this version on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Amendment {
    /// The network that it amends.
    pub network: NetworkId,
    /// The bank's index.
    pub bank: BankIndex,
    /// Counted for each bank, from 1, perhaps with holes.
    pub version: u32,
    /// Whether validators refuse its accounts' payments to other banks.
    pub suspended: bool,
    /// Signs the bank's allowances.
    pub key: PublicKey,
    /// For people.
    pub name: String,
    /// The base URL of its API, if it publishes one.
    pub http: Option<String>,
}

/// One validator's signature on an amendment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ValidatorSignature {
    /// Who signed.
    pub validator: ValidatorIndex,
    /// Its signature on the amendment's digest.
    pub signature: Signature,
}

/// An amendment and the signatures collected so far. It takes effect with a quorum of them.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SignedAmendment {
    /// What was signed.
    pub amendment: Amendment,
    /// At most one from each validator.
    pub signatures: Vec<ValidatorSignature>,
}

/// Why an amendment does not take effect. The same bytes never will.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum AmendmentError {
    #[error("the amendment is for another network")]
    WrongNetwork,
    #[error(
        "an amendment has a version above 0, a bank below 16,384, and a name and URL of at most 256 bytes each"
    )]
    Malformed,
    #[error("anyone can sign for the key that the amendment names")]
    WeakKey,
    #[error("bank {0} has another key, and keeps it for ever; add the new key as a new bank")]
    AnotherKey(BankIndex),
    #[error("the amendment is signed by a validator {0}, and the network has none")]
    UnknownValidator(ValidatorIndex),
    #[error("the amendment has two signatures of validator {0}")]
    RepeatedValidator(ValidatorIndex),
    #[error(
        "the signature of validator {0} does not hold: the amendment was changed after signing, or is forged"
    )]
    BadSignature(ValidatorIndex),
    #[error("the amendment has {has} validators' signatures, and needs {needs}")]
    TooFewSignatures { has: u16, needs: u16 },
}

/// Why a validator does not stamp a valid payment. Its payer may send it again, but must not pay again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum BankRefusal {
    #[error("the payer's or the payee's bank is not known to have been added to the network")]
    UnknownBank,
    #[error("the payer's bank is suspended, so its accounts can pay only each other")]
    Suspended,
    #[error("the bank's signature on the allowance does not hold")]
    ForgedAllowance,
    #[error("the payer's bank has as many accounts and holes as validators keep for one bank")]
    OverQuota,
}

impl Amendment {
    /// The longest name or URL.
    pub const MAX_TEXT_BYTES: usize = 256;

    /// What validators sign.
    pub fn digest(&self) -> Digest {
        Domain::Amendment.hash(self)
    }

    /// Signs it as it is. An honest validator first has [`Drafts::record`](crate::Drafts::record) witnessed.
    pub fn sign(&self, validator: ValidatorIndex, key: &SecretKey) -> ValidatorSignature {
        ValidatorSignature { validator, signature: key.sign(Domain::Amendment, &self.digest()) }
    }
}
