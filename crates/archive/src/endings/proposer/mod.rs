//! The state machine that asks validators for votes until the logs have ended every payment.
//!
//! Safety depends on nothing here, since validators check a proposal's support. Turns, and backing one of any two rivals, only
//! see to it that a round does end the payment.

mod backed;
mod lots;
mod turn;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::wire::{Answer, Refusal, ToValidator};
use tallyline_protocol::{
    Account, Bundle, Choice, HEARTBEAT, Kind, MAX_ISSUED_AHEAD, Network, Payment, PaymentId, Round, Tally,
    Terms, Timestamp, ValidatorIndex, ValidatorSet,
};

use self::backed::Backed;
use self::lots::Lots;
pub use self::lots::{Lot, NoProgress};
use self::turn::{Turn, Waits};
use super::lanes::{Lane, Lanes};
use super::proposals::{self, Ask};
use super::step::{Logs, Step};
use super::{Case, Open, Transmit, Votes};
use crate::turns::Sponsors;

/// A step that has brought too few votes is repeated after this, and then after twice as long each time.
const FIRST_RETRY: Duration = Duration::from_secs(1);
const LONGEST_RETRY: Duration = Duration::from_secs(8);
/// By then the votes that were asked for are usually in the logs. They may be on another bundle than the case's.
const VOTES_DUE: Duration = Duration::from_millis(250);
/// An account that has lately had so many payments sent goes on in [`Lane::Floods`]. Its count halves every second.
const FLOOD: usize = 64;

/// Decides what an archive sends to validators. `K` names a bundle, and times are on any steady clock.
#[derive(Debug)]
pub struct Proposer<K> {
    network: Arc<Network>,
    /// The archive's position in the network file. One that is not listed may not propose.
    me: Option<usize>,
    logs: Logs,
    /// When it first considered a case with the present quorum.
    quorum_since: Option<Duration>,
    lanes: Lanes<K>,
    lots: Lots<K>,
    waits: Waits,
    /// How many disputed payments of each account have been sent lately.
    disputed: BTreeMap<Account, usize>,
    /// The payments that have been sent lately. The lanes' pace bounds their number.
    attempts: BTreeMap<PaymentId, Attempt>,
    /// Those of them for which a yes was proposed.
    backed: BTreeMap<(Account, Round), Backed>,
    /// For some of them, who has refused for too many holes, and who for a floor.
    refusers: BTreeMap<PaymentId, (ValidatorSet, ValidatorSet)>,
    stranded: VecDeque<PaymentId>,
    forget_at: Duration,
}

/// Why a step is not taken now.
enum NotYet {
    Wait(Duration),
    /// Its lane must first have room.
    Room,
}

#[derive(Clone, Copy, Debug)]
struct Attempt {
    step: Step,
    choice: Choice,
    sent_at: Duration,
    retry_after: Duration,
}

impl<K: Copy + Ord> Proposer<K> {
    /// For the archive at position `me` of the network file.
    pub fn new(network: Arc<Network>, me: Option<usize>) -> Self {
        let logs = Logs { live: ValidatorSet::all(network.quorum()), time: Timestamp::ZERO };
        let (attempts, backed, refusers, stranded, forget_at) = Default::default();
        Self {
            network,
            me,
            logs,
            quorum_since: None,
            lanes: Lanes::new(),
            lots: Lots::new(),
            waits: Waits::new(),
            disputed: BTreeMap::new(),
            attempts,
            backed,
            refusers,
            stranded,
            forget_at,
        }
    }

    /// The list of archives as it is now, and this one's position in it. Validators give turns by that.
    pub fn handle_listing(&mut self, network: Arc<Network>, me: Option<usize>) {
        (self.network, self.me) = (network, me);
    }

    /// Says which logs are arriving and up to date, and the time that a quorum of them has passed. Nothing is sent without a
    /// quorum. Returns true when one is back, and then every case is to be considered again.
    pub fn handle_logs(&mut self, live: ValidatorSet, time: Timestamp) -> bool {
        let had_quorum = self.has_quorum();
        self.logs = Logs { live, time };
        let is_back = self.has_quorum() && !had_quorum;
        self.quorum_since.take_if(|_| is_back);
        if is_back {
            self.lots = Lots::new();
        }
        self.attempts.values_mut().take_while(|_| is_back).for_each(|it| it.retry_after = Duration::ZERO);
        is_back
    }

    /// Takes the steps that are due for a bundle's open payments. Returns when to consider it again at the latest, unless
    /// [`Self::poll_waiting`] or [`Self::handle_logs`] will say so.
    pub fn consider<V: Votes>(
        &mut self,
        case: Case<K>,
        votes: &mut V,
        now: Duration,
    ) -> Result<Option<Duration>, V::Error> {
        if !self.has_quorum() {
            return Ok(None);
        }
        let quorum_for = now.saturating_sub(*self.quorum_since.get_or_insert(now));
        let (mut due, mut waits) = (BTreeMap::<Step, Vec<Ask>>::new(), Vec::new());
        for open in case.open.iter().filter(|open| open.payment.terms.kind() != Kind::Old) {
            let (Terms { issued_at, deadline, .. }, time) = (open.payment.terms, self.logs.time);
            // Put off a payment that is dated too far ahead, since validators would refuse it. A liar's may be dated years ahead.
            if time > Timestamp::ZERO && issued_at > time + MAX_ISSUED_AHEAD {
                // Wait no longer than the quorum has lasted, since the logs' time may leap forward soon after an outage.
                waits.push(issued_at.since(time + MAX_ISSUED_AHEAD).min(quorum_for).max(HEARTBEAT));
                continue;
            }
            waits.extend((time <= deadline).then(|| deadline.since(time) + HEARTBEAT));
            let holes = self.refusers.get(&open.id).map(|&(holes, _)| holes).unwrap_or_default();
            let (step, patience) = Step::next(self.network.quorum(), self.logs, open, holes);
            let (payer, sponsors) = (open.payment.terms.payer, open.sponsors(self.network.quorum()));
            let lane = self.lane(step, &payer);
            match self.ask(open, step, case.since + patience, votes, now) {
                Err(NotYet::Wait(wait)) => waits.push(wait),
                Err(NotYet::Room) => self.lanes.wait(lane, case.key, sponsors),
                Ok(_) if !self.lanes.admit(lane, case.key, sponsors, now) => {}
                Ok(ask) => {
                    if step.lane == Lane::Disputes {
                        *self.disputed.entry(payer).or_default() += 1;
                    }
                    waits.push(self.remember(&ask, step, now).next_look(now));
                    due.entry(step).or_default().push(ask);
                }
            }
        }
        due.into_iter().try_for_each(|(step, asks)| self.send(step, asks, votes, now))?;
        Ok(waits.into_iter().min().map(|wait| now + wait))
    }

    /// Takes a payment that has no yes in the logs, and whose sender wants a proof. Validators log their noes to such a payment
    /// only if an archive sends it. One that nobody has voted against is left alone until a quorum of the logs has passed its
    /// deadline, or asking about it could pay it.
    pub fn hand_in(&mut self, payment: Payment, tally: &Tally, now: Duration) {
        let (id, step) = (payment.id(&self.network), Step { round: Round::FIRST, lane: Lane::Lookups });
        let to = self.logs.live - tally.voters(Round::FIRST, Choice::No);
        if self.has_quorum()
            && payment.terms.kind() == Kind::Transfer
            && (tally.counts().any(|count| count.no > 0) || self.logs.time > payment.terms.deadline)
            && !to.is_empty()
            && self.lanes.has_room_for(step.lane, &payment.terms.payer)
            && self.attempts.get(&id).is_none_or(|last| last.retry_at() <= now)
        {
            self.note_attempt(id, step, Choice::No, now);
            self.lanes.gather(step.lane, id, payment, to);
        }
    }

    /// Takes a validator's answer to a bundle or a proposal. Its votes come in its log.
    pub fn handle_answer(&mut self, validator: ValidatorIndex, answer: &Answer) {
        let Some(ids) = self.lanes.handle_answer(validator, &answer.bundle) else { return };
        let quorum = self.network.quorum();
        for (position, refusal) in &answer.refusals {
            let is_open =
                |id: &&PaymentId| self.attempts.get(id).is_some_and(|it| it.step.lane != Lane::Lookups);
            let Some(&id) = ids.get(usize::from(*position)).filter(is_open) else { continue };
            match refusal {
                Refusal::TooManyHoles(_) => _ = self.refusers.entry(id).or_default().0.insert(validator),
                Refusal::BelowFloor => {
                    let (_, floors) = self.refusers.entry(id).or_default();
                    if floors.insert(validator) && floors.len() == quorum.validators() - quorum.size() + 1 {
                        self.stranded.push_back(id);
                    }
                }
                // A ballot with fewer payments will have room.
                Refusal::BallotFull => {
                    _ = self.attempts.entry(id).and_modify(|it| it.retry_after = VOTES_DUE)
                }
                // Its clock is slow, and it was shown no vote of its own. Backing off would miss the turn.
                Refusal::OutOfTurn => {
                    _ = self
                        .attempts
                        .entry(id)
                        .and_modify(|it| it.retry_after = it.retry_after.min(FIRST_RETRY))
                }
                _ => {}
            }
        }
    }

    /// Whether it is worth considering more of what an outage has left.
    pub fn has_room_for_backlog(&self) -> bool {
        self.lanes.has_room(Lane::Overdue)
    }

    /// Whether it is worth looking up a case's confirmed payments. If not, [`Self::poll_waiting`] will say when.
    pub fn admit_confirmed(&mut self, case: K, now: Duration) -> bool {
        self.lanes.admit(Lane::Confirmed, case, Sponsors::MANY, now)
    }

    /// A case that found no room, and is to be considered again now.
    pub fn poll_waiting(&mut self, now: Duration) -> Option<K> {
        self.lanes.poll_waiting(&Lane::ALL, now).or_else(|| self.lots.poll_waiting(&self.lanes, now))
    }

    /// The same among the most urgent: split votes on payments that are not overdue.
    pub fn poll_waiting_dispute(&mut self, now: Duration) -> Option<K> {
        self.lanes.poll_waiting(&[Lane::Disputes], now)
    }

    /// The archive's position in the network file.
    pub fn position(&self) -> Option<usize> {
        self.me
    }

    /// The next message to send. Call it at least every few tens of milliseconds.
    pub fn poll_transmit(&mut self, now: Duration) -> Option<Transmit> {
        self.forget(now);
        self.lanes.poll_transmit(&self.network, now)
    }

    /// An open payment that can get no quorum, because its bank has set a floor that it had no right to.
    pub fn poll_stranded(&mut self) -> Option<PaymentId> {
        self.stranded.pop_front()
    }

    fn has_quorum(&self) -> bool {
        self.logs.live.len() >= self.network.quorum().size()
    }

    fn lane(&self, step: Step, payer: &Account) -> Lane {
        let is_flood =
            step.lane == Lane::Disputes && self.disputed.get(payer).is_some_and(|&sent| sent >= FLOOD);
        if is_flood { Lane::Floods } else { step.lane }
    }

    /// What to ask in this step.
    fn ask<'a>(
        &mut self,
        open: &'a Open,
        step: Step,
        earliest: Duration,
        votes: &impl Votes,
        now: Duration,
    ) -> Result<Ask<'a>, NotYet> {
        if now < earliest {
            return Err(NotYet::Wait(earliest - now));
        }
        if let Some(last) =
            self.attempts.get(&open.id).filter(|last| last.step == step && now < last.retry_at())
        {
            return Err(NotYet::Wait(last.next_look(now)));
        }
        let wait = self.me.map(|me| self.network.wait_for_turn(me, &open.payment.terms.payer, step.round));
        self.ask_in_turn(open, step, wait, votes, now)
    }

    /// The same, once the step is due. An archive that may not propose has no `wait` for its turn.
    fn ask_in_turn<'a>(
        &mut self,
        open: &'a Open,
        step @ Step { round, .. }: Step,
        wait: Option<Duration>,
        votes: &impl Votes,
        now: Duration,
    ) -> Result<Ask<'a>, NotYet> {
        if (self.logs.live - open.voted(round)).is_empty() {
            return Err(NotYet::Wait(LONGEST_RETRY));
        }
        let Some(before) = round.previous() else {
            return Ok(Ask { open, choice: Choice::Yes, support: Vec::new() });
        };
        let (wait, choice) = wait.zip(self.choose(open, round)).ok_or(NotYet::Wait(LONGEST_RETRY))?;
        let mut support = proposals::support(self.network.quorum(), open, before, choice, votes);
        if !wait.is_zero() {
            let mut times: Vec<_> = support.iter().flat_map(|&shown| votes.sealed_at(shown)).collect();
            let middle = times.len() / 2;
            let by_logs = (*times.select_nth_unstable(middle).1 + wait).since(self.logs.time);
            let has_room = self.lanes.has_room(self.lane(step, &open.payment.terms.payer));
            // Archives share out what an outage has left by starting at different points of it.
            let turn = if step.lane == Lane::Overdue && by_logs.is_zero() {
                Turn::Come
            } else {
                self.waits.turn((open.id, round), wait, has_room, by_logs, now).ok_or(NotYet::Room)?
            };
            match turn {
                // Look again soon: another archive's proposal may split this round, and the next may be this archive's.
                Turn::After(left) => return Err(NotYet::Wait(left.clamp(HEARTBEAT, FIRST_RETRY))),
                Turn::Come => {}
                Turn::ComeByOwnVotes => support.extend(proposals::others(open, before, &support, votes)),
            }
        }
        Ok(Ask { open, choice, support })
    }

    fn choose(&self, open: &Open, round: Round) -> Option<Choice> {
        let quorum = self.network.quorum();
        let has_support = |choice| {
            round.previous().is_some_and(|it| open.tally.voters(it, choice).len() >= quorum.support())
        };
        let last = self.attempts.get(&open.id).filter(|last| last.step.round == round);
        if let Some(choice) = last.map(|last| last.choice).filter(|&choice| has_support(choice)) {
            return Some(choice);
        }
        let (claim, backed) =
            (open.payment.terms.claim(), self.backed.get(&(open.payment.terms.payer, round)));
        let rival_is_backed = backed.is_some_and(|backed| backed.has_rival(open.id, &claim));
        // If another archive has begun this round, or this one did before a restart, follow that choice. The other choice would
        // split the round.
        let [yeses, noes] = [Choice::Yes, Choice::No].map(|choice| open.tally.voters(round, choice).len());
        let begun = if yeses > noes && !rival_is_backed { Choice::Yes } else { Choice::No };
        if yeses.max(noes) > quorum.byzantine() && has_support(begun) {
            return Some(begun);
        }
        open.tally.proposal(quorum, round, rival_is_backed)
    }

    fn remember(&mut self, Ask { open, choice, .. }: &Ask, step: Step, now: Duration) -> Attempt {
        let is_backed = |last: &Attempt| (last.step.round, last.choice) == (step.round, Choice::Yes);
        if step.round != Round::FIRST
            && *choice == Choice::Yes
            && !self.attempts.get(&open.id).is_some_and(is_backed)
        {
            let backed = self.backed.entry((open.payment.terms.payer, step.round)).or_default();
            backed.push(open.id, open.payment.terms.claim());
        }
        self.note_attempt(open.id, step, *choice, now)
    }

    fn note_attempt(&mut self, id: PaymentId, step: Step, choice: Choice, now: Duration) -> Attempt {
        let last = self.attempts.get(&id).filter(|last| last.step == step);
        let retry_after =
            last.map_or(FIRST_RETRY, |last| (2 * last.retry_after).clamp(FIRST_RETRY, LONGEST_RETRY));
        let attempt = Attempt { step, choice, sent_at: now, retry_after };
        self.attempts.insert(id, attempt);
        attempt
    }

    fn send<V: Votes>(
        &mut self,
        step @ Step { round, .. }: Step,
        mut asks: Vec<Ask>,
        votes: &mut V,
        now: Duration,
    ) -> Result<(), V::Error> {
        // A message counts as a flood if most of it is.
        let flooding =
            asks.iter().filter(|ask| self.lane(step, &ask.open.payment.terms.payer) == Lane::Floods);
        let lane = if 2 * flooding.count() >= asks.len() { Lane::Floods } else { step.lane };
        let to = asks
            .iter()
            .fold(ValidatorSet::default(), |to, ask| to | (self.logs.live - ask.open.voted(round)));
        if lane.pace().is_some() {
            asks.iter().for_each(|ask| self.lanes.gather(lane, ask.open.id, ask.open.payment, to));
            return Ok(());
        }
        // Readers hold the case's own bundle already, and its votes need no paths. But validators log the whole
        // body again, so it is used only if most of its payments are asked about.
        let is_worth_using =
            |bundle: &Arc<Bundle>| 2 * asks.len() > bundle.ids().len() && has_no_repeats(bundle);
        let bundle = votes.bundle()?.filter(is_worth_using).unwrap_or_else(|| {
            asks.sort_by_key(|ask| (ask.open.payment.terms.offset, ask.open.id));
            Arc::new(Bundle::new(&self.network, asks.iter().map(|ask| ask.open.payment).collect()))
        });
        if round == Round::FIRST {
            self.lanes.submit(lane, &bundle, to, now);
            return Ok(());
        }
        let positions: BTreeMap<_, _> = bundle.ids().iter().zip(0..).collect();
        for proposal in
            proposals::build(round, &bundle, asks.iter().map(|ask| (positions[&ask.open.id], ask)), votes)?
        {
            self.lanes.send(
                lane,
                &bundle,
                Transmit { to, message: ToValidator::Propose(Box::new(proposal)) },
                now,
            );
        }
        Ok(())
    }

    fn forget(&mut self, now: Duration) {
        if now < self.forget_at {
            return;
        }
        self.forget_at = now + FIRST_RETRY;
        self.attempts.retain(|_, attempt| now < attempt.retry_at() + 2 * FIRST_RETRY);
        self.lots.forget(now);
        self.waits.forget(now);
        self.disputed.values_mut().for_each(|sent| *sent /= 2);
        self.disputed.retain(|_, sent| *sent > 0);
        self.refusers.retain(|id, _| self.attempts.contains_key(id));
        self.stranded.retain(|id| self.attempts.contains_key(id));
        self.backed.retain(|_, backed| {
            backed.retain(|id| self.attempts.contains_key(id));
            !backed.is_empty()
        });
    }
}

/// Liars can stamp a bundle that has one payment twice, and honest validators reject it.
fn has_no_repeats(bundle: &Bundle) -> bool {
    BTreeSet::from_iter(bundle.ids()).len() == bundle.ids().len()
}

impl Attempt {
    fn retry_at(&self) -> Duration {
        self.sent_at + self.retry_after
    }

    /// How long until it is worth looking whether the votes have come, at ever longer intervals.
    fn next_look(&self, now: Duration) -> Duration {
        let until_retry = self.retry_at().saturating_sub(now);
        let is_hopeful = self.retry_after == FIRST_RETRY && self.step.lane != Lane::Confirmed;
        if is_hopeful {
            until_retry.min(VOTES_DUE.max(now.saturating_sub(self.sent_at)))
        } else {
            until_retry
        }
    }
}
