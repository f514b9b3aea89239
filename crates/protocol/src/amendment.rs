//! Amendments: a quorum of validators adds, limits or suspends a bank, lists or removes a node, gives a member a new key, or
//! passes a seat to a new operator.
//!
//! An amendment states all there is to say about one [`Topic`], so only its highest version matters, and whoever missed
//! the earlier ones has missed nothing. Each key has a topic of its own, and is never forgotten.
//!
//! No amendment changes which payments are valid. A verifier that lacks one may be unable to check a proof, whose
//! votes name a key that it does not know, but it never takes an honest validator for a liar.

use serde::de::{Error as _, SeqAccess};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::encoding::{Fields, field, fields, starts_with_signer};
use crate::hash::{Digest, Domain, NetworkId};
use crate::signature::{PublicKey, Signature};
use crate::topic::Topic;
use crate::units::{Amount, BankIndex, Term, Timestamp, ValidatorIndex};

/// What an amendment is about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", deny_unknown_fields)]
#[allow(missing_docs, reason = "each variant explains its fields")]
pub enum Subject {
    /// A bank joins, is suspended or is resumed. The key is its first.
    Bank(BankIndex),
    /// A bank has a new key, after that of the term `replaces`. Allowances of earlier terms get no yes in round 0 after `old_until`.
    BankKey { bank: BankIndex, term: Term, replaces: Term, old_until: Timestamp },
    /// A validator has a new signing key and a new link key. Its log goes on. With an `address` it is a *handover*: the keys are
    /// those of a new operator, who has the amendment's name.
    ValidatorKey {
        validator: ValidatorIndex,
        term: Term,
        link_key: PublicKey,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        address: Option<String>,
    },
    /// A validator's keys before `term` gave no yes to a payment that was issued at `from` or later. Only the key of `term` signs this.
    Retirement { validator: ValidatorIndex, term: Term, from: Timestamp },
    /// The node with this link key is listed or, if it is `suspended`, removed. Gateways and archives have an `address`.
    Node { role: NodeRole, address: Option<String> },
    /// What a bank's customers may pay to other banks in an hour, if that has a limit. The key is the bank's first.
    Outflow { bank: BankIndex, an_hour: Option<Amount> },
}

/// The kinds of node that an amendment can list.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "they are the lists of a network file")]
pub enum NodeRole {
    Gateway,
    Archive,
    Delivery,
    Auditor,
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
    /// Counted for each topic, from 1. Versions may be skipped.
    pub version: u32,
    /// Whether validators refuse a bank's payments to other banks, or a node is removed.
    pub suspended: bool,
    /// The member's signing key, or a node's link key.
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

/// Why an amendment does not take effect. The same bytes never will, unless a term is unknown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
#[allow(missing_docs, reason = "the messages say it")]
pub enum AmendmentError {
    #[error("the amendment is for another network")]
    WrongNetwork,
    #[error(
        "an amendment has a version above 0, an index in range, texts of at most 256 bytes, and just the fields that its subject needs"
    )]
    Malformed,
    #[error("anyone can sign for the key that the amendment names")]
    WeakKey,
    #[error("bank {0} joined with another key; to replace a key, propose --bank-key")]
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
    #[error("the amendment rests on a key that is not known here; run `tallyline amendment fetch`")]
    UnknownTerm,
    #[error("that term has another key, or a member of the network has this one")]
    KeyTaken,
    #[error("the amendment needs the signature of validator {0} itself")]
    NotByHolder(ValidatorIndex),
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
    #[error("the allowance names a key that its bank is not known to have")]
    UnknownKey,
    #[error("the payer's bank has too little left of what its customers may pay to other banks in an hour")]
    OverLimit,
}

impl BankRefusal {
    /// Whether anyone at all could have made the payment.
    pub fn is_unauthorised(self) -> bool {
        matches!(self, Self::ForgedAllowance | Self::UnknownKey)
    }
}

impl Amendment {
    /// The longest name or URL.
    pub const MAX_TEXT_BYTES: usize = 256;

    /// The bank that it adds, suspends or resumes, unless it has another subject.
    pub fn bank(&self) -> Option<BankIndex> {
        if let Subject::Bank(bank) = self.subject { Some(bank) } else { None }
    }

    /// The seat that it passes to a new operator, unless it has another subject.
    pub fn seat_handed_over(&self) -> Option<ValidatorIndex> {
        let Subject::ValidatorKey { validator, address: Some(_), .. } = self.subject else { return None };
        Some(validator)
    }

    /// What it is filed under.
    pub fn topic(&self) -> Topic {
        match self.subject {
            Subject::Bank(bank) => Topic::Bank(bank),
            Subject::BankKey { bank, term, .. } => Topic::BankKey(bank, term),
            Subject::ValidatorKey { validator, term, .. } => Topic::ValidatorKey(validator, term),
            Subject::Retirement { validator, term, .. } => Topic::Retirement(validator, term),
            Subject::Node { .. } => Topic::Node(self.key),
            Subject::Outflow { bank, .. } => Topic::Outflow(bank),
        }
    }

    /// What validators sign.
    pub fn digest(&self) -> Digest {
        Domain::Amendment.hash(self)
    }
}

/// The subject's tag shares one integer with the member's index, above its 16 bits.
impl Serialize for Amendment {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() {
            return Self::serialize(self, out);
        }
        let rest = (self.version, self.suspended, self.key, &self.name, &self.http);
        let head = |tag: u32, index: u16| (self.network, tag << 16 | u32::from(index));
        match &self.subject {
            Subject::Bank(bank) => (head(0, bank.0), rest).serialize(out),
            Subject::BankKey { bank, term, replaces, old_until } => {
                (head(1, bank.0), term, replaces, old_until, rest).serialize(out)
            }
            Subject::ValidatorKey { validator, term, link_key, address: None } => {
                (head(2, validator.0), term, link_key, rest).serialize(out)
            }
            Subject::ValidatorKey { validator, term, link_key, address: Some(address) } => {
                (head(5, validator.0), term, link_key, address, rest).serialize(out)
            }
            Subject::Retirement { validator, term, from } => {
                (head(3, validator.0), term, from, rest).serialize(out)
            }
            Subject::Node { role, address } => (head(4, 0), role, address, rest).serialize(out),
            Subject::Outflow { bank, an_hour } => (head(6, bank.0), an_hour, rest).serialize(out),
        }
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
            1 => Subject::BankKey {
                bank,
                term: field(input)?,
                replaces: field(input)?,
                old_until: field(input)?,
            },
            tag @ (2 | 5) => Subject::ValidatorKey {
                validator,
                term: field(input)?,
                link_key: field(input)?,
                address: if tag == 5 { Some(field(input)?) } else { None },
            },
            3 => Subject::Retirement { validator, term: field(input)?, from: field(input)? },
            4 if tagged as u16 == 0 => Subject::Node { role: field(input)?, address: field(input)? },
            6 => Subject::Outflow { bank, an_hour: field(input)? },
            _ => return Err(A::Error::custom("no amendment has such a subject")),
        };
        let (version, suspended, key, name, http) = field(input)?;
        Ok(Self { network, subject, version, suspended, key, name, http })
    }
}
