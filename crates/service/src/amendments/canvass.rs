//! How a wallet or a till learns that a node has been removed, however briefly it runs.
//!
//! A canvass asks every archive and one gateway for amendments. It has a thread of its own, so no payment waits for it, and it outlasts
//! the wallet that began it.

use std::time::{Duration, Instant};

use parking_lot::{Condvar, Mutex};
use tallyline_protocol::Topic;
use tokio::sync::mpsc;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::Amendments;
use super::learning::{REFRESH, block_on};

/// How many canvasses this process has under way.
static UNDER_WAY: (Mutex<usize>, Condvar) = (Mutex::new(0), Condvar::new());

#[derive(Debug)]
pub(super) struct Canvass {
    began: Instant,
    ended: CancellationToken,
}

/// For a program that is about to exit: gives its canvasses this long to end. What they have learned by then is saved.
pub fn finish_canvasses(patience: Duration) {
    UNDER_WAY.1.wait_while_for(&mut UNDER_WAY.0.lock(), |count| *count > 0, patience);
}

impl Amendments {
    /// The sum of the versions of the amendments that add, move or remove nodes. It rises with each that is learned.
    pub fn node_changes(&self) -> u64 {
        let versions = self.network().versions().into_iter();
        versions.filter(|(topic, _)| matches!(topic, Topic::Node(_))).map(|(_, it)| u64::from(it)).sum()
    }

    /// Says whether a server with so many [node changes](Self::node_changes) knows of no more. If it does, a canvass begins.
    pub fn compare_node_changes(&self, theirs: u64) -> bool {
        let is_current = theirs <= self.node_changes();
        if !is_current {
            self.canvass(REFRESH);
        }
        is_current
    }

    /// Begins a canvass, unless one has begun `within` this time.
    pub fn canvass(&self, within: Duration) {
        let mut last = self.0.canvass.lock();
        if last.as_ref().is_some_and(|it| it.began.elapsed() < within) {
            return;
        }
        let (this, ended) = (self.clone(), CancellationToken::new());
        if let Some(canvasser) = self.0.canvasser.lock().as_ref().filter(|it| !it.is_closed()) {
            let _or_it_has_just_left = canvasser.send(ended.clone().drop_guard());
            *last = Some(Canvass { began: Instant::now(), ended });
            return;
        }
        let (ending, mut under_way) = (ended.clone().drop_guard(), UNDER_WAY.0.lock());
        let ask = move || {
            block_on(async { tokio::join!(this.catch_up(), this.ask_gateways(1)) });
            drop(ending);
            *UNDER_WAY.0.lock() -= 1;
            UNDER_WAY.1.notify_all();
        };
        if std::thread::Builder::new().name("canvass".into()).spawn(ask).is_ok() {
            *under_way += 1;
            *last = Some(Canvass { began: Instant::now(), ended });
        }
    }

    /// For a client that keeps running, and has a way to learn of changes that spares the archives. While it keeps the receiver, it
    /// gets a guard in place of each canvass, and drops that when it has asked.
    pub fn take_over_canvasses(&self) -> mpsc::UnboundedReceiver<DropGuard> {
        let (canvasser, canvasses) = mpsc::unbounded_channel();
        *self.0.canvasser.lock() = Some(canvasser);
        canvasses
    }

    /// Waits until the canvass that is under way, if any, has ended.
    pub async fn canvassed(&self) {
        let ended = self.0.canvass.lock().as_ref().map(|it| it.ended.clone());
        if let Some(ended) = ended {
            ended.cancelled().await;
        }
    }
}
