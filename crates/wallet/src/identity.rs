//! A wallet's key file: the one thing about it that cannot be had back from the network.

use std::path::Path;

use serde::Deserialize;
use tallyline_protocol::{Account, BankIndex, SecretKey};
use tallyline_service::{ConfigError, create_private, read_private};
use tallyline_store::DataFolder;

const FILE_NAME: &str = "key.toml";

/// A secret key and the bank where its account is.
#[derive(Clone, Debug)]
pub struct Identity {
    /// The bank.
    pub bank: BankIndex,
    /// The key.
    pub key: SecretKey,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct KeyFile {
    bank: BankIndex,
    secret: String,
}

impl Identity {
    /// The account that the key spends from.
    pub fn account(&self) -> Account {
        Account { bank: self.bank, key: self.key.public() }
    }

    /// Reads the key file of the wallet in `folder`.
    pub fn load(folder: &Path) -> Result<Self, ConfigError> {
        let path = folder.join(FILE_NAME);
        // The parser's own error would quote the secret.
        Self::parse(&read_private(&path)?).ok_or_else(|| {
            ConfigError::new(&path, "not a wallet's key: it needs `bank`, and a `secret` of 64 hex digits")
        })
    }

    /// Writes the key file into `folder`. It never overwrites one.
    pub fn save(&self, folder: &Path) -> Result<(), ConfigError> {
        let (path, bank, secret) = (folder.join(FILE_NAME), self.bank, hex::encode(self.key.seed()));
        let text =
            format!("# Secret. Whoever has this file can spend.\nbank = {bank}\nsecret = \"{secret}\"\n");
        DataFolder::Wallet
            .claim(folder)
            .and_then(|()| create_private(&path, text))
            .map_err(|error| ConfigError::new(&path, error))
    }

    fn parse(text: &str) -> Option<Self> {
        let file: KeyFile = toml::from_str(text).ok()?;
        Some(Self {
            bank: file.bank,
            key: SecretKey::from_seed(hex::decode(file.secret).ok()?.try_into().ok()?),
        })
    }
}
