//! The account's wallet, which a till has open only while it needs it, so that other programs can use it too.

use std::sync::{Arc, OnceLock, Weak};

use futures_util::future::BoxFuture;
use tokio::sync::Mutex;

use crate::{Error, Wallet};

type Open = Box<dyn Fn() -> BoxFuture<'static, Result<Wallet, Error>> + Send + Sync>;

#[derive(Default)]
pub(super) struct SharedWallet {
    pub open: OnceLock<Open>,
    /// Shared by the work that is under way, and closed after the last.
    wallet: Mutex<Weak<Wallet>>,
}

impl SharedWallet {
    pub async fn get(&self) -> Result<Arc<Wallet>, Error> {
        let mut shared = self.wallet.lock().await;
        if let Some(wallet) = shared.upgrade() {
            return Ok(wallet);
        }
        let wallet = Arc::new(self.open.get().ok_or(Error::NoWallet)?().await?);
        *shared = Arc::downgrade(&wallet);
        Ok(wallet)
    }
}
