//! What a consumer tells the follower: which records and bodies it has from elsewhere, and which it has dropped.
//!
//! A record from elsewhere is checked like any other. A seal to resume after, and a body, are the consumer's word.

use std::sync::Arc;

use tallyline_protocol::{Bundle, BundleRoot, Record, Seal, Timestamp, ValidatorIndex};

use super::{Followed, Follower};

impl Follower {
    /// Goes on with a log after `seal`, which the consumer has checked and holds with all before it.
    pub fn resume_after(&mut self, seal: Seal, now: Timestamp) {
        let validator = seal.header.validator;
        self.jump(validator, seal.header.sequence.next(), now);
        let chain = &mut self.chains[validator.as_usize()];
        (chain.accepted, chain.taken) = (Some((seal, seal.header.hash(&self.network))), Some(seal));
    }

    /// Roots that are needed and slow to come. A consumer with a disk may have them to [`Self::supply`].
    pub fn overdue(&self) -> Vec<BundleRoot> {
        self.bodies.overdue()
    }

    /// Takes a bundle from elsewhere, as if it had been fetched.
    pub fn supply(&mut self, bundle: Arc<Bundle>) {
        if self.bodies.hold(bundle.root()) {
            self.followed.push_back(Followed::Bundle(bundle));
        }
    }

    /// Takes a record of `validator` from elsewhere, as if it had come on its link, even if that is down.
    pub fn supply_record(&mut self, validator: ValidatorIndex, record: Record, now: Timestamp) {
        let catching_up = self.is_catching_up();
        let chain = &mut self.chains[validator.as_usize()];
        if chain.receive(&record, catching_up, now) {
            self.unchecked.push_back((chain.ticket(), record));
        }
    }

    /// Says that the consumer already has this bundle, so that it is neither fetched nor yielded.
    pub fn hold(&mut self, root: BundleRoot) {
        self.bodies.hold(root);
    }

    /// Says that the consumer has dropped this bundle, and needs it again if another record names it.
    pub fn release(&mut self, root: &BundleRoot) {
        self.bodies.release(root);
    }
}
