//! A wallet's key file: the one thing about it that cannot be had back from the network.

use std::path::Path;

use serde::Deserialize;
use tallyline_protocol::{Account, BankIndex, SecretKey};
use tallyline_service::{ConfigError, create_private, read_private};
use tallyline_store::DataFolder;

const FILE_NAME: &str = "key.toml";

/// A secret key and the account that it spends from.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The bank.
    pub bank: BankIndex,
    /// The key.
    pub key: SecretKey,
    /// The account, if its address names an earlier key that this one replaces. It is at `bank`.
    pub address: Option<Account>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    bank: BankIndex,
    secret: String,
    account: Option<Account>,
}

impl Identity {
    /// The account that the key spends from.
    pub fn account(&self) -> Account {
        self.address.unwrap_or(Account { bank: self.bank, key: self.key.public() })
    }

    /// Reads the key file of the wallet in `folder`.
    pub fn load(folder: &Path) -> Result<Self, ConfigError> {
        let path = folder.join(FILE_NAME);
        // The parser's own error would quote the secret.
        Self::parse(&read_private(&path)?).ok_or_else(|| {
            ConfigError::new(&path, "not a wallet's key: it needs `bank`, a `secret` of 64 hex digits, and, if it has an `account`, an address at that bank")
        })
    }

    /// Writes the key file into `folder`. It never overwrites one.
    pub fn save(&self, folder: &Path) -> Result<(), ConfigError> {
        let (path, bank, secret) = (folder.join(FILE_NAME), self.bank, hex::encode(self.key.seed()));
        let account = self.address.map(|address| format!("account = \"{address}\"\n")).unwrap_or_default();
        let text = format!(
            "# Secret. Whoever has this file can spend.\nbank = {bank}\nsecret = \"{secret}\"\n{account}"
        );
        DataFolder::Wallet
            .claim(folder)
            .and_then(|()| create_private(&path, text))
            .map_err(|error| ConfigError::new(&path, error))
    }

    fn parse(text: &str) -> Option<Self> {
        let file: KeyFile = toml::from_str(text).ok()?;
        file.account.is_none_or(|account| account.bank == file.bank).then_some(())?;
        Some(Self {
            address: file.account,
            bank: file.bank,
            key: SecretKey::from_seed(hex::decode(file.secret).ok()?.try_into().ok()?),
        })
    }
}
