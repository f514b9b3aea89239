//! A payee's verified record of the payments made to it. It needs no secret key.
//!
//! A till follows every archive at once, so one that is down or leaves a payment out costs nothing. Anyone
//! can show an old receipt again at any time, so the till counts each payment once, from permanent state: a
//! taking, its id and the cursor that moves past it are one atomic write, durable before it is reported.

mod drawer;
mod events;
mod mark;
mod stream;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;

use drawer::Drawer;
pub use events::Events;
pub use mark::{BadMark, Mark};
use stream::{Arrival, Stream};
use tallyline_protocol::{Account, Network};
use tallyline_service::api::client;
use tallyline_store::TablesError;
use tokio::sync::mpsc;
use tokio::task::{JoinHandle, JoinSet, spawn_blocking};

use crate::{Error, Paid};

const MAX_UNSAVED: usize = 256;

/// A payment received.
#[derive(Clone, Debug)]
pub struct Taking {
    /// Its place in this till, from zero.
    pub number: u64,
    /// Save this with whatever the payment bought, and open the till at it: then each payment is acted on exactly once,
    /// across crashes too, and an old copy of the till's folder is refused.
    pub mark: Mark,
    /// The payment and its verified receipt.
    pub paid: Paid,
}

/// Watches for payments to one account.
pub struct Till {
    drawer: Drawer,
    mark: Mark,
    /// The streams have gone past what a failed write lost, so no later cursor may be saved.
    has_failed: bool,
    arrivals: mpsc::Receiver<Arrival>,
    saving: Option<JoinHandle<Result<(), TablesError>>>,
    _streams: JoinSet<()>,
}

impl Till {
    /// Opens or makes the till of `account` under `folder`. It reports the takings after `from`, first
    /// those that it has and then those that it missed while closed. Needs a Tokio runtime.
    pub fn open(
        folder: impl AsRef<Path>,
        network: Arc<Network>,
        account: Account,
        from: impl Into<Mark>,
    ) -> Result<Self, Error> {
        if network.file().archives.is_empty() {
            return Err(Error::NoArchive);
        }
        let name = format!("{:.8}-{}-{}", network.id(), account.bank, account.key);
        let drawer =
            Drawer::open(&folder.as_ref().join(name), network.clone()).map_err(|error| match error {
                TablesError::InUse => Error::InUse(folder.as_ref().to_owned()),
                error => error.into(),
            })?;
        let from = from.into();
        let fits = |own: &Mark| from.digest.is_none() || *own == from;
        let mark = drawer.mark(from.next)?.filter(fits).ok_or(Error::OtherTill(from))?;
        let http = client::new().map_err(Error::Archive)?;
        let (arrived, arrivals) = mpsc::channel(MAX_UNSAVED);
        let mut streams = JoinSet::new();
        for archive in network.file().archives.iter().map(|archive| archive.http.clone()) {
            let cursor = drawer.cursor(&archive)?;
            let (network, http, arrivals) = (network.clone(), http.clone(), arrived.clone());
            streams.spawn(Stream { network, account, http, archive, cursor, arrivals }.run());
        }
        Ok(Self { drawer, mark, has_failed: false, arrivals, saving: None, _streams: streams })
    }

    /// The next payment from someone else. Cancel-safe.
    pub async fn next(&mut self) -> Result<Taking, Error> {
        if self.has_failed {
            return Err(Error::TillStopped);
        }
        loop {
            if let Some(saving) = &mut self.saving {
                let saved = saving.await;
                (self.saving, self.has_failed) = (None, !matches!(saved, Ok(Ok(()))));
                saved.map_err(|_| Error::TillStopped)??;
            }
            let number = self.mark.next;
            if let Some(paid) = self.drawer.taking(number)? {
                self.mark = self.mark.after(paid.confirmation.id());
                return Ok(Taking { number, mark: self.mark, paid });
            }
            let mut arrivals = Vec::new();
            self.arrivals.recv_many(&mut arrivals, MAX_UNSAVED).await;
            let drawer = self.drawer.clone();
            self.saving = Some(spawn_blocking(move || drawer.save(arrivals)));
        }
    }

    /// Waits until the folder can be opened again. Dropping the till is as safe, but frees it a moment later.
    pub async fn close(self) {
        if let Some(saving) = self.saving {
            let _offered_again_if_lost = saving.await;
        }
    }
}
