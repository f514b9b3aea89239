//! The thread that writes the log. Entries that queue up behind one fsync share the next.

use std::sync::mpsc;

use tallyline_chain::{Chain, Entry, Error};
use tallyline_protocol::Sequence;
use tokio::sync::{mpsc::UnboundedReceiver, mpsc::unbounded_channel, oneshot};

enum Job {
    Append(Entry),
    Borrow(Box<dyn FnOnce(&mut Chain) + Send>),
}

/// The writing thread. Its queues are bounded by the number of seals that may be in flight.
pub(super) struct Writer {
    handle: WriterHandle,
    synced: UnboundedReceiver<Result<Sequence, Error>>,
}

/// Lets another task use the log, in order with the appends.
#[derive(Clone)]
pub(super) struct WriterHandle(mpsc::Sender<Job>);

impl Writer {
    pub(super) fn start(mut chain: Chain) -> std::io::Result<Self> {
        let (jobs, queue) = mpsc::channel();
        let (report, synced) = unbounded_channel();
        std::thread::Builder::new().name("log".into()).spawn(move || {
            while let Ok(first) = queue.recv() {
                // Only appends are reported. While starting, a borrower may shorten the log after a sync.
                let jobs = std::iter::once(first).chain(queue.try_iter());
                let Some(outcome) = commit(&mut chain, jobs).transpose() else { continue };
                let failed = outcome.is_err();
                if report.send(outcome).is_err() || failed {
                    return;
                }
            }
        })?;
        Ok(Self { handle: WriterHandle(jobs), synced })
    }

    pub(super) fn handle(&self) -> WriterHandle {
        self.handle.clone()
    }

    pub(super) fn append(&self, entry: Entry) {
        // If the thread has ended, its error is already waiting in `synced`.
        let _ = self.handle.0.send(Job::Append(entry));
    }

    /// The sequence number after the newest synced entry, each time that there has been a sync.
    pub(super) async fn synced(&mut self) -> Result<Sequence, Error> {
        self.synced.recv().await.expect("the thread reports its failure before it ends")
    }
}

impl WriterHandle {
    /// Runs `work` once every entry appended so far is synced. If the disk fails first this never returns, and
    /// [`Writer::synced`] stops the validator.
    pub(super) async fn borrow<T: Send + 'static>(
        &self,
        work: impl FnOnce(&mut Chain) -> T + Send + 'static,
    ) -> T {
        let (reply, outcome) = oneshot::channel();
        let _ = self.0.send(Job::Borrow(Box::new(move |chain| drop(reply.send(work(chain))))));
        match outcome.await {
            Ok(value) => value,
            Err(_) => std::future::pending().await,
        }
    }
}

fn commit(chain: &mut Chain, jobs: impl Iterator<Item = Job>) -> Result<Option<Sequence>, Error> {
    let (mut appended, mut unsynced) = (None, false);
    for job in jobs {
        match job {
            Job::Append(entry) => {
                chain.append(&entry)?;
                (appended, unsynced) = (Some(entry.sequence().next()), true);
            }
            Job::Borrow(work) => {
                if std::mem::take(&mut unsynced) {
                    chain.sync()?;
                }
                work(chain);
            }
        }
    }
    if unsynced {
        chain.sync()?;
    }
    Ok(appended)
}
