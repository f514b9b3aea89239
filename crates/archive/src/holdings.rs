//! All that an archive holds, as its one writer and its many readers share it.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::{Mutex, RwLock};
use tallyline_protocol::{Account, Network, Timestamp};
use tokio::sync::watch;

use crate::disk::{Index, Journal, account_tag};
use crate::recent::Recent;
use crate::summary::Summary;

/// The writer changes the journal, then the index, then the summary. A reader that looks at the summary first
/// therefore finds all that it speaks of: in particular, every vote below a head.
pub(crate) struct Holdings {
    pub network: Arc<Network>,
    pub journal: Arc<Journal>,
    pub index: Index,
    pub summary: RwLock<Summary>,
    pub recent: RwLock<Recent>,
    /// By account tag. There is at most one entry for each open stream.
    tills: Mutex<HashMap<u64, watch::Sender<()>>>,
}

/// Wakes a stream when its account may have been paid.
pub(crate) struct Bell {
    holdings: Arc<Holdings>,
    tag: u64,
    rung: watch::Receiver<()>,
}

impl Holdings {
    pub fn new(network: Arc<Network>, journal: Arc<Journal>, index: Index, summary: Summary) -> Self {
        Self {
            network,
            journal,
            index,
            summary: RwLock::new(summary),
            recent: RwLock::default(),
            tills: Mutex::default(),
        }
    }

    pub fn caught_up_to(&self) -> Timestamp {
        self.summary.read().caught_up_to(self.network.quorum())
    }

    pub fn bell(self: &Arc<Self>, account: &Account) -> Bell {
        let tag = account_tag(account);
        Bell { holdings: self.clone(), tag, rung: self.tills.lock().entry(tag).or_default().subscribe() }
    }

    pub fn ring(&self, tags: &[u64]) {
        let tills = self.tills.lock();
        tags.iter().filter_map(|tag| tills.get(tag)).for_each(|till| till.send_replace(()));
    }
}

impl Bell {
    /// Returns at once if the bell has rung since the last call.
    pub async fn wait(&mut self) {
        self.rung.changed().await.expect("the sender lives as long as any receiver");
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        let mut tills = self.holdings.tills.lock();
        // Our receiver goes while the lock is held, so that of two bells dropped at once one is the last.
        self.rung = watch::channel(()).1;
        if tills.get(&self.tag).is_some_and(watch::Sender::is_closed) {
            tills.remove(&self.tag);
        }
    }
}
