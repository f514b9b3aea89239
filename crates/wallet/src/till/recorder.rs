//! The task that saves what a till hears, from the archives and from its inbox.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::sync::Weak;

use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;

use super::order_files::is_damage;
use super::store::{Saved, TillStore};
use super::stream::Arrival;
use super::{Inbox, Requests};
use crate::queue::Source;
use crate::{Error, POLL, Paid};

pub(super) const MAX_UNSAVED: usize = 256;

pub(super) struct Recorder {
    /// Weak, so that dropping the till frees its folder.
    pub store: Weak<TillStore>,
    pub inbox: Inbox,
    pub requests: Requests,
    pub arrivals: mpsc::Receiver<Arrival>,
    /// Callers who have put a receipt in the inbox, and wait for it to be saved.
    pub looks: mpsc::Receiver<oneshot::Sender<()>>,
    pub counted: watch::Sender<u64>,
}

impl Recorder {
    /// It stops for good at the first failure: the streams have gone past what that lost, so no later cursor may be saved.
    pub async fn run(mut self, failed: oneshot::Sender<Error>) {
        let mut waiting = None;
        let Err(error) = self.record(&mut waiting).await;
        let _the_till_has_closed = failed.send(error);
    }

    async fn record(&mut self, waiting: &mut Option<oneshot::Sender<()>>) -> Result<Infallible, Error> {
        let (mut cursors, mut arrivals) = (BTreeMap::new(), Vec::new());
        loop {
            let mut payments = Vec::new();
            for Arrival { archive, cursor, paid } in arrivals.drain(..) {
                cursors.insert(archive, cursor);
                payments.push((paid, Source::Network));
            }
            let (store, inbox, cursors) = (self.store.clone(), self.inbox.clone(), cursors.clone());
            let (counted, requests) = (self.counted.clone(), self.requests.clone());
            // A crash before the inbox is emptied only offers the same receipts again.
            let save = move |handed: Vec<Paid>| {
                let handed = handed.into_iter().map(|paid| (paid, Source::Payer));
                let store = store.upgrade().ok_or(Error::TillStopped)?;
                let news = store.news(handed.chain(payments).map(|(paid, source)| Saved { paid, source }))?;
                // The orders hear first, so that none stays open beside a saved taking that pays it. One that is
                // damaged says so when it is used.
                for Saved { paid, .. } in &news {
                    requests.take(paid).or_else(|error| is_damage(&error).then_some(()).ok_or(error))?;
                }
                if !news.is_empty() {
                    let added = store.save(news, &cursors)?.len() as u64;
                    counted.send_modify(|count| *count += added);
                }
                Ok(())
            };
            spawn_blocking(move || inbox.take(save)).await.map_err(|_| Error::TillStopped)??;
            waiting.take().map(|caller| caller.send(()));
            tokio::select! {
                1.. = self.arrivals.recv_many(&mut arrivals, MAX_UNSAVED) => {}
                Some(caller) = self.looks.recv() => *waiting = Some(caller),
                () = tokio::time::sleep(POLL) => {}
            }
        }
    }
}
