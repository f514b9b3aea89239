//! Accounts, and the addresses that name them in text.
//!
//! A payment is final, so an address carries a checksum (bech32m, BIP 350) that catches any four wrong characters.
//! It is the only way to write an account: nothing reads a bank and a key that come without one.

use std::fmt;
use std::str::FromStr;

use bech32::primitives::decode::CheckedHrpstring;
use bech32::{Bech32m, Hrp};
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::pasted;
use crate::signature::PublicKey;
use crate::units::BankIndex;

const PREFIX: Hrp = Hrp::parse_unchecked("tl");

/// A key at a bank. In text it is an address, such as `tl1qqqj2q7x…`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Account {
    /// The bank that stands behind it.
    pub bank: BankIndex,
    /// The key that spends from it.
    pub key: PublicKey,
}

/// Why some text names no account.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum AddressError {
    /// It does not look like an address.
    #[error("an address is 64 letters and digits, and starts with `tl1`")]
    Malformed,
    /// It looks like one, but a character is wrong.
    #[error("the address is mistyped (its checksum is wrong), so ask its owner for it again")]
    Mistyped,
}

impl Account {
    /// The account from which a bank pays its deposits and its orders, and to which withdrawals go. Nobody has its key: the bank
    /// spends from it as its allowance's `signer`.
    pub const fn treasury(bank: BankIndex) -> Self {
        Self { bank, key: key_that_spells("tallyline treasury") }
    }

    /// The account to which a bank's treasury pays its orders. It makes no payments but pay-backs.
    pub const fn orders(bank: BankIndex) -> Self {
        Self { bank, key: key_that_spells("tallyline orders") }
    }

    /// Whether this is its bank's [treasury](Self::treasury).
    pub fn is_treasury(&self) -> bool {
        *self == Self::treasury(self.bank)
    }

    /// Whether this is one of the two accounts that are the bank's own.
    pub fn is_the_banks(&self) -> bool {
        self.is_treasury() || *self == Self::orders(self.bank)
    }

    /// The account from which payments to this one go back. A treasury's do not use its own line, where a stranger's payments, or
    /// one that a suspension bars, would hold up the bank's orders.
    pub fn pays_back_from(&self) -> Self {
        if self.is_treasury() { Self::orders(self.bank) } else { *self }
    }
}

const fn key_that_spells(text: &str) -> PublicKey {
    let mut key = [0; 32];
    key.split_at_mut(text.len()).0.copy_from_slice(text.as_bytes());
    PublicKey(key)
}

impl fmt::Display for Account {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let bytes = [&self.bank.0.to_be_bytes()[..], &self.key.0].concat();
        bech32::encode_lower_to_fmt::<Bech32m, _>(f, PREFIX, &bytes).map_err(|_| fmt::Error)
    }
}

impl FromStr for Account {
    type Err = AddressError;

    fn from_str(text: &str) -> Result<Self, AddressError> {
        let text = &pasted::code(text).to_ascii_lowercase();
        if text.len() != 64 || !text.starts_with("tl1") {
            return Err(AddressError::Malformed);
        }
        let checked = CheckedHrpstring::new::<Bech32m>(text).map_err(|_| AddressError::Mistyped)?;
        let bytes: Vec<u8> = checked.byte_iter().collect();
        let [high, low, key @ ..]: [u8; 34] = bytes.try_into().map_err(|_| AddressError::Malformed)?;
        let account = Self { bank: BankIndex(u16::from_be_bytes([high, low])), key: PublicKey(key) };
        // Each account has one spelling, so the spare bits of the last character must be zero.
        if account.to_string() == *text { Ok(account) } else { Err(AddressError::Malformed) }
    }
}

impl Serialize for Account {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        if out.is_human_readable() { out.collect_str(self) } else { (self.bank, self.key).serialize(out) }
    }
}

impl<'de> Deserialize<'de> for Account {
    fn deserialize<D: Deserializer<'de>>(input: D) -> Result<Self, D::Error> {
        if input.is_human_readable() {
            String::deserialize(input)?.parse().map_err(serde::de::Error::custom)
        } else {
            Deserialize::deserialize(input).map(|(bank, key)| Self { bank, key })
        }
    }
}
