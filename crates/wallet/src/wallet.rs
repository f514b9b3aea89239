//! A key, a durable purse, and a courier.

use std::path::Path;
use std::sync::Arc;

use tallyline_protocol::{Account, Amount, BankIndex, Confirmation, Network, Receipt, Reference, SecretKey};

use crate::Error;
use crate::identity::Identity;

/// An account's wallet.
#[derive(Clone, Debug)]
pub struct Wallet {}

/// How a wallet reaches the network.
#[derive(Clone, Debug, Default)]
pub struct WalletOptions {}

/// A payment that is final, and the proof.
#[derive(Clone, Debug)]
pub struct Paid {
    /// Convinces anyone who has the network file.
    pub receipt: Receipt,
    /// What verifying it gave.
    pub confirmation: Confirmation,
}

impl Wallet {
    /// Makes a wallet in `folder` for a key that has never paid.
    pub fn create(folder: impl AsRef<Path>, bank: BankIndex, key: &SecretKey) -> Result<Account, Error> {
        let identity = Identity { bank, key: key.clone() };
        identity.save(folder.as_ref())?;
        Ok(identity.account())
    }

    /// The account of the wallet in `folder`, which may be in use.
    pub fn account_in(folder: impl AsRef<Path>) -> Result<Account, Error> {
        Ok(Identity::load(folder.as_ref())?.account())
    }

    /// Opens the wallet in `folder`.
    pub async fn open(_: impl AsRef<Path>, _: Arc<Network>, _: WalletOptions) -> Result<Self, Error> {
        unimplemented!()
    }

    /// Pays, and waits for the receipt.
    pub async fn pay(&self, _: Account, _: Amount, _: Reference) -> Result<Paid, Error> {
        unimplemented!()
    }
}
