//! Topics: what amendments are filed under. Of those with one topic, only the highest version counts.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

use crate::signature::PublicKey;
use crate::units::{BankIndex, Term, ValidatorIndex};

/// In text, a bank's is its index. The others are like `node-5f1c…`, `key-3-1`, `retirement-3-1`, `bankkey-3-1` and `outflow-3`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
#[allow(missing_docs, reason = "there is one for each kind of subject")]
pub enum Topic {
    Bank(BankIndex),
    Node(PublicKey),
    ValidatorKey(ValidatorIndex, Term),
    Retirement(ValidatorIndex, Term),
    BankKey(BankIndex, Term),
    Outflow(BankIndex),
}

/// Some text names no topic.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("a topic is a bank's index, or a name from the list of amendments")]
pub struct NotATopic;

impl Topic {
    /// Whether it is about a change of keys. Such an amendment has only version 1, so it is never replaced.
    pub fn is_permanent(self) -> bool {
        !matches!(self, Self::Bank(_) | Self::Node(_) | Self::Outflow(_))
    }

    fn parse(text: &str) -> Option<Self> {
        let Some((kind, rest)) = text.split_once('-') else {
            return Some(Self::Bank(BankIndex(text.parse().ok()?)));
        };
        if kind == "node" {
            return rest.parse().ok().map(Self::Node);
        }
        if kind == "outflow" {
            return Some(Self::Outflow(BankIndex(rest.parse().ok()?)));
        }
        let (index, term) = rest.split_once('-')?;
        let (index, term) = (index.parse().ok()?, Term(term.parse().ok()?));
        match kind {
            "key" => Some(Self::ValidatorKey(ValidatorIndex(index), term)),
            "retirement" => Some(Self::Retirement(ValidatorIndex(index), term)),
            "bankkey" => Some(Self::BankKey(BankIndex(index), term)),
            _ => None,
        }
    }
}

impl fmt::Display for Topic {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Bank(bank) => write!(f, "{bank}"),
            Self::Node(link_key) => write!(f, "node-{link_key}"),
            Self::ValidatorKey(validator, term) => write!(f, "key-{validator}-{term}"),
            Self::Retirement(validator, term) => write!(f, "retirement-{validator}-{term}"),
            Self::BankKey(bank, term) => write!(f, "bankkey-{bank}-{term}"),
            Self::Outflow(bank) => write!(f, "outflow-{bank}"),
        }
    }
}

impl FromStr for Topic {
    type Err = NotATopic;
    fn from_str(text: &str) -> Result<Self, NotATopic> {
        Self::parse(text).ok_or(NotATopic)
    }
}

impl TryFrom<String> for Topic {
    type Error = NotATopic;
    fn try_from(text: String) -> Result<Self, NotATopic> {
        text.parse()
    }
}

impl From<Topic> for String {
    fn from(topic: Topic) -> Self {
        topic.to_string()
    }
}

impl From<BankIndex> for Topic {
    fn from(bank: BankIndex) -> Self {
        Self::Bank(bank)
    }
}
