//! What the till that runs in this process tells its requests: whether it hears all payments, and which orders they are for.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use parking_lot::Mutex;
use tallyline_protocol::Confirmation;
use tokio::sync::watch;

/// How much the orders have heard without asking the archives.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Attention {
    /// No till runs in this process. Another may change the orders at any time.
    #[default]
    Absent,
    /// The till is catching up, is cut off, or waits for its disk.
    Behind,
    /// The orders have every payment that a majority of the archives listed, and all that the streams have brought since.
    Abreast,
}

#[derive(Default)]
pub(super) struct Hearing {
    pub attention: watch::Sender<Attention>,
    /// The takings below this number may have been made long before the till heard of them, whatever its clock says.
    pub first_live: AtomicU64,
    /// By the keys of the orders that callers wait for. Each tells of the order's latest taking.
    awaited: Mutex<HashMap<String, watch::Sender<Option<Confirmation>>>>,
}

/// Wakes its holder when one order has news, and for no other order's.
pub(super) struct Bell {
    hearing: Arc<Hearing>,
    key: String,
    rings: watch::Receiver<Option<Confirmation>>,
}

impl Hearing {
    pub fn is(&self, attention: Attention) -> bool {
        *self.attention.borrow() == attention
    }

    pub fn set(&self, attention: Attention) {
        self.attention.send_if_modified(|it| std::mem::replace(it, attention) != attention);
    }

    /// Take the bell before reading the order, so that no news falls between the two.
    pub fn bell(self: &Arc<Self>, key: &str) -> Bell {
        let rings = self.awaited.lock().entry(key.to_owned()).or_default().subscribe();
        Bell { hearing: self.clone(), key: key.to_owned(), rings }
    }

    /// The order has changed. If that is by a `taking`, the taking is durable.
    pub fn ring(&self, key: &str, taking: Option<Confirmation>) {
        self.awaited.lock().get(key).map(|bell| bell.send_replace(taking));
    }
}

impl Bell {
    /// Waits for news, and returns the taking if it is one.
    pub async fn rung(&mut self) -> Option<Confirmation> {
        self.rings.changed().await.expect("the sender stays while it has a bell");
        *self.rings.borrow_and_update()
    }
}

impl Drop for Bell {
    fn drop(&mut self) {
        let mut awaited = self.hearing.awaited.lock();
        // This bell stops counting before the lock is free, so the last of several removes the entry.
        self.rings = watch::channel(None).1;
        if awaited.get(&self.key).is_some_and(watch::Sender::is_closed) {
            awaited.remove(&self.key);
        }
    }
}
