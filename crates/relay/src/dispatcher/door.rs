//! The door: which payments are taken, which leave next, and which are parked or refused.

use std::time::Duration;

use tallyline_protocol::wire::{Attempt, Failure, LONGEST_BACKOFF};
use tallyline_protocol::{LEAST_COST, Payment, Timestamp};

use super::Dispatcher;
use crate::cadence::Unanswered;
use crate::clients::{Client, Registered};
use crate::edge::Edge;
use crate::intake::{Track, Waiting};
use crate::job::{Kind, Work};
use crate::output::Measure;
use crate::timing::LATE;

/// A full window is spent in about this many bundles, if the cadence allows: few enough to be cheap, and enough to keep the
/// pipe full. A bundle waits until it has its share of room, so with fewer than half as many, much of the window would stand empty.
const BUNDLES_PER_WINDOW: usize = 8;
/// How many payments a bundle may take beyond the window. It is the additive increase that brings competing relays
/// to equal shares. A small window gets less, or this alone would keep its bundles late.
const OVERDRAFT: usize = 32;
/// So few copies need no room, since they are no outage's backlog. A bundle takes one along for each so many of its payments.
const FEW_COPIES: usize = 16;
/// With no quorum, a payment that has less than this left is not passed on. The yeses that it got meanwhile could have it confirmed
/// when the others return, long after its payer and its payee have stopped waiting.
const LEAST_LIFE_WITHOUT_QUORUM: Duration = Duration::from_secs(60);

impl Dispatcher {
    /// Takes payments. The session gets one reply for each, however often it submits it meanwhile.
    pub fn handle_submit(
        &mut self,
        now: Timestamp,
        client: Client,
        attempt: Attempt,
        payments: Vec<Payment>,
    ) {
        let copy = |payment| Waiting::new(&self.network, client.origin, attempt, payment);
        self.handle_copies(now, client.session, payments.into_iter().map(copy).collect());
    }

    /// [`Self::handle_submit`] for payments that have been hashed. Returns how many of them were not in hand before.
    pub(crate) fn handle_copies(&mut self, now: Timestamp, session: u64, copies: Vec<Waiting>) -> usize {
        let forwards = self.edge.as_ref().is_some_and(Edge::has_bundler);
        self.take_copies(now, session, copies, forwards)
    }

    /// An edge that `forwards` still bundles retries itself. They show that the usual way has failed, and every bundler may be a liar.
    pub(super) fn take_copies(
        &mut self,
        now: Timestamp,
        session: u64,
        copies: Vec<Waiting>,
        forwards: bool,
    ) -> usize {
        let (mut refused, mut new, mut joined, mut shed) = (Vec::new(), 0, 0, 0);
        let (time_of_day, mut is_served) = (self.time_of_day(now), None);
        for copy in copies {
            let is_forwarded = forwards && copy.attempt != Attempt::Retry;
            if !is_forwarded
                && self.is_short_lived(now, &copy)
                && !*is_served.get_or_insert_with(|| self.has_quorum(now))
            {
                refused.push((copy.id, Failure::NoQuorum));
                continue;
            }
            // A payment past its deadline can only die, which is not urgent, so it joins the backlog.
            let is_expired = copy.payment.terms.deadline < time_of_day;
            let attempt = if is_expired { Attempt::Backlog } else { copy.attempt };
            let copy = Waiting { attempt, since: now, is_expired, ..copy };
            let is_slow =
                || self.window.is_slow(now) || self.edge.as_ref().is_some_and(|edge| edge.is_slow(now));
            let is_needless = attempt == Attempt::Retry && is_slow();
            let registered = match self.edge.as_mut().filter(|_| is_forwarded) {
                Some(edge) => edge.register(session, copy),
                None => self.clients.register(session, copy, |copy| !is_needless && self.intake.push(copy)),
            };
            match registered {
                Registered::New => new += 1,
                Registered::Joined => joined += 1,
                Registered::Refused => {
                    shed += 1;
                    refused.push((
                        copy.id,
                        if is_needless { self.refusal_of_a_hedge(now) } else { Failure::BUSY },
                    ));
                }
            }
        }
        self.clients.refuse(session, &refused);
        self.count(Measure::Unconfirmed, refused.len() - shed);
        self.count(Measure::Joined, joined);
        self.count(Measure::Shed, shed);
        new
    }

    /// The refusal of a hedge, which says how much longer the first copy may take, if that fares like the payments here. A wallet
    /// that has no answer by then has a gateway that hangs. If it came back any sooner, a whole backlog would be parked twice.
    ///
    /// A long wait also tells a wallet that no gateway would do better. A relay that hears nothing does not know that.
    fn refusal_of_a_hedge(&self, now: Timestamp) -> Failure {
        let is_soon =
            self.window.keeps_promise(now) && self.edge.as_ref().is_none_or(|edge| edge.keeps_promise(now));
        if !is_soon && self.window.is_stalled(now) {
            return Failure::BUSY;
        }
        Failure::Busy { retry_after_ms: if is_soon { LATE } else { LONGEST_BACKOFF }.as_millis() as u16 }
    }

    /// A client no longer waits for a payment. If nobody else does and it has not left, it never will.
    pub fn handle_withdrawal(&mut self, client: Client, payment: &Payment) {
        let key = (payment.id(&self.network), payment.signature);
        self.clients.withdraw(client, key);
        self.edge.iter_mut().for_each(|edge| edge.clients.withdraw(client, key));
    }

    fn is_short_lived(&self, now: Timestamp, copy: &Waiting) -> bool {
        copy.payment.terms.deadline < self.time_of_day(now) + LEAST_LIFE_WITHOUT_QUORUM
    }

    /// Parks the first attempts that are no longer new, and answers `Busy` for whatever else has waited too long.
    pub(super) fn sweep_door(&mut self, now: Timestamp) {
        let (may_park, mut parked, mut has_shed_new) = (self.has_quorum(now), 0, false);
        let mut expired = self.intake.expire(now, may_park);
        expired.retain(|copy| {
            let is_new = copy.attempt == Attempt::First && self.intake.line_of(copy.origin) == Track::Trusted;
            if !is_new || !self.clients.has_place(copy) {
                return true;
            }
            let is_parked = may_park && self.clients.park(now, copy, |copy| self.intake.push(copy));
            (parked, has_shed_new) = (parked + usize::from(is_parked), has_shed_new || !is_parked);
            !is_parked
        });
        if parked > 0 || has_shed_new {
            self.window.handle_new_parked(now);
        }
        self.clients.shed(expired);
        self.count(Measure::Parked, parked);
    }

    /// Cuts a track's next bundle, if it is due and the window has room.
    pub(super) fn admit(&mut self, now: Timestamp, track: Track) -> Option<Work> {
        let due = self.dues(now, track).filter(|&(_, due)| due <= now);
        let size = due.filter_map(|(last, _)| self.bundle_size(now, track, last)).max()?.max(LEAST_COST);
        let copies =
            self.intake.waiting(track, Attempt::Backlog) - self.intake.waiting(track, Attempt::First);
        let size = size + if copies <= FEW_COPIES { copies.min(size / FEW_COPIES) } else { 0 };
        let is_overloaded = self.window.is_overloaded(now);
        let batch = self.intake.cut(now, track, size, is_overloaded, |copy| self.clients.admit(copy));
        self.packing += batch.len();
        (!batch.is_empty()).then_some(Work::Pack { batch, cut_at: now, time_of_day: self.time_of_day(now) })
    }

    /// When a bundle is due of the attempts up to each kind. A kind for which there is no room hurries no other.
    pub(super) fn dues(
        &self,
        now: Timestamp,
        track: Track,
    ) -> impl Iterator<Item = (Attempt, Timestamp)> + use<> {
        let mut dues = [None; 3];
        if self.intake.waiting(track, Attempt::Backlog) > 0 {
            let (unanswered, served) = (self.unanswered(), self.last_served(now));
            dues = Attempt::ALL
                .map(|last| (last <= served).then(|| self.intake.due(track, last, unanswered))?);
        }
        Attempt::ALL.into_iter().zip(dues).filter_map(|(last, due)| Some((last, due?)))
    }

    fn unanswered(&self) -> Unanswered {
        let packing = self.running[Kind::Payments as usize];
        let tiny = self.window.costs().filter(|&cost| cost == LEAST_COST).count();
        Unanswered { all: packing + self.window.costs().count(), tiny: packing + tiny }
    }

    /// How many more attempts of this kind may leave.
    fn room(&self, now: Timestamp, attempt: Attempt) -> usize {
        self.window.size(now, attempt).saturating_sub(self.window.load() + self.packing)
    }

    /// The size of a bundle of the attempts up to `last`, if the window has room for one that is worth cutting.
    fn bundle_size(&self, now: Timestamp, track: Track, last: Attempt) -> Option<usize> {
        let (waiting, room) = (self.intake.waiting(track, last), self.room(now, last));
        let bundles = self.intake.most_unanswered().clamp(BUNDLES_PER_WINDOW / 2, BUNDLES_PER_WINDOW);
        let share = self.window.size(now, last).div_ceil(bundles);
        (waiting > 0 && room >= share.min(waiting).clamp(1, track.full_bundle()))
            .then(|| waiting.min(share.min(room) + share.min(OVERDRAFT)))
    }

    /// The last kind of attempt for which a bundle is cut.
    fn last_served(&self, now: Timestamp) -> Attempt {
        let has_room = |&copy: &Attempt| !self.collector.is_behind_with_copies() && self.room(now, copy) > 0;
        [Attempt::Backlog, Attempt::Retry].into_iter().find(has_room).unwrap_or(Attempt::First)
    }
}
