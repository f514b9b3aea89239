//! Getting every point settled, so that the next run can be signed: ending open payments, and cancelling what is left.
//!
//! A cancel is always safe, since every payment ends. But it can kill another device's payment, so none is signed unless a
//! task needs it or a payment has been called off.

use std::collections::BTreeMap;
use std::time::Duration;

use tallyline_protocol::{Amount, MAX_ISSUED_AHEAD, Offset, PaymentId, Range, RangeSet, Timestamp};

use super::Payer;
use crate::line::covers;
use crate::{Action, Declined, Entry, Listed, Now, PaymentState, Task, Ticket, Wait};

/// A gateway may invent holes, so each route's are filled only this often, and only so many.
const FILL_PAUSE: Duration = Duration::from_millis(200);
const MAX_FILLS: usize = 4096;
/// A bank clears what lies beyond the limit only while the line stands still. So cancelling in steps rests after so many, for so long.
const STEPS: u32 = 16;
const REST: Duration = Duration::from_secs(1);

/// How far a [`Task::Reclaim`] or a [`Task::Restore`] has got.
#[derive(Clone, Debug, Default)]
pub(super) struct Progress {
    /// The point that a restore has cancelled above all that it knew.
    probe: Option<Range>,
    /// All that was released once every point was settled. Later cancels are not waited for.
    pub released: Option<Amount>,
}

impl Payer {
    /// Sends every open payment again. Any task that needs its turn does so too.
    pub fn handle_resume(&mut self, now: Now) {
        if !std::mem::replace(&mut self.is_resumed, true) {
            let cancels = self.line.open_cancels().map(|cancel| cancel.id);
            for id in self.line.open.iter().map(|&(_, id)| id).chain(cancels).collect::<Vec<_>>() {
                self.pursue(now, id, Duration::ZERO);
            }
        }
    }

    /// Somebody waits for the end of this one payment.
    pub fn handle_awaited(&mut self, now: Now, id: PaymentId) {
        if self.open(id).is_some() {
            self.pursue(now, id, Duration::ZERO);
        }
    }

    /// The owner calls a payment off. It may be confirmed all the same. If it dies, its bill is not signed again.
    pub fn handle_cancel(&mut self, now: Now, id: PaymentId) -> Result<(), Declined> {
        let outgoing = self.line.get(id).ok_or(Declined::Unknown(id))?;
        match outgoing.state {
            PaymentState::Confirmed => return Err(Declined::AlreadyPaid(id)),
            _ if self.line.is_awaited(id) => self.call_off(now, id),
            _ => {}
        }
        self.jobs.handle_cancelled(id);
        Ok(())
    }

    /// A majority of the archives have lost history for good. The bank has said that so many points are `settled`, and those archives
    /// have then given all their proofs, and `listed` the rest. If that leaves points unexplained, nobody will ever prove them, so no
    /// bill can be signed or be known to be unpaid. Every task that pays or cancels then fails.
    pub fn handle_hole(&mut self, settled: u128, listed: &[Listed]) {
        let voted = listed.iter().filter(|it| it.has_a_yes).map(|it| it.payment.terms.range());
        let explained =
            RangeSet::from(Vec::from_iter(voted.chain(self.line.settled.ranges().iter().copied())));
        self.is_history_lost =
            self.line.known() < self.line.floor() || u128::from(explained.amount().0) < settled;
        if self.is_history_lost {
            for ticket in self.jobs.all_but_looks() {
                self.answer(ticket, Err(Declined::HistoryLost));
            }
        }
    }

    /// Whether [`Self::handle_hole`] last found points that nothing explains.
    pub fn is_history_lost(&self) -> bool {
        self.is_history_lost
    }

    /// A gateway says that validators vote on nothing more until these holes are filled.
    pub fn handle_holes(&mut self, now: Now, route: usize, holes: &[Range]) {
        let (not_before, named) = self.signer.holes.entry(route).or_default();
        if now.steady >= *not_before {
            (*not_before, *named) = (now.steady + FILL_PAUSE, holes.to_vec());
        }
    }

    pub(super) fn call_off(&mut self, now: Now, id: PaymentId) {
        if !self.line.called_off.contains(&id) {
            self.record(Entry::CalledOff(id), None);
        }
        self.signer.open_run = None;
        self.stop_sending(id);
        self.pursue(now, id, Duration::ZERO);
    }

    /// Sends the open payments that are past their deadlines. That signs nothing, and brings the proofs that free their money.
    pub(super) fn pursue_what_has_lapsed(&mut self, now: Now) {
        let open = self.line.open.iter().map(|&(_, id)| id).filter(|id| !self.line.called_off.contains(id));
        let date = self.clock.date(now);
        for id in open.filter(|&id| self.line.payment(id).terms.deadline < date).collect::<Vec<_>>() {
            self.pursue(now, id, Duration::ZERO);
        }
    }

    /// What stands in the way of a new run.
    pub(super) fn obstacle(&self) -> Option<Wait> {
        let (known, floor) = (self.line.known(), self.line.floor());
        // Report the pause before asking for a list, which would otherwise be stale by the time of signing.
        if self.signer.paused_until.or(self.turns.given_until).is_some() {
            Some(Wait::Pause)
        } else if self.line.is_behind {
            Some(Wait::History)
        } else if self.line.old.is_short() {
            Some(Wait::OldReceipts)
        } else if known < floor {
            Some(Wait::Proofs(Range { start: known, end: floor }))
        } else if let Some(&(_, id)) = self.line.open.first() {
            Some(Wait::Payment(id))
        } else if self.bank.doubt.is_some() {
            Some(Wait::Bank)
        } else {
            (known < self.line.goal()).then_some(Wait::Sweep)
        }
    }

    pub(super) fn work_on(&mut self, now: Now, obstacle: Wait) {
        if matches!(obstacle, Wait::History | Wait::OldReceipts | Wait::Proofs(_) | Wait::Sweep) {
            self.list.want();
        }
        // A new device gets its first allowance while it reads.
        let is_new = self.line.allowance.is_none() && !self.bank.question.has_answered(1);
        if obstacle == Wait::History && (self.doubted_term.is_some() || is_new) {
            self.bank.question.want();
        }
        if obstacle == Wait::Sweep && !self.cancel(now, &[Range::below(self.line.goal())]) {
            for ticket in self.jobs.queued.clone() {
                self.await_money(now, ticket, 0);
            }
        }
    }

    /// Every point is settled. A restore must still show that the archives left nothing out, and then both wait for the bank.
    pub(super) fn end_recoveries(&mut self, now: Now) {
        let known = self.line.known();
        let is_recovery =
            |&ticket: &Ticket| matches!(self.jobs.get(ticket).task, Task::Reclaim | Task::Restore);
        for ticket in self.jobs.queued.iter().copied().filter(is_recovery).collect::<Vec<_>>() {
            let (job, end) = (self.jobs.get(ticket), Offset(known.0.saturating_add(1)));
            if job.recovery.probe.is_some_and(|it| covers(&self.line.released, it)) {
                self.turns.handle_win();
            } else if job.task == Task::Restore {
                // Restores that wait together share a probe.
                if self.line.goal() != end && !self.take_turn(now, end) {
                    return;
                }
                self.jobs.get_mut(ticket).recovery.probe = Some(Range { start: known, end });
                self.record(Entry::Top(end), None);
                continue;
            }
            let job = self.jobs.get_mut(ticket);
            (job.recovery.released, job.short) = (Some(self.line.released.amount()), None);
            self.consider(now, ticket);
        }
    }

    pub(super) fn await_release(&mut self, now: Now, ticket: Ticket) {
        let job = self.jobs.get(ticket);
        let owed = self.bank.owed(job.recovery.released.expect("every point has been settled"));
        if owed.0 == 0 && job.short.is_some_and(|(_, serial)| self.bank.has_shown_the_account(serial)) {
            self.answer(ticket, Ok(None));
        } else {
            self.await_money(now, ticket, owed.0);
        }
    }

    /// Cancels the ranges of payments that are called off. It also sees through each cancel that is under way, since that may
    /// expire, or need to be cut into pieces.
    pub(super) fn cancel_what_is_called_off(&mut self, now: Now) {
        let under_way =
            self.line.open_cancels().map(|cancel| cancel.id).filter(|id| self.tracker.sent.contains(id));
        let called_off = self.line.called_off.iter().copied().filter(|_| self.is_cancelling);
        let ranges: Vec<_> =
            called_off.chain(under_way).map(|id| self.line.payment(id).terms.range()).collect();
        if !ranges.is_empty() && !self.cancel(now, &ranges) {
            self.list.want();
        }
    }

    /// Only settled points are cancelled on a gateway's word. No payment can be hurt there, so those cancels are not even saved.
    pub(super) fn fill_holes(&mut self, now: Now) {
        let named = self.signer.holes.iter_mut().map(|(&route, (_, holes))| (route, std::mem::take(holes)));
        for (route, mut holes) in named.filter(|(_, holes)| !holes.is_empty()).collect::<Vec<_>>() {
            let unsettled = self.line.settled.missing(Range::below(Offset(u64::MAX)));
            let spared =
                RangeSet::from(unsettled.chain([Range::below(self.line.floor())]).collect::<Vec<_>>());
            // Different validators' holes are not joined, since each takes only a cancel that fits its own.
            holes.sort_unstable();
            holes.dedup();
            let ranges = holes.iter().rev().filter_map(|&hole| spared.missing(hole).next()).take(MAX_FILLS);
            let cancels: Vec<_> = ranges.filter_map(|range| self.sign_cancel(now, range)).collect();
            if !cancels.is_empty() {
                self.act(Action::Fill { route, cancels });
            }
        }
    }

    /// The latest date on which validators vote.
    pub(super) fn latest_date(&self, now: Now) -> Timestamp {
        self.clock.date(now) + MAX_ISSUED_AHEAD
    }

    /// Sees that each unsettled piece of these ranges has a cancel on its way. Returns whether the allowance permits them all.
    /// A piece is cut where the allowance ends, since the bank then raises that by as much as was released.
    fn cancel(&mut self, now: Now, ranges: &[Range]) -> bool {
        let (date, latest) = (self.clock.date(now), self.latest_date(now));
        let cancels = self.line.open_cancels().map(|it| (&it.payment.terms, it.id));
        let generation = self.line.allowance.map(|allowance| (allowance.term, allowance.generation));
        let unrevoked = cancels
            .filter(|(terms, _)| Some((terms.allowance.term, terms.allowance.generation)) >= generation);
        let timely = unrevoked.filter(|(terms, _)| terms.issued_at <= latest && date <= terms.deadline);
        let mut live: BTreeMap<_, _> = timely.map(|(terms, id)| (terms.range(), id)).collect();
        let (before, mut is_permitted) = (live.len(), true);
        let reach = Offset(self.line.limit().0.saturating_add(1));
        for mut piece in self.line.pieces(ranges) {
            let is_step = piece.start < reach && reach < piece.end && !live.contains_key(&piece);
            if is_step {
                (piece.end, is_permitted) = (reach, false);
            }
            let is_resting = is_step && now.steady < self.signer.steps.1;
            if !live.contains_key(&piece) && self.signer.paused_until.is_none() && !is_resting {
                let Some(cancel) = self.sign_cancel(now, piece) else {
                    is_permitted = false;
                    continue;
                };
                if is_step {
                    let steps = (self.signer.steps.0 + 1) % STEPS;
                    self.signer.steps = (steps, if steps == 0 { now.steady + REST } else { now.steady });
                }
                live.insert(piece, cancel.id(&self.network));
                self.record(Entry::Signed(Box::new(cancel)), None);
            }
            if let Some(&id) = live.get(&piece) {
                self.pursue(now, id, Duration::ZERO);
            }
        }
        self.signer.tries += u32::from(live.len() > before);
        is_permitted
    }
}
