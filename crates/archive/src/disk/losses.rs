//! The index of loss notices, which stand in for bodies that no disk holds any more.

use std::sync::Arc;

use tallyline_protocol::{BundleRoot, LostBody, PaymentId, Sequence, Timestamp, ValidatorIndex};

use super::Direction;
use super::table::{Layered, Table};
use crate::address::Address;
use crate::error::Result;

pub(crate) struct Losses {
    /// Validator, sequence number, root → the notice.
    notices: Table<3, Address>,
    /// Root, validator, sequence number.
    stamps: Table<3, ()>,
    /// Id, validator, the time of its lost vote.
    votes: Table<3, ()>,
}

fn tag(hash: &[u8; 32]) -> u64 {
    u64::from_be_bytes(hash.as_chunks().0[0])
}

impl Losses {
    pub fn new(disk: &Arc<tallyline_store::Index>, [notices, stamps, votes]: [u8; 3]) -> Self {
        Self {
            notices: Table::new(disk, notices),
            stamps: Table::new(disk, stamps),
            votes: Table::new(disk, votes),
        }
    }

    pub fn add(&self, notice: Address, lost: &LostBody) {
        let (validator, root) = (u64::from(lost.validator.0), tag(&lost.bundle.0));
        self.votes.insert(lost.ids.iter().map(|id| ([tag(&id.0), validator, lost.timestamp.0], ())));
        self.stamps.insert([([root, validator, lost.sequence.0], ())]);
        self.notices.insert([([validator, lost.sequence.0, root], notice)]);
    }

    pub fn contains(&self, validator: ValidatorIndex, sequence: Sequence, root: &BundleRoot) -> Result<bool> {
        Ok(self.notice(validator, sequence, root)?.is_some())
    }

    pub fn notice(
        &self,
        validator: ValidatorIndex,
        sequence: Sequence,
        root: &BundleRoot,
    ) -> Result<Option<Address>> {
        self.notices.get([validator.0.into(), sequence.0, tag(&root.0)])
    }

    /// Every notice's address, with the record that it is about.
    pub fn all(&self) -> impl Iterator<Item = Result<(ValidatorIndex, Sequence, Address)>> {
        let rows = self.notices.walk([0; 3]..=[u64::MAX; 3]);
        rows.map(|row| {
            row.map(|([validator, sequence, _], at)| {
                (ValidatorIndex(validator as u16), Sequence(sequence), at)
            })
        })
    }

    pub fn is_empty(&self) -> Result<bool> {
        Ok(self.notices.scan([0; 3]..=[u64::MAX; 3], Direction::Ascending, 1)?.is_empty())
    }

    /// A validator's last notices, the newest first.
    pub fn newest(&self, validator: ValidatorIndex, limit: usize) -> Result<Vec<Address>> {
        let all = [validator.0.into(), 0, 0]..=[validator.0.into(), u64::MAX, u64::MAX];
        Ok(self
            .notices
            .scan(all, Direction::Descending, limit)?
            .into_iter()
            .map(|(_, notice)| notice)
            .collect())
    }

    /// The seals that may have lost this bundle.
    pub fn seals(&self, root: &BundleRoot) -> Result<Vec<(ValidatorIndex, Sequence)>> {
        let rows = self.stamps.walk([tag(&root.0), 0, 0]..=[tag(&root.0), u64::MAX, u64::MAX]);
        rows.map(|row| row.map(|([_, validator, at], ())| (ValidatorIndex(validator as u16), Sequence(at))))
            .collect()
    }

    /// Moves each head back to any lost vote of its validator for this payment. It reads one row for each at most.
    pub fn lower_heads(&self, id: &PaymentId, heads: &mut [Timestamp]) -> Result<()> {
        let (id, mut from) = (tag(&id.0), 0);
        while let Some(row) = self.votes.walk([id, from, 0]..=[id, u64::MAX, u64::MAX]).next() {
            let ([_, validator, voted_at], ()) = row?;
            heads.get_mut(validator as usize).into_iter().for_each(|head| head.0 = head.0.min(voted_at));
            from = validator + 1;
        }
        Ok(())
    }

    pub fn tables(&self) -> [&dyn Layered; 3] {
        [&self.notices, &self.stamps, &self.votes]
    }
}
