//! Flow control for one link: it may have so much unanswered, and is not read while it has more.

use std::collections::VecDeque;

use parking_lot::Mutex;
use tallyline_protocol::BundleRoot;
use tokio::sync::Semaphore;

pub(super) struct Allotment {
    total: usize,
    left: Semaphore,
    unanswered: Mutex<VecDeque<(BundleRoot, usize)>>,
}

impl Allotment {
    pub(super) fn new(total: usize) -> Self {
        Self { total, left: Semaphore::new(total), unanswered: Mutex::default() }
    }

    /// Waits until the link can afford a bundle. An oversized one takes all the allotment, and is then refused.
    pub(super) async fn spend(&self, bundle: BundleRoot, cost: usize) {
        let cost = cost.min(self.total);
        self.left.acquire_many(cost as u32).await.expect("it is never closed").forget();
        self.unanswered.lock().push_back((bundle, cost));
    }

    /// A bundle has been answered.
    pub(super) fn restore(&self, bundle: BundleRoot) {
        let mut unanswered = self.unanswered.lock();
        let position = unanswered.iter().position(|&(root, _)| root == bundle);
        let (_, cost) =
            position.and_then(|position| unanswered.remove(position)).expect("answers follow submissions");
        self.left.add_permits(cost);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn a_flooding_link_is_not_read_beyond_its_allotment_until_it_is_answered() {
        let (allotment, bundle) = (Allotment::new(2000), BundleRoot([1; 32]));
        let is_read =
            async |cost| tokio::time::timeout(Duration::ZERO, allotment.spend(bundle, cost)).await.is_ok();
        for sent in 0..50 {
            assert_eq!(is_read(200).await, sent < 10);
        }
        allotment.restore(bundle);
        assert_eq!([is_read(usize::MAX).await, is_read(200).await, is_read(1).await], [false, true, false]);
    }
}
