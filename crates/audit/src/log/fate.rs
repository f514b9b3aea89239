//! The sweep back down the lines that have a payment without a quorum, which finds its rivals that start later.

use std::cmp::Reverse;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Account, Choice, Claim, Count, Fate, PaymentId, Quorum, Standing, Tally};

use super::Entry;
use super::frontier::{Direction, Frontier};
use super::period::Counting;
use crate::error::Error;
use crate::scratch::{Item, Merge};
use crate::votes::tally_bytes;

/// A payment that has no quorum, or that may be a rival of one that has none.
#[derive(Serialize, Deserialize)]
pub(super) struct Contender {
    pub payer: Account,
    pub claim: Claim,
    pub id: PaymentId,
    /// With the yeses for its rivals further down the line as noes.
    pub tally: Tally,
    /// Its entry, but for the state and the round.
    pub unconfirmed: Option<Entry>,
    pub is_placed: bool,
}

impl Item for Contender {
    fn shard(&self) -> u8 {
        self.payer.key.0[0]
    }

    fn key(&self) -> impl Ord {
        (&self.payer, Reverse((self.claim.range, &self.id)))
    }

    fn heap_bytes(&self) -> usize {
        tally_bytes(&self.tally)
    }
}

/// Gives each unconfirmed payment's finished entry to `decided`, unless it has no yes and is not dead. Returns those of
/// them that liars' hidden noes could have killed.
pub(super) fn sweep(
    (quorum, period): (Quorum, &Counting),
    shard: Merge<Contender>,
    mut decided: impl FnMut(Entry) -> Result<(), Error>,
) -> Result<Vec<PaymentId>, Error> {
    let (mut line, mut ahead, mut nearly_dead) = (None, Frontier::new(quorum, Direction::Down), Vec::new());
    for contender in shard {
        let Contender { payer, claim, mut tally, unconfirmed, is_placed, .. } = contender?;
        if line.replace(payer) != Some(payer) {
            ahead.clear();
        }
        if let Some(entry) = unconfirmed {
            ahead
                .rivals_of(&claim)
                .for_each(|(validator, round, ())| tally.insert(round, Choice::No, validator));
            let Standing { fate, round } = tally.standing(quorum, claim.kind);
            if (entry.votes > 0 || fate == Fate::Dead) && period.lists(entry.id, fate, is_placed)? {
                decided(Entry { state: fate, round, ..entry })?;
                let could_kill =
                    |count: Count| count.no + quorum.byzantine() >= claim.kind.deadly_noes(quorum);
                nearly_dead.extend((!fate.is_final() && tally.counts().any(could_kill)).then_some(entry.id));
            }
        }
        ahead.pass(claim, &tally, ());
    }
    Ok(nearly_dead)
}
