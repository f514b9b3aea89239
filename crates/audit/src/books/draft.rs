//! A statement in the making: the new votes, merged by payment with those that the register remembers.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{Network, PaymentId, Quorum, Receipt, Timestamp};

use super::register::{Change, Register, Transfer, Votes, Watch};
use crate::cut::Cut;
use crate::error::Error;
use crate::progress::Progress;
use crate::scratch::{Item, Merge, Sorted, Sorter};
use crate::source::Source;
use crate::statement::Positions;
use crate::votes::bundles::{self, Checked};
use crate::votes::stamps::{self, Stamped};

/// A payment that has waited this long at a cut is not merely on its way into the next.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

/// A valid payment, and either its new votes in one bundle or the news that it is due to be asked about.
#[derive(Serialize, Deserialize)]
pub(super) struct Claim(Transfer, Votes, Option<Box<Watch>>);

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
    overdue: Sorter<Watch>,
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
                claims.push(Claim(
                    Transfer::new(id, terms),
                    shared.clone().unwrap_or_else(|| votes(index)),
                    None,
                ))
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
    ) -> Result<(Self, Sorted<Watch>), Error> {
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
        while let Some(Claim(transfer, mut votes, mut watch)) = shard.next().transpose()? {
            while let Some(Claim(_, more, due)) = shard.next_if(|next| next.0.id == transfer.id)? {
                (votes, watch) = (merged(quorum, votes, &more), watch.or(due));
            }
            let known = self.register.votes(&transfer)?;
            let votes = known.iter().fold(votes, |votes, known| merged(quorum, votes, known));
            match (&votes, watch) {
                (Votes::Quorum, Some(watch)) => self.changes.push(Change::Unwatched(*watch))?,
                (Votes::Short(votes), Some(watch)) => self.ask_if_overdue(*watch, votes)?,
                (Votes::Short(votes), None) if known.is_none() => {
                    let now = self.register.next_number();
                    let watch = Watch { transfer, since: now, due: now };
                    self.changes.push(Change::Watched(watch))?;
                    self.ask_if_overdue(watch, votes)?;
                }
                _ => {}
            }
            if known.as_ref() != Some(&votes) {
                if votes == Votes::Quorum {
                    positions.add(transfer.banks, transfer.amount);
                    self.payments.push(transfer.id)?;
                }
                self.changes.push(Change::Voted(transfer.issued_at, transfer.id, votes))?;
            }
        }
        Ok(positions)
    }

    fn ask_if_overdue(&self, watch: Watch, votes: &[Option<Timestamp>]) -> Result<(), Error> {
        let quorum = self.network.quorum();
        let waited = quorum.past_perfect(&self.heads).since(quorum.sway(votes, &self.heads).min);
        if waited >= OVERDUE_AFTER { self.overdue.push(watch) } else { Ok(()) }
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
impl From<Watch> for Claim {
    fn from(watch: Watch) -> Self {
        Self(watch.transfer, Votes::Short(Vec::new()), Some(Box::new(watch)))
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
