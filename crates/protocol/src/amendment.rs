//! Amendments: a quorum of validators adds a bank, suspends it or resumes it.
//!
//! An amendment states all there is to say about one bank, so only its highest version matters, and whoever missed
//! the earlier ones has missed nothing. An index keeps its key for ever; [`Drafts`](crate::Drafts) sees to that.
//!
//! Amendments decide which payments validators stamp, and never which are valid. So no receipt, log or statement
//! depends on them, and a verifier that has heard of none gives the same verdicts as one that holds them all.

use serde::de::{Error as _, SeqAccess};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::{Fields, field, fields, starts_with_signer};
use crate::hash::{Digest, Domain, NetworkId};
use crate::signature::{PublicKey, SecretKey, Signature};
use crate::units::{BankIndex, Sequence, Term, Timestamp, ValidatorIndex};

/// What an amendment is about. Only amendments about a [`Self::Bank`] take effect so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Subject {
    /// A bank joins, is suspended or is resumed.
    Bank(BankIndex),
    /// A bank has a new key, and validators vote on allowances of the old one only until `old_until`.
    BankKey { bank: BankIndex, term: Term, old_until: Timestamp },
    /// A validator has a new key from its seal `from` on, and its log goes on.
    ValidatorKey { validator: ValidatorIndex, term: Term, from: Sequence },
    /// A validator's seat has a new operator, who votes on the payments issued from `from` on, in a new log.
    Seat { validator: ValidatorIndex, term: Term, from: Timestamp },
}

/// What a member is, from this version on.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(remote = "Self", deny_unknown_fields)]
pub struct Amendment {
    /// The network that it amends.
    pub network: NetworkId,
    /// Which member, and what changes.
    #[serde(flatten)]
    pub subject: Subject,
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
#[serde(remote = "Self", deny_unknown_fields)]
pub struct ValidatorSignature {
    /// Who signed.
    pub validator: ValidatorIndex,
    /// Which of its keys signs.
    #[serde(default, skip_serializing_if = "Term::is_first")]
    pub term: Term,
    /// Its signature on the amendment's digest.
    pub signature: Signature,
}

starts_with_signer!(ValidatorSignature { signature });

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
    #[error("this release takes only amendments that add, suspend or resume a bank")]
    UnsupportedSubject,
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

    /// The bank that it adds, suspends or resumes, unless it has another subject.
    pub fn bank(&self) -> Option<BankIndex> {
        if let Subject::Bank(bank) = self.subject { Some(bank) } else { None }
    }

    /// What validators sign.
    pub fn digest(&self) -> Digest {
        Domain::Amendment.hash(self)
    }

    /// Signs it as it is. An honest validator first has [`Drafts::record`](crate::Drafts::record) witnessed.
    pub fn sign(&self, validator: ValidatorIndex, key: &SecretKey) -> ValidatorSignature {
        ValidatorSignature {
            validator,
            term: Term::FIRST,
            signature: key.sign(Domain::Amendment, &self.digest()),
        }
    }
}

/// The subject's tag shares one integer with the member's index, above its 16 bits.
impl Serialize for Amendment {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            return Self::serialize(self, out);
        }
        let rest = (self.version, self.suspended, self.key, &self.name, &self.http);
        let (tag, index, term, number): (u32, _, _, _) = match self.subject {
            Subject::Bank(bank) => return (self.network, bank, rest).serialize(out),
            Subject::BankKey { bank, term, old_until } => (1, bank.0, term, old_until.0),
            Subject::ValidatorKey { validator, term, from } => (2, validator.0, term, from.0),
            Subject::Seat { validator, term, from } => (3, validator.0, term, from.0),
        };
        (self.network, tag << 16 | u32::from(index), term, number, rest).serialize(out)
    }
}

impl<'de> Deserialize<'de> for Amendment {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() { Self::deserialize(input) } else { fields(input) }
    }
}

impl<'de> Fields<'de> for Amendment {
    fn read<A: SeqAccess<'de>>(input: &mut A) -> Result<Self, A::Error> {
        let (network, tagged): (_, u32) = field(input)?;
        let (bank, validator) = (BankIndex(tagged as u16), ValidatorIndex(tagged as u16));
        let subject = match tagged >> 16 {
            0 => Subject::Bank(bank),
            1 => Subject::BankKey { bank, term: field(input)?, old_until: field(input)? },
            2 => Subject::ValidatorKey { validator, term: field(input)?, from: field(input)? },
            3 => Subject::Seat { validator, term: field(input)?, from: field(input)? },
            _ => return Err(A::Error::custom("no amendment has such a subject")),
        };
        let (version, suspended, key, name, http) = field(input)?;
        Ok(Self { network, subject, version, suspended, key, name, http })
    }
}
