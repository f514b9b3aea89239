//! Ending an outage's backlog by the bundle: one decision and one message for each step, however many payments it has.
//!
//! A lot is judged by its own bundle's votes alone. That is safe whatever its payments' copies and rivals are, since validators check
//! a proposal's support. Each lot belongs to one archive, and the others take it up only once they have none of their own.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallyline_protocol::wire::{MAX_FRAME_BYTES, ToValidator};
use tallyline_protocol::{PaymentId, Positions, ProposalBuilder, Round, ValidatorSet};

use super::{FIRST_RETRY, NotYet, Proposer, has_no_repeats};
use crate::endings::lanes::{Lane, Lanes};
use crate::endings::step::Step;
use crate::endings::{Open, Transmit, Votes};

/// A step whose votes have not come by then is left to the payments' own cases.
const PATIENCE: Duration = Duration::from_secs(4);
/// And after this long it may be tried once more.
const REMEMBERED: Duration = Duration::from_secs(60);

/// Most of a bundle's payments: overdue transfers that are valid, and all have the same votes in it from the validators that are heeded.
#[derive(Clone, Copy, Debug)]
pub struct Lot<'a, K> {
    /// The caller's name for the bundle.
    pub key: K,
    /// The id of the bundle's first payment, by which all archives agree whose it is.
    pub name: PaymentId,
    /// One of the payments, with only those votes and no rivals.
    pub open: &'a Open,
    /// All of them.
    pub positions: &'a Positions,
    /// Those that have voted on any payment of the bundle.
    pub stampers: ValidatorSet,
}

/// A lot's payments must be considered one by one.
#[derive(Clone, Copy, Debug)]
pub struct NoProgress;

#[derive(Debug)]
pub(super) struct Lots<K> {
    /// The last step of each that has been sent, and when.
    sent: BTreeMap<K, (Round, Duration)>,
    /// Those that found no room in a lane.
    waiting: BTreeMap<Lane, BTreeSet<K>>,
    /// Other archives' lots, and until when this one is taken to be busy with its own.
    deferred: BTreeSet<K>,
    busy_until: Option<Duration>,
}

impl<K: Copy + Ord> Lots<K> {
    pub fn new() -> Self {
        Self { sent: BTreeMap::new(), waiting: BTreeMap::new(), deferred: BTreeSet::new(), busy_until: None }
    }

    /// Owners begin with their oldest, so those who help begin with the newest.
    pub fn poll_waiting(&mut self, lanes: &Lanes<K>, now: Duration) -> Option<K> {
        let own = self
            .waiting
            .iter_mut()
            .filter(|(lane, _)| lanes.has_room(**lane))
            .find_map(|(_, all)| all.pop_first());
        let is_idle =
            self.busy_until.is_none_or(|until| until <= now) && self.waiting.values().all(BTreeSet::is_empty);
        own.or_else(|| (is_idle && lanes.has_room(Lane::Overdue)).then(|| self.deferred.pop_last())?)
    }

    pub fn forget(&mut self, now: Duration) {
        self.sent.retain(|_, &mut (_, at)| now < at + REMEMBERED);
    }
}

impl<K: Copy + Ord> Proposer<K> {
    /// How many validators' votes a lot can do without, and still get a quorum.
    pub fn spare_validators(&self) -> usize {
        let quorum = self.network.quorum();
        self.logs.live.len().saturating_sub(quorum.size()).min(quorum.byzantine())
    }

    /// The validators that it sends to.
    pub fn asked_validators(&self) -> ValidatorSet {
        self.logs.live
    }

    /// Like [`Self::consider`], for a lot.
    pub fn consider_lot<V: Votes>(
        &mut self,
        Lot { key, name, open, positions, stampers }: Lot<K>,
        votes: &mut V,
        now: Duration,
    ) -> Result<Result<Option<Duration>, NoProgress>, V::Error> {
        let Some(me) = self.me.filter(|_| self.has_quorum()) else { return Ok(Err(NoProgress)) };
        let (step @ Step { round, lane }, _) =
            Step::next(self.network.quorum(), self.logs, open, ValidatorSet::default());
        let last = self.lots.sent.get(&key).copied();
        if let Some((_, at)) = last.filter(|&(sent, _)| sent == round) {
            return Ok(if now < at + PATIENCE { Ok(Some(at + PATIENCE)) } else { Err(NoProgress) });
        }
        // A validator that stamped the bundle without voting on these payments has voted on other copies of them.
        // It would need to be shown those votes, so it is not asked.
        let to = self.logs.live - open.voted(round) - (stampers - open.voted(Round::FIRST));
        if self.lanes.is_out_of_pace(lane) || to.is_empty() {
            return Ok(Err(NoProgress));
        }
        let archives = self.network.file().archives.len();
        let busy_until = self.lots.busy_until.get_or_insert(now + FIRST_RETRY);
        if usize::from(name.0[0]) % archives == me {
            *busy_until = now + FIRST_RETRY;
        } else if last.is_none() && now < *busy_until {
            self.lots.deferred.insert(key);
            return Ok(Ok(None));
        }
        // Turns go by account, and a lot has many accounts. So it waits for the last archive's turn.
        let payer = &open.payment.terms.payer;
        let longest = (0..archives).map(|it| self.network.wait_for_turn(it, payer, round)).max();
        let ask = match self.ask_in_turn(open, step, longest, votes, now) {
            Ok(ask) if self.lanes.has_room(lane) => ask,
            Err(NotYet::Wait(wait)) => return Ok(Ok(Some(now + wait))),
            Ok(_) | Err(NotYet::Room) => {
                self.lots.waiting.entry(lane).or_default().insert(key);
                return Ok(Ok(None));
            }
        };
        let Some(bundle) = votes.bundle()?.filter(|it| has_no_repeats(it)) else {
            return Ok(Err(NoProgress));
        };
        self.lots.sent.insert(key, (round, now));
        if round == Round::FIRST {
            self.lanes.submit(lane, &bundle, to, now);
        } else {
            // Votes on the proposal's own bundle serve all its payments.
            let mut proposal = ProposalBuilder::new(round, &bundle);
            votes.begin_proposal();
            positions.iter().for_each(|index| proposal.ask(index, ask.choice));
            ask.shown().try_for_each(|shown| votes.show(shown, &mut proposal))?;
            if proposal.bytes() > MAX_FRAME_BYTES {
                return Ok(Err(NoProgress));
            }
            let message = ToValidator::Propose(Box::new(proposal.finish()));
            self.lanes.send(lane, &bundle, Transmit { to, message }, now);
        }
        Ok(Ok(Some(now + PATIENCE)))
    }
}
