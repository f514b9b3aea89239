//! Counting the votes on another branch of a forker's log, as far as they can change an answer.

use std::borrow::Cow;
use std::collections::BTreeSet;

use tallyline_protocol::Record;

use super::{Indexer, Writer};
use crate::address::Address;
use crate::disk::Entry;
use crate::error::{Error, Result};

impl Writer {
    /// Takes a verified record, after its bundles.
    pub fn take_branch(&mut self, record: &Record) -> Result<()> {
        if self.store.adds_a_vote(record)? {
            self.commit(&[Entry::Branch(Cow::Borrowed(record))])?;
        }
        self.announce_quorums(self.now)
    }
}

impl Indexer {
    pub(super) fn apply_branch(&mut self, source: Address, record: &Record) -> Result<()> {
        let validator = record.seal.header.validator;
        if validator.as_usize() >= self.store.network.quorum().validators() {
            return Err(Error::DamagedJournal(source.0));
        }
        for root in BTreeSet::from_iter(record.stamps.iter().map(|stamp| &stamp.bundle)) {
            if let Some(bundle) = self.store.index.bundle(root)?.filter(|&bundle| bundle < source) {
                let stamped =
                    self.store.index.add_late_stamps((bundle, root), source, record, self.trust())?;
                self.apply_stamped(&stamped)?;
            }
        }
        self.store.index.branches.insert([([validator.0.into(), source.0], ())]);
        Ok(())
    }
}
