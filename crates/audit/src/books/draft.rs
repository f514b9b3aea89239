//! A statement in the making: the new votes, merged by payment with those that the register remembers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Network, PaymentId, Quorum, Receipt, Timestamp};

use super::OVERDUE_AFTER;
use super::register::{Change, Register, Transfer, Votes};
use crate::cut::Cut;
use crate::error::Error;
use crate::progress::Progress;
use crate::scratch::{Item, Merge, Sorted, Sorter};
use crate::source::Source;
use crate::statement::Positions;
use crate::votes::bundles::{self, Checked};
use crate::votes::stamps::{self, Stamped};

/// A valid payment, and its new votes in one bundle.
#[derive(Serialize, Deserialize)]
pub(super) struct Claim(Transfer, Votes);

pub(super) struct Draft {
    pub payments: Sorted<PaymentId>,
    pub positions: Positions,
    pub changes: Sorter<Change>,
}

/// The count of all shards.
struct Count<'a> {
    network: &'a Network,
    register: &'a Register,
    heads: Vec<Timestamp>,
    payments: Sorter<PaymentId>,
    overdue: Sorter<PaymentId>,
    changes: Sorter<Change>,
}

/// Checks all that lies between two cuts.
pub(super) fn claims(
    network: &Network,
    cuts: (&Cut, &Cut),
    source: &dyn Source,
    progress: &Progress,
) -> Result<Sorter<Claim>, Error> {
    let (claims, quorum) = (Sorter::new(), network.quorum());
    let visit = |stamped: &Stamped, payments: &[Checked]| {
        let votes = |index| counted(quorum, stamped.votes(quorum.validators(), index));
        let shared = stamped.is_whole().then(|| votes(0));
        payments.iter().filter(|payment| payment.valid).try_for_each(
            |&Checked { index, id, terms, .. }| {
                claims.push(Claim(Transfer::new(id, terms), shared.clone().unwrap_or_else(|| votes(index))))
            },
        )
    };
    let (stamps, _) = stamps::read(network, cuts, source, progress)?;
    bundles::open_each(network, stamps, source, progress, visit).map(|()| claims)
}

impl Draft {
    /// Takes the payments that now have a quorum and are in no statement. Also returns the overdue ones.
    pub fn count(
        network: &Network,
        register: &Register,
        cut: &Cut,
        claims: Sorted<Claim>,
    ) -> Result<(Self, Sorted<PaymentId>), Error> {
        let (payments, overdue, changes) = (Sorter::new(), Sorter::new(), Sorter::new());
        let count = Count { network, register, heads: cut.timestamps(), payments, overdue, changes };
        let mut positions = Positions::new(network);
        claims.map_shards(|shard| count.shard(shard))?.iter().for_each(|part| positions.absorb(part));
        Ok((
            Self { payments: count.payments.finish()?, positions, changes: count.changes },
            count.overdue.finish()?,
        ))
    }

    /// Takes, and returns, those of these verified receipts whose payments neither it nor an earlier statement holds.
    pub fn import(
        &mut self,
        register: &Register,
        mut offered: BTreeMap<PaymentId, Receipt>,
    ) -> Result<Vec<Receipt>, Error> {
        if !offered.is_empty() {
            self.payments.iter().try_for_each(|id| id.map(|id| drop(offered.remove(&id))))?;
        }
        let (mut ids, mut receipts) = (Vec::new(), Vec::new());
        for (id, receipt) in offered {
            let transfer = Transfer::new(id, &receipt.payment().terms);
            if register.votes(&transfer)? != Some(Votes::Quorum) {
                self.positions.add(transfer.banks, transfer.amount);
                self.changes.push(Change::Voted(transfer.issued_at, id, Votes::Quorum))?;
                self.changes.push(Change::Unwatched(id))?;
                ids.push(id);
                receipts.push(receipt);
            }
        }
        self.payments.add(ids).map(|()| receipts)
    }
}

impl Count<'_> {
    fn shard(&self, mut shard: Merge<Claim>) -> Result<Positions, Error> {
        let (quorum, mut positions) = (self.network.quorum(), Positions::new(self.network));
        while let Some(Claim(transfer, mut votes)) = shard.next().transpose()? {
            while let Some(Claim(_, more)) = shard.next_if(|next| next.0.id == transfer.id)? {
                votes = merged(quorum, votes, &more);
            }
            let known = self.register.votes(&transfer)?;
            if known != Some(Votes::Quorum) {
                let votes = known.iter().fold(votes, |votes, known| merged(quorum, votes, known));
                self.note(transfer, known, votes, &mut positions)?;
            }
        }
        Ok(positions)
    }

    /// For a payment that no earlier statement holds.
    fn note(
        &self,
        transfer: Transfer,
        known: Option<Votes>,
        votes: Votes,
        positions: &mut Positions,
    ) -> Result<(), Error> {
        match (&votes, &known) {
            (Votes::Quorum, Some(_)) => self.changes.push(Change::Unwatched(transfer.id))?,
            (Votes::Short(_), None) => self.changes.push(Change::Watched(transfer))?,
            _ => {}
        }
        match &votes {
            Votes::Quorum => {
                positions.add(transfer.banks, transfer.amount);
                self.payments.push(transfer.id)?;
            }
            Votes::Short(votes) if self.is_overdue(votes) => self.overdue.push(transfer.id)?,
            Votes::Short(_) => {}
        }
        if known.as_ref() == Some(&votes) {
            return Ok(());
        }
        self.changes.push(Change::Voted(transfer.issued_at, transfer.id, votes))
    }

    fn is_overdue(&self, votes: &[Option<Timestamp>]) -> bool {
        let quorum = self.network.quorum();
        quorum.past_perfect(&self.heads).since(quorum.sway(votes, &self.heads).min) >= OVERDUE_AFTER
    }
}

fn counted(quorum: Quorum, votes: Vec<Option<Timestamp>>) -> Votes {
    if votes.iter().flatten().count() >= quorum.size() { Votes::Quorum } else { Votes::Short(votes) }
}

/// A validator that votes twice counts once.
fn merged(quorum: Quorum, votes: Votes, more: &Votes) -> Votes {
    let (Votes::Short(mut votes), Votes::Short(more)) = (votes, more) else { return Votes::Quorum };
    votes.resize(quorum.validators(), None);
    votes.iter_mut().zip(more).for_each(|(vote, other)| *vote = vote.iter().chain(other).min().copied());
    counted(quorum, votes)
}

/// A claim with no votes, which only has the payment looked at again.
impl From<Transfer> for Claim {
    fn from(transfer: Transfer) -> Self {
        Self(transfer, Votes::Short(Vec::new()))
    }
}

impl Item for Claim {
    fn shard(&self) -> u8 {
        self.0.id.shard()
    }

    fn key(&self) -> impl Ord {
        &self.0.id
    }

    fn heap_bytes(&self) -> usize {
        self.1.heap_bytes()
    }
}

impl Item for PaymentId {
    const BUFFER_BYTES: usize = 2 << 20;

    fn shard(&self) -> u8 {
        self.0[0]
    }

    fn key(&self) -> impl Ord {
        self
    }
}
