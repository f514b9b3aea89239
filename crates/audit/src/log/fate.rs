//! The sweep back down the lines that have a payment without a quorum: is it pending, contested or dead?
//!
//! What is still to be learnt lies further up the line: rivals that start later, and floors, since no valid
//! payment's floor is above its own start.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, Offset, PaymentId, Quorum, Range};

use super::{Entry, State};
use crate::error::Error;
use crate::scratch::{Item, Merge};

/// A payment that has no quorum, or that may rule out one that has none.
#[derive(Serialize, Deserialize)]
pub(super) struct Mark {
    pub payer: Account,
    pub range: Range,
    pub id: PaymentId,
    pub floor: Offset,
    /// By validator.
    pub voted: Vec<bool>,
    /// Its entry but for the state, and by validator whether it stamped an earlier rival.
    pub unconfirmed: Option<(Entry, Vec<bool>)>,
}

/// What one validator stamped further up a line.
#[derive(Clone, Copy, Default)]
struct Ahead {
    nearest: Option<Offset>,
    floor: Offset,
}

impl Item for Mark {
    fn shard(&self) -> u8 {
        self.payer.key.0[0]
    }

    fn key(&self) -> impl Ord {
        (&self.payer, Reverse((self.range, &self.id)))
    }

    fn heap_bytes(&self) -> usize {
        2 * self.voted.len()
    }
}

/// Gives each unconfirmed payment's finished entry to `decided`.
pub(super) fn sweep(
    quorum: Quorum,
    shard: Merge<Mark>,
    mut decided: impl FnMut(Entry) -> Result<(), Error>,
) -> Result<(), Error> {
    let (mut payer, mut ahead) = (None, vec![Ahead::default(); quorum.validators()]);
    for mark in shard {
        let mark = mark?;
        if payer.replace(mark.payer) != Some(mark.payer) {
            ahead.fill(Ahead::default());
        }
        if let Some((entry, earlier)) = &mark.unconfirmed {
            decided(Entry { state: fate(quorum, &mark, earlier, &ahead), ..*entry })?;
        }
        for (ahead, _) in ahead.iter_mut().zip(&mark.voted).filter(|(_, voted)| **voted) {
            *ahead = Ahead { nearest: Some(mark.range.start), floor: ahead.floor.max(mark.floor) };
        }
    }
    Ok(())
}

fn fate(quorum: Quorum, Mark { range, voted, .. }: &Mark, earlier: &[bool], ahead: &[Ahead]) -> State {
    let is_against = |&validator: &usize| {
        earlier[validator] || ahead[validator].nearest.is_some_and(|start| start < range.end)
    };
    let has_ruled_out = |&validator: &usize| {
        !voted[validator] && (is_against(&validator) || range.start < ahead[validator].floor)
    };
    if (0..quorum.validators()).filter(is_against).count() >= quorum.fatal() {
        State::Dead
    } else if (0..quorum.validators()).filter(has_ruled_out).count() > quorum.validators() - quorum.size() {
        State::Contested
    } else {
        State::Pending
    }
}
