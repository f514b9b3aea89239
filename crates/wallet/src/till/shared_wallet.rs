//! The account's wallet, which a till has open only while it needs it, so that other programs can use it too.
//!
//! A till's pieces of work can overlap without end. So while another program waits, none begins, and those under way have only
//! their turn to finish. All of it is safe to cut short and repeat, as it must be after a crash.

use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use futures_util::future::BoxFuture;
use tallyline_protocol::Applicant;
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::{Error, POLL, Wallet};

/// How long a piece of work may keep another program waiting. A command waits twice as long.
const TURN: Duration = Duration::from_secs(5);

type Open = Box<dyn Fn() -> BoxFuture<'static, Result<Wallet, Error>> + Send + Sync>;

#[derive(Default)]
pub(super) struct SharedWallet {
    pub open: OnceLock<Open>,
    /// What gets the account's passes, if that needs no wallet.
    pub applicant: OnceLock<Applicant>,
    /// Shared by the work that is under way, and closed after the last.
    wallet: Mutex<Weak<Wallet>>,
}

impl SharedWallet {
    /// Does `work` with the wallet, or fails with [`Error::InUse`].
    pub async fn with<T, F>(&self, work: impl FnOnce(Wallet) -> F) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let wallet = self.get().await?;
        let must_yield = async {
            sleep(TURN).await;
            while !wallet.is_awaited() {
                sleep(POLL).await;
            }
        };
        tokio::select! {
            biased;
            done = work(Wallet::clone(&wallet)) => done,
            () = must_yield => Err(Error::InUse(wallet.folder().to_owned())),
        }
    }

    /// What gets the account's passes.
    pub async fn applicant(self: Arc<Self>) -> Result<Applicant, String> {
        if let Some(applicant) = self.applicant.get() {
            return Ok(applicant.clone());
        }
        let wallet = self.get().await.map_err(|error| error.to_string())?;
        Ok(wallet.appoint(&wallet.request_secret()))
    }

    async fn get(&self) -> Result<Arc<Wallet>, Error> {
        let mut shared = self.wallet.lock().await;
        while let Some(wallet) = shared.upgrade() {
            if !wallet.is_awaited() {
                return Ok(wallet);
            }
            drop(wallet);
            sleep(POLL).await;
        }
        let wallet = Arc::new(self.open.get().ok_or(Error::NoWallet)?().await?);
        *shared = Arc::downgrade(&wallet);
        Ok(wallet)
    }
}
