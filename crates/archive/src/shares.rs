//! Bounding how much of something each client may use at once. Its other requests wait for its own.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::Arc;

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

#[derive(Clone)]
pub(crate) struct Shares<K>(Arc<Mutex<HashMap<K, Arc<Semaphore>>>>);

impl<K: Eq + Hash> Shares<K> {
    /// Waits until `key` holds fewer than `width` permits.
    pub async fn enter(&self, key: K, width: usize) -> OwnedSemaphorePermit {
        let semaphore = {
            let mut shares = self.0.lock();
            // Idle shares go before the map would grow.
            if shares.len() == shares.capacity() {
                shares.retain(|_, semaphore| Arc::strong_count(semaphore) > 1);
                let busy = shares.len();
                shares.reserve(busy);
            }
            shares.entry(key).or_insert_with(|| Arc::new(Semaphore::new(width))).clone()
        };
        semaphore.acquire_owned().await.expect("a share is never closed")
    }
}

impl<K> Default for Shares<K> {
    fn default() -> Self {
        Self(Arc::default())
    }
}
