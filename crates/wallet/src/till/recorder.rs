//! The task that saves what a till hears, from the network and from its inbox.

use std::convert::Infallible;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Weak};

use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::spawn_blocking;

use super::store::{Saved, TillStore};
use super::{Inbox, Requests, Till};
use crate::disk::Proven;
use crate::queue::Source;
use crate::{Confirmed, Cursors, Error, Heard, POLL, Paid, Watch};

/// How many arrivals may wait for the next write.
pub(super) const MAX_UNSAVED: usize = 1024;

/// What a till hears from the network.
pub(super) enum Arrival {
    /// Verified payments to the account.
    Payments(Vec<Proven>),
    /// An archive's stream resumes here, after all that it has sent so far.
    Cursor { archive: String, cursor: String },
}

pub(super) struct Recorder {
    /// Weak, so that dropping the till frees its folder.
    pub store: Weak<TillStore>,
    pub inbox: Inbox,
    pub requests: Requests,
    pub cursors: Cursors,
    pub arrivals: mpsc::Receiver<Arrival>,
    /// Callers who have put a receipt in the inbox, and wait for it to be saved.
    pub looks: mpsc::Receiver<oneshot::Sender<()>>,
    pub counted: watch::Sender<u64>,
}

/// Passes on what a watch hears, until the recorder stops.
pub(super) async fn pass_on(mut watch: Watch, arrivals: mpsc::Sender<Arrival>) {
    while let Ok(place) = arrivals.reserve().await {
        place.send(match watch.next().await {
            Heard::Cursor { archive, cursor } => Arrival::Cursor { archive, cursor },
            Heard::Payments(parcel) => {
                let share = |(entry, &payment)| Confirmed {
                    payment: Arc::new(payment),
                    batch: parcel.batch().clone(),
                    entry,
                };
                Arrival::Payments(
                    parcel.payments().iter().enumerate().map(share).map(Proven::Shared).collect(),
                )
            }
        });
    }
}

impl Till {
    /// Stops looking every 50 ms for receipts that other processes have put in the [`Inbox`]. [`Self::accept`] still works.
    // Gain: a thousand idle tills in one program save about 3 cores. Off because `tallyline wallet accept` hands a running till its
    // receipts that way. Turn it on where one program runs many tills and nothing else uses their folders. See journal/testing/real-clients.md.
    pub fn stop_polling_inbox(&self) {
        self.inbox.is_shared.store(false, Relaxed);
    }
}

impl Recorder {
    /// It stops for good at the first failure: the streams have gone past what that lost, so no later cursor may be saved.
    pub async fn run(mut self, failed: oneshot::Sender<Error>) {
        let mut waiting = None;
        let Err(error) = self.record(&mut waiting).await;
        let _the_till_has_closed = failed.send(error);
    }

    async fn record(&mut self, waiting: &mut Option<oneshot::Sender<()>>) -> Result<Infallible, Error> {
        let mut arrivals = Vec::new();
        loop {
            let mut payments = Vec::new();
            for arrival in arrivals.drain(..) {
                match arrival {
                    Arrival::Payments(heard) => payments
                        .extend(heard.into_iter().map(|proven| Saved { proven, source: Source::Network })),
                    Arrival::Cursor { archive, cursor } => _ = self.cursors.insert(archive, cursor),
                }
            }
            let (store, inbox, cursors) = (self.store.clone(), self.inbox.clone(), self.cursors.clone());
            let (counted, requests) = (self.counted.clone(), self.requests.clone());
            // A crash before the inbox is emptied only offers the same receipts again.
            let save = move |handed: Vec<Paid>| {
                let handed =
                    handed.into_iter().map(|paid| Saved { proven: paid.into(), source: Source::Payer });
                let payments =
                    handed.chain(payments).filter(|it| !it.proven.payment().terms.is_self_payment());
                let store = store.upgrade().ok_or(Error::TillStopped)?;
                requests.inquirer.amendments.keep_keys();
                // The orders hear first, so that none stays open beside a saved taking that pays it.
                let added = store.save(payments.collect(), &cursors, |news| requests.take(news))?;
                if added > 0 {
                    counted.send_modify(|count| *count += added);
                    requests.taken.notify_waiters();
                }
                Ok(())
            };
            spawn_blocking(move || inbox.take(save)).await.map_err(|_| Error::TillStopped)??;
            waiting.take().map(|caller| caller.send(()));
            tokio::select! {
                1.. = self.arrivals.recv_many(&mut arrivals, MAX_UNSAVED) => {}
                Some(caller) = self.looks.recv() => *waiting = Some(caller),
                () = tokio::time::sleep(POLL), if self.inbox.is_shared.load(Relaxed) => {}
            }
        }
    }
}
