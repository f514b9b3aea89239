//! How a validator's log and table name accounts.

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, BankIndex, Domain, SecretKey};

/// Where a key names its bank. Its first bytes choose the shard, and its last the slot.
const BANK_AT: usize = 4;

/// A salted hash of an account, with its bank in it. Half the size of the account, and nobody else can aim it at one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct AccountKey(pub [u8; 16]);

/// The secret by which a validator's table and log name accounts.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Salt(pub [u8; 16]);

impl std::fmt::Debug for Salt {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Salt")
    }
}

impl AccountKey {
    /// The account's bank.
    #[inline]
    pub fn bank(self) -> BankIndex {
        BankIndex(u16::from_le_bytes([self.0[BANK_AT], self.0[BANK_AT + 1]]))
    }
}

impl Salt {
    /// The salt of the validator whose first key this is.
    pub fn new(key: &SecretKey) -> Self {
        Self(first_half(Domain::Account.hash_bytes(&[b"salt", &key.seed()]).0))
    }

    /// The account's name.
    pub fn key(&self, account: &Account) -> AccountKey {
        self.keys(std::iter::once(account)).next().expect("there is one for each account")
    }

    /// The names of many, in less time for each.
    pub fn keys<'a>(
        &self,
        accounts: impl ExactSizeIterator<Item = &'a Account> + Clone,
    ) -> impl Iterator<Item = AccountKey> {
        let parts = accounts.map(|account| (self.0, account.bank.0.to_le_bytes(), &account.key));
        Domain::Account.hash_each(parts.clone()).into_iter().zip(parts).map(|(hash, (_, bank, _))| {
            let mut key = first_half(hash.0);
            key[BANK_AT..][..bank.len()].copy_from_slice(&bank);
            AccountKey(key)
        })
    }
}

fn first_half(digest: [u8; 32]) -> [u8; 16] {
    *digest.first_chunk().expect("32 bytes hold 16")
}
