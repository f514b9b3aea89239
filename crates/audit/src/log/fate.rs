//! The sweep back down the lines that have a payment without a quorum: is it pending, contested or dead?
//!
//! What is still to be learnt lies further up the line: rivals that start later, and floors, since no valid
//! payment's floor is above its own start.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Account, Fate, Obstacle, Offset, Opposition, PaymentId, Quorum, Range, ValidatorIndex, ValidatorSet,
};

use super::Entry;
use crate::error::Error;
use crate::scratch::{Item, Merge};

/// A payment that has no quorum, or that may rule out one that has none.
#[derive(Serialize, Deserialize)]
pub(super) struct Mark {
    pub payer: Account,
    pub range: Range,
    pub id: PaymentId,
    pub floor: Offset,
    pub voters: ValidatorSet,
    /// Its entry but for the state, the validators that stamped a rival further down the line, and those whose vote for
    /// it may lie in a hole.
    pub unconfirmed: Option<(Entry, ValidatorSet, ValidatorSet)>,
}

/// What one validator stamped further up a line.
#[derive(Clone, Copy)]
struct Ahead {
    /// The range that starts lowest. If any of them overlaps a range that starts lower still, this one does.
    nearest: Range,
    /// The highest floor.
    floor: Offset,
}

impl Item for Mark {
    fn shard(&self) -> u8 {
        self.payer.key.0[0]
    }

    fn key(&self) -> impl Ord {
        (&self.payer, Reverse((self.range, &self.id)))
    }
}

/// Gives each unconfirmed payment's finished entry to `decided`.
pub(super) fn sweep(
    quorum: Quorum,
    shard: Merge<Mark>,
    mut decided: impl FnMut(Entry) -> Result<(), Error>,
) -> Result<(), Error> {
    let (mut payer, mut ahead) = (None, vec![None::<Ahead>; quorum.validators()]);
    for mark in shard {
        let mark = mark?;
        if payer.replace(mark.payer) != Some(mark.payer) {
            ahead.fill(None);
        }
        if let Some((entry, rivals, in_doubt)) = mark.unconfirmed {
            let mut opposition = Opposition { rivals, ..Opposition::default() };
            for (validator, ahead) in (0..).map(ValidatorIndex).zip(&ahead) {
                if let Some(obstacle) = ahead.and_then(|it| Obstacle::to(mark.range, it.nearest, it.floor)) {
                    opposition.add(obstacle, ValidatorSet::from_iter([validator]));
                }
            }
            opposition.floors = opposition.floors - in_doubt;
            decided(Entry { state: Fate::of(quorum, mark.voters, &opposition), ..entry })?;
        }
        for voter in mark.voters.iter() {
            let ahead = &mut ahead[voter.as_usize()];
            let floor = ahead.map_or(mark.floor, |ahead| ahead.floor.max(mark.floor));
            *ahead = Some(Ahead { nearest: mark.range, floor });
        }
    }
    Ok(())
}
