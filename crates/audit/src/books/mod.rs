//! A chain of statements, drawn up or rechecked one at a time, each at the cost of what is new in it.
//!
//! A payment goes into the first statement whose cut confirms it or that carries a receipt for it. Cuts only
//! grow, so the votes under a cut are those under the last one and those in between. The `register` remembers,
//! for every payment that ever had a vote, either that it is settled or who has voted so far. It forgets
//! nothing, because a payment can be stamped again, or get its last vote, at any age.
//!
//! Drawing up changes nothing. The caller saves the statement and only then [enters](Books::enter) it, which is
//! one atomic write. So after a crash the register is that of some saved statement, and catches up by rechecking
//! those after it. To recheck a whole chain is to do the same from an empty register.

mod cancels;
mod draft;
mod register;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use tallyline_protocol::{Confirmation, Digest, Network, PaymentId, ProofFile, Receipt, Timestamp};

use self::draft::{Claim, Draft, Undecided};
use self::register::{Change, Head, Register, Watch};
use crate::cut::Cut;
use crate::cut_off::CutOff;
use crate::error::Error;
use crate::progress::Progress;
use crate::scratch::Sorted;
use crate::source::Source;
use crate::statement::{Statement, payments_digest, verify_receipt};

/// Overdue payments are asked about this many at a time.
const ASKED_AT_ONCE: usize = 1024;
/// With this many receipts a statement asks for no more. The next one starts where it stopped.
const ENOUGH_RECEIPTS: usize = 8192;

/// Given overdue payments, finds what receipts and proofs of death it can. They need not be true.
///
/// A payment can be final on votes that no cut will ever hold, because a liar hid them or forked, or their bodies
/// are lost. Then it is pending, contested or lost in the log for ever, and only a receipt can settle it. A dead one is not asked about again,
/// and one that stays stuck is asked about less and less often.
pub type Inquiry<'a> = &'a mut dyn FnMut(&[PaymentId]) -> Vec<ProofFile>;

/// All that the statements so far mean for the next.
pub struct Books<'a> {
    network: &'a Network,
    register: Register,
}

/// A statement that has been computed here, and the payments that it holds.
pub struct Settlement {
    statement: Statement,
    payments: Sorted<PaymentId>,
    changes: Sorted<Change>,
    left_over: LeftOver,
}

/// The payments that a statement leaves to a later one, though they are final or may be.
#[derive(Clone, Debug, Default)]
pub struct LeftOver {
    /// Those that have a receipt, and no quorum in the logs before the cut-off.
    pub late: BTreeSet<PaymentId>,
    /// The receipts of those among them that an earlier statement left over too. Their votes may be lost, so that no log will show them.
    pub lingering: BTreeMap<PaymentId, Receipt>,
    /// How many overdue ones were not asked about, because the statement has enough receipts.
    pub unasked: u64,
}

impl<'a> Books<'a> {
    /// Books before the first statement, which leave nothing behind.
    pub fn temporary(network: &'a Network) -> Self {
        Self { network, register: Register::temporary() }
    }

    /// The books that were kept in `folder`, which the caller has locked. Books that cannot be read, or that were made
    /// in another folder, are empty.
    pub fn open(network: &'a Network, folder: &Path) -> Self {
        Self { network, register: Register::open(network, folder) }
    }

    /// The number and hash of the last statement entered.
    pub fn last(&self) -> Option<(u64, Digest)> {
        self.register.head.as_ref().map(|head| (head.number, head.hash))
    }

    /// The cut of the last statement entered, with the loss notices of them all.
    pub fn cut(&self) -> Cut {
        self.register.head.as_ref().map_or_else(|| Cut::empty(self.network), |head| head.cut.clone())
    }

    /// Goes back to before the first statement.
    pub fn clear(&mut self) {
        self.register.clear();
    }

    /// Draws up the next statement. Receipts that add nothing are left out of it, and what the last one gave up as lost, or
    /// counted, stays so.
    pub fn draw_up(
        &self,
        inputs: (&Cut, &[Receipt]),
        source: &dyn Source,
        progress: &Progress,
        inquiry: Option<Inquiry>,
    ) -> Result<Settlement, Error> {
        self.draw_up_until(None, inputs, source, progress, inquiry)
    }

    /// The same, for a cut that may end at a cut-off. It fails if someone with more of the logs could find another payment final by then.
    pub fn draw_up_until(
        &self,
        cut_off: Option<CutOff>,
        (cut, receipts): (&Cut, &[Receipt]),
        source: &dyn Source,
        progress: &Progress,
        inquiry: Option<Inquiry>,
    ) -> Result<Settlement, Error> {
        let (network, mut offered) = (self.network, BTreeMap::new());
        for receipt in receipts {
            offered.entry(verify_receipt(network, receipt)?.id()).or_insert_with(|| receipt.clone());
        }
        let from = self.cut();
        let cut = &cut.following(&from);
        let claims = draft::claims(network, (&from, cut), source, progress)?;
        let cut_off = cut_off.map(|cut_off| cut_off.with_leaps(cut, source)).transpose()?;
        let unknown = cut_off.and_then(|cut_off| cut_off.short.iter().chain(cut_off.leapt.iter()).next());
        if inquiry.is_some() || cut_off.is_some() {
            let by = if cut_off.is_some() { u64::MAX } else { self.register.next_number() };
            self.register.each_due(by, |watch| claims.push(Claim::Due(Box::new(watch))))?;
        }
        let (draft, Undecided { overdue, open, mut cancels }) =
            Draft::count(network, &self.register, (cut, cut_off), claims.finish()?)?;
        let mut open = open.iter().collect::<Result<BTreeSet<_>, _>>()?;
        let wider = cut_off.and_then(|cut_off| cut_off.past_leaps(cut));
        let by_leapt_logs = match wider.filter(|_| overdue.count() > 0) {
            Some(wider) => self.count_past_leaps((&wider, cut_off), &overdue, &mut open, source)?,
            None => BTreeSet::new(),
        };
        let left_over = match inquiry {
            Some(inquiry) => {
                self.inquire((&overdue, cut_off, &by_leapt_logs), inquiry, (&mut offered, &mut open), &draft)?
            }
            None => LeftOver::default(),
        };
        open.retain(|id| !offered.contains_key(id));
        cancels.retain(|cancel| open.remove(&cancel.id));
        if let Some(cut_off) = cut_off.filter(|_| open.is_empty()) {
            open.extend(cancels::still_open(network, cut_off, source, cancels)?);
        }
        if let Some(id) = open.pop_first() {
            if let Some(notice) = cut.losses.iter().find(|it| it.lost.ids.contains(&id)) {
                return Err(Error::LostAtCutOff { validator: notice.lost.validator, id });
            }
            match unknown.zip(cut_off) {
                Some((validator, it)) if it.short.is_empty() => {
                    return Err(Error::UndatedAtCutOff { validator, id });
                }
                Some((validator, _)) => return Err(Error::OpenAtCutOff { validator, id }),
                None => {}
            }
        }
        Ok(self.close(draft, cut.since(&from), offered, left_over)?.until(cut_off.map(|it| it.time)))
    }

    /// Draws up `statement` again as the next, and refuses it if anything differs.
    pub fn recheck(
        &self,
        statement: &Statement,
        source: &dyn Source,
        progress: &Progress,
    ) -> Result<Settlement, Error> {
        let mut settlement = self.draw_up((&statement.cut, &statement.receipts), source, progress, None)?;
        statement.compare(&settlement.statement)?;
        settlement.statement.hash = statement.hash;
        settlement.statement.until = statement.until;
        Ok(settlement)
    }

    /// Makes a settlement that these books have just given their last. Save its statement first.
    pub fn enter(&mut self, Settlement { statement, changes, .. }: Settlement) -> Result<(), Error> {
        assert_eq!(
            statement.previous,
            self.register.head.as_ref().map(|head| head.hash),
            "it was drawn up here"
        );
        let cut = statement.cut.following(&self.cut());
        self.register.apply(&changes, Head { number: statement.number, hash: statement.hash, cut })
    }

    /// The overdue payments that a `wider` cut confirms. A receipt cannot show that, since it has only one of a payment's quorums.
    /// The others stay `open` only if that cut leaves them so.
    fn count_past_leaps(
        &self,
        (wider, cut_off): (&Cut, Option<CutOff>),
        overdue: &Sorted<Watch>,
        open: &mut BTreeSet<PaymentId>,
        source: &dyn Source,
    ) -> Result<BTreeSet<PaymentId>, Error> {
        let claims = draft::claims(self.network, (&self.cut(), wider), source, &Progress::default())?;
        self.register.each_due(u64::MAX, |watch| claims.push(Claim::Due(Box::new(watch))))?;
        let (draft, undecided) =
            Draft::count(self.network, &self.register, (wider, cut_off), claims.finish()?)?;
        let ids = overdue.iter().map(|watch| Ok(watch?.id)).collect::<Result<BTreeSet<_>, Error>>()?;
        let confirmed = draft.payments.iter().filter(|id| id.as_ref().map_or(true, |id| ids.contains(id)));
        let confirmed = confirmed.collect::<Result<BTreeSet<_>, _>>()?;
        let still_open = undecided.open.iter().collect::<Result<BTreeSet<_>, _>>()?;
        open.retain(|id| confirmed.contains(id) || still_open.contains(id));
        Ok(confirmed)
    }

    /// Adds the receipts that it finds to `offered`, and takes the dead out of `open`.
    fn inquire(
        &self,
        (overdue, cut_off, by_leapt_logs): (&Sorted<Watch>, Option<CutOff>, &BTreeSet<PaymentId>),
        inquiry: Inquiry,
        (offered, open): (&mut BTreeMap<PaymentId, Receipt>, &mut BTreeSet<PaymentId>),
        draft: &Draft,
    ) -> Result<LeftOver, Error> {
        let (now, mut left_over) =
            (self.register.next_number(), LeftOver { unasked: overdue.count(), ..LeftOver::default() });
        // Under a cut-off an archive's receipt decides nothing. It only stands in for votes that the logs have beyond a leap.
        let is_in_time = |it: &Confirmation| {
            cut_off
                .is_none_or(|cut_off| by_leapt_logs.contains(&it.id()) && cut_off.counts_leaps_in(it.round()))
        };
        let (mut overdue, enough) = (overdue.iter().peekable(), offered.len() + ENOUGH_RECEIPTS);
        while overdue.peek().is_some() && offered.len() < enough {
            let watches = overdue.by_ref().take(ASKED_AT_ONCE).collect::<Result<Vec<_>, _>>()?;
            left_over.unasked -= watches.len() as u64;
            let ids = watches.iter().map(|watch| watch.id);
            let (ids, mut dead) =
                (Vec::from_iter(ids.filter(|id| !offered.contains_key(id))), BTreeSet::new());
            let mut late = BTreeMap::new();
            for proof in inquiry(&ids) {
                match proof {
                    ProofFile::Receipt(receipt) => {
                        let Ok(confirmation) = receipt.verify(self.network) else { continue };
                        if is_in_time(&confirmation) {
                            offered.entry(confirmation.id()).or_insert(receipt);
                        } else {
                            late.insert(confirmation.id(), receipt);
                        }
                    }
                    ProofFile::Death(proof) => {
                        dead.extend(proof.verify(self.network).map(|death| death.id()))
                    }
                    _ => {}
                }
            }
            for watch in watches {
                draft.changes.push(Change::Unwatched(watch))?;
                if dead.contains(&watch.id) {
                    open.remove(&watch.id);
                } else if !offered.contains_key(&watch.id) {
                    let mut next = watch.postponed(now);
                    if let Some(receipt) = late.remove(&watch.id) {
                        next = Watch { due: now + 1, ..watch };
                        left_over.late.insert(watch.id);
                        left_over.lingering.extend((watch.since < now).then_some((watch.id, receipt)));
                    } else if by_leapt_logs.contains(&watch.id) {
                        return Err(Error::UnprovedAtCutOff(watch.id));
                    }
                    draft.changes.push(Change::Watched(next))?;
                }
            }
        }
        Ok(left_over)
    }

    fn close(
        &self,
        mut draft: Draft,
        cut: Cut,
        offered: BTreeMap<PaymentId, Receipt>,
        left_over: LeftOver,
    ) -> Result<Settlement, Error> {
        let receipts = draft.import(&self.register, offered)?;
        let Draft { payments, positions, changes } = draft;
        let mut statement = Statement {
            number: self.register.next_number(),
            hash: Digest([0; 32]),
            previous: self.register.head.as_ref().map(|head| head.hash),
            payments: payments.count(),
            payments_digest: payments_digest(payments.count(), payments.iter())?,
            positions: positions.0,
            until: None,
            cut,
            receipts,
        };
        debug_assert_eq!(
            statement.positions.iter().map(|it| it.net).sum::<i128>(),
            0,
            "positions sum to zero"
        );
        statement.hash = statement.content_hash();
        Ok(Settlement { statement, payments, changes: changes.finish()?, left_over })
    }
}

impl Settlement {
    /// The same, as a statement up to this cut-off.
    #[must_use]
    pub fn until(mut self, cut_off: Option<Timestamp>) -> Self {
        self.statement.until = cut_off;
        self.statement.hash = self.statement.content_hash();
        self
    }

    /// The statement.
    pub fn statement(&self) -> &Statement {
        &self.statement
    }

    /// What it leaves to a later one.
    pub fn left_over(&self) -> &LeftOver {
        &self.left_over
    }

    /// The payments that it holds, ascending, as they are read back from the disk.
    pub fn payments(&self) -> impl Iterator<Item = Result<PaymentId, Error>> {
        self.payments.iter()
    }
}
