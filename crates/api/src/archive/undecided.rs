//! How a bank asks which of its accounts may have a final payment that no feed lists yet, and what it is told.

use std::collections::BTreeSet;
use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use tallyline_protocol::PublicKey;
use utoipa::ToSchema;

use crate::text;

/// One question may name so many accounts. Its URL is then well within the 8 KiB that proxies allow.
pub const MAX_NAMED_ACCOUNTS: usize = 256;
const DIGITS: usize = 16;

/// The first eight bytes of an account's key. Accounts that share them only wait for each other's payments.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct KeyPrefix(u64);

/// The accounts that a question names.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct NamedAccounts(pub BTreeSet<KeyPrefix>);

/// Where a bank's or an account's undecided payments lie among the archive's open ones.
///
/// A payment keeps its place. So all that were undecided in one answer have ended once a later one has no such item, or has an `oldest`
/// above this `newest` in the same `run`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Undecided {
    /// The account, as the question named it. Without it, the item is about the whole bank.
    #[serde(default, with = "text::optional", skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub prefix: Option<KeyPrefix>,
    /// Places compare only while this stays the same. An earlier release gives none, and tells only about the whole bank.
    #[serde(default, with = "text::optional")]
    #[schema(value_type = Option<String>)]
    pub run: Option<u64>,
    /// No undecided payment has a lower place.
    #[serde(default, with = "text")]
    #[schema(value_type = String)]
    pub oldest: u64,
    /// None has a higher one.
    #[serde(default, with = "text")]
    #[schema(value_type = String)]
    pub newest: u64,
}

impl From<&PublicKey> for KeyPrefix {
    fn from(key: &PublicKey) -> Self {
        Self(u64::from_be_bytes(*key.0.first_chunk().expect("a key is longer")))
    }
}

impl fmt::Display for KeyPrefix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for KeyPrefix {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_hex = text.len() == DIGITS && text.bytes().all(|it| it.is_ascii_hexdigit());
        let number = u64::from_str_radix(text, 16).ok().filter(|_| is_hex);
        number.map(Self).ok_or("an account is named by 16 hex digits")
    }
}

impl NamedAccounts {
    /// Whether it names none.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

impl fmt::Display for NamedAccounts {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|it| it.fmt(f))
    }
}

impl FromStr for NamedAccounts {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        if text.len() > MAX_NAMED_ACCOUNTS * DIGITS {
            return Err("a question may name 256 accounts");
        }
        let prefix = |at| text.get(at..at + DIGITS).unwrap_or_default().parse();
        (0..text.len()).step_by(DIGITS).map(prefix).collect::<Result<_, _>>().map(Self)
    }
}
