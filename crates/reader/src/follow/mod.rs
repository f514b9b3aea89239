//! Following every validator's log.
//!
//! The follower yields each log's records in sequence, and each only after every bundle that it names. So a
//! consumer that moves a head on each record never moves it past a payment that it does not hold.
//!
//! While the reader is behind, the logs are read in step. Otherwise the quickest validator's whole history
//! would arrive first, and the consumer would have to keep all of it pending.

mod bodies;
mod chain;
mod charges;
mod checks;
mod held;
mod source;
mod supply;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::wire::{Answer, FromValidator, Greeting, Start, ToValidator};
use tallyline_protocol::{
    Bundle, Evidence, MAX_ISSUED_AHEAD, Network, Record, Seal, Sequence, Timestamp, ValidatorIndex,
    VerifiedRecord,
};

use self::bodies::Bodies;
use self::chain::{Chain, Link};
use self::checks::Ticket;
pub(crate) use self::checks::{Checks, Verdicts};
use crate::{Begin, Options};

/// How far a log is read beyond the point that a quorum has reached.
const LEAD: Duration = Duration::from_millis(500);

/// What a [`Follower`] yields.
#[derive(Clone, Debug)]
pub enum Followed {
    /// A bundle that some validator stamped. Its payments' signatures are not checked. It comes before any
    /// record that names it, and comes again only if it was released or is very old.
    Bundle(Arc<Bundle>),
    /// The next record of its validator's log. If it breaks the chain or turns time back, evidence says so.
    Record(Arc<VerifiedRecord>),
    /// The seal of a record that is being jumped over, with [`Options::skip_holes`]. It holds, and so does any gap
    /// that it declares, but its votes will never be yielded, so it must not move a head.
    Passed(Box<Seal>),
    /// A broken link or a reversed time, once for each kind and validator.
    Evidence(Box<Evidence>),
    /// The validator no longer has the record that is needed next; its oldest is this one. Unless
    /// [`Options::skip_holes`] is set, its log waits for [`Follower::resume_after`], and this repeats.
    Pruned(ValidatorIndex, Sequence),
    /// A validator's answer to a bundle that was sent to it.
    Answer(ValidatorIndex, Box<Answer>),
}

/// How far one validator's log has been followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// Whether the validator has welcomed the reader on a link that is still up.
    pub connected: bool,
    /// Whether it is known to have a good deal more than has been taken, or has not been heard from yet.
    pub behind: bool,
    /// The last seal taken.
    pub taken: Option<Seal>,
}

/// Follows all validators, with no I/O. Feed it with `handle_*`, then call [`Self::handle_timeout`], which
/// does the work in batches, then drain both `poll_*`. With no input, call it every [`Self::TICK`].
#[derive(Debug)]
pub struct Follower {
    network: Arc<Network>,
    skip_holes: bool,
    chains: Vec<Chain>,
    bodies: Bodies,
    unchecked: VecDeque<(Ticket, Record)>,
    /// How many batches of records the driver is checking.
    checking: usize,
    /// No record made later than this is looked at for now.
    until: Timestamp,
    accused: BTreeSet<(ValidatorIndex, &'static str)>,
    transmits: VecDeque<(ValidatorIndex, ToValidator)>,
    followed: VecDeque<Followed>,
}

impl Follower {
    /// The longest that a driver should leave between two calls of [`Self::handle_timeout`].
    pub const TICK: Duration = Duration::from_millis(10);

    /// A follower with no links yet. `now`, here and below, need only be steady, not right.
    pub fn new(network: Arc<Network>, options: &Options, now: Timestamp) -> Self {
        let start = match options.begin {
            Begin::Oldest | Begin::After(_) => Start::At(Sequence(0)),
            Begin::Horizon(horizon) => Start::Before(horizon - MAX_ISSUED_AHEAD),
            Begin::Newest => Start::Newest,
        };
        let mut follower = Self {
            skip_holes: options.skip_holes,
            chains: network.validators().map(|(validator, _)| Chain::new(validator, start, now)).collect(),
            bodies: Bodies::new(network.quorum(), options.lone_bytes_per_s),
            unchecked: VecDeque::new(),
            checking: 0,
            until: Timestamp::ZERO,
            accused: BTreeSet::new(),
            transmits: VecDeque::new(),
            followed: VecDeque::new(),
            network,
        };
        if let Begin::After(seals) = &options.begin {
            seals.iter().flatten().for_each(|seal| follower.resume_after(*seal, now));
        }
        follower
    }

    /// A link to `validator` is up. Any earlier one is taken to be gone.
    pub fn handle_connected(&mut self, validator: ValidatorIndex, now: Timestamp) {
        self.handle_disconnected(validator);
        let chain = &mut self.chains[validator.as_usize()];
        chain.link = Link::Greeted(now);
        let newest_seal = chain.accepted.map(|(seal, _)| seal);
        let greeting =
            Greeting { network: self.network.id(), newest_seal, newest_vote: None, submits: false };
        self.transmits.push_back((validator, ToValidator::Greeting(Box::new(greeting))));
    }

    /// The link to `validator` is gone.
    pub fn handle_disconnected(&mut self, validator: ValidatorIndex) {
        self.chains[validator.as_usize()].link = Link::Down;
        self.bodies.source(validator).set_link(None);
        self.transmits.retain(|(to, _)| *to != validator);
    }

    /// Whether there is room for another record of `validator`. One that comes regardless is dropped and
    /// asked for again later, which is safe but slow.
    pub fn wants_records(&self, validator: ValidatorIndex) -> bool {
        self.chains[validator.as_usize()].has_room(self.is_catching_up())
    }

    /// Takes whatever `validator` sent.
    pub fn handle_message(&mut self, validator: ValidatorIndex, message: FromValidator, now: Timestamp) {
        let catching_up = self.is_catching_up();
        let chain = &mut self.chains[validator.as_usize()];
        match (chain.link, message) {
            (Link::Greeted(greeted_at), FromValidator::Welcome { first, next }) => {
                self.bodies.source(validator).set_link(Some(now.since(greeted_at)));
                let start = chain.welcomed(next, now);
                if !self.handle_pruned(validator, first, now) {
                    self.transmits.push_back((validator, ToValidator::Follow(start)));
                }
            }
            (Link::Up, FromValidator::Record(record)) if chain.receive(&record, catching_up, now) => {
                self.unchecked.push_back((chain.ticket(), *record));
            }
            (Link::Up, FromValidator::Pruned(first)) => _ = self.handle_pruned(validator, first, now),
            (Link::Up, FromValidator::Body(root, body)) => {
                if body.is_none() {
                    chain.denied(&root, now);
                }
                let bytes = body.as_ref().map_or(0, |body| body.0.len());
                let decode = || Bundle::decode_as(&self.network, root, body?).ok().map(Arc::new);
                let bundle = self.bodies.handle_body(validator, (root, bytes), decode, now);
                self.followed.extend(bundle.map(Followed::Bundle));
            }
            (Link::Up, FromValidator::Answer(answer)) => {
                self.followed.push_back(Followed::Answer(validator, answer));
            }
            _ => {}
        }
    }

    /// Takes a body that `validator` sent, and that the driver has found to have the root it was sent under.
    pub(crate) fn handle_bundle(&mut self, validator: ValidatorIndex, bundle: Arc<Bundle>, now: Timestamp) {
        let answer = (bundle.root(), bundle.body().0.len());
        self.followed
            .extend(self.bodies.handle_body(validator, answer, || Some(bundle), now).map(Followed::Bundle));
    }

    /// Up to `limit` records for the driver to check. Their verdicts must come back in the order that they left.
    pub(crate) fn poll_checks(&mut self, limit: usize) -> Option<Checks> {
        let count = self.unchecked.len().min(limit);
        self.checking += usize::from(count > 0);
        (count > 0).then(|| Checks(self.unchecked.drain(..count).collect()))
    }

    pub(crate) fn handle_verdicts(&mut self, verdicts: Verdicts, now: Timestamp) {
        self.checking -= 1;
        for (Ticket { validator, stream }, verdict) in verdicts.0 {
            let chain = &mut self.chains[validator.as_usize()];
            let Ok(record) = verdict else {
                chain.reject(now);
                continue;
            };
            for evidence in chain.accept(stream, record, now) {
                if self.accused.insert((validator, evidence.kind())) {
                    self.followed.push_back(Followed::Evidence(Box::new(evidence)));
                }
            }
        }
    }

    /// Checks what has arrived, asks for what is missing, and takes every record that is complete.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        self.check_records(now);
        self.until = self.pace(now) + LEAD;
        let catching_up = self.is_catching_up();
        for chain in &mut self.chains {
            if let Some(sequence) = chain.way_out(now).filter(|_| self.skip_holes && !catching_up) {
                self.followed.extend(chain.jump_to(sequence).into_iter().map(Box::new).map(Followed::Passed));
                self.bodies.withdraw(chain.validator);
            }
            chain.look_ahead(&mut self.bodies, self.until, now);
            while let Some(record) = chain.take(&mut self.bodies, now) {
                self.followed.push_back(Followed::Record(record));
            }
        }
        // What has just been taken moves the pace, so the next bodies are fetched while the consumer is busy.
        self.until = self.pace(now) + LEAD;
        let catching_up = self.is_catching_up();
        for chain in &mut self.chains {
            chain.look_ahead(&mut self.bodies, self.until, now);
            let again = chain.handle_timeout(catching_up, now);
            self.transmits.extend(again.map(|start| (chain.validator, ToValidator::Follow(start))));
        }
        self.bodies.handle_timeout(catching_up, self.needs_debtors(now), now);
        for (validator, _) in self.network.validators() {
            let requests = std::mem::take(&mut self.bodies.source(validator).unsent);
            if !requests.is_empty() {
                self.transmits.push_back((validator, ToValidator::GetBodies(requests)));
            }
        }
    }

    /// The next message to send.
    pub fn poll_transmit(&mut self) -> Option<(ValidatorIndex, ToValidator)> {
        self.transmits.pop_front()
    }

    /// The next thing for the consumer.
    pub fn poll_followed(&mut self) -> Option<Followed> {
        self.followed.pop_front()
    }

    /// Sends a message of the consumer's own, if `validator` is connected.
    pub fn send(&mut self, validator: ValidatorIndex, message: ToValidator) {
        if self.progress(validator).connected {
            self.transmits.push_back((validator, message));
        }
    }

    /// How far `validator`'s log has been followed.
    pub fn progress(&self, validator: ValidatorIndex) -> Progress {
        let chain = &self.chains[validator.as_usize()];
        Progress { connected: chain.link == Link::Up, behind: chain.is_behind(), taken: chain.taken }
    }

    /// Whether logs that a quorum needs still have a backlog.
    pub fn is_catching_up(&self) -> bool {
        self.until < Timestamp(u64::MAX)
    }

    /// Whether a log that starts at `first` has lost what is needed next.
    fn handle_pruned(&mut self, validator: ValidatorIndex, first: Sequence, now: Timestamp) -> bool {
        let cut_off = self.chains[validator.as_usize()].is_cut_off_by(first);
        if cut_off {
            self.followed.push_back(Followed::Pruned(validator, first));
            if self.skip_holes {
                let passed = self.jump(validator, first, now);
                self.followed.extend(passed.into_iter().map(Box::new).map(Followed::Passed));
            }
        }
        cut_off
    }

    fn jump(&mut self, validator: ValidatorIndex, sequence: Sequence, now: Timestamp) -> Vec<Seal> {
        self.check_records(now);
        self.bodies.withdraw(validator);
        self.chains[validator.as_usize()].jump_to(sequence)
    }

    /// Checks what the driver has left unchecked, unless that would overtake what it is checking.
    fn check_records(&mut self, now: Timestamp) {
        if self.checking == 0
            && let Some(checks) = self.poll_checks(usize::MAX)
        {
            self.handle_verdicts(checks.run(&self.network), now);
        }
    }

    /// Whether the logs that are moving make a quorum only with those that have overspent on lone bundles.
    fn needs_debtors(&self, now: Timestamp) -> bool {
        let in_debt = |chain: &&Chain| self.bodies.is_in_debt(chain.validator);
        let moves = |chain: &&Chain| !in_debt(chain) && chain.position(self.until, now).is_some();
        let (moving, debtors) =
            (self.chains.iter().filter(moves).count(), self.chains.iter().filter(in_debt).count());
        (moving + 1..=moving + debtors).contains(&self.network.quorum().size())
    }

    /// The point that a quorum of logs has reached, or all that are moving if they are fewer. Up to n − α
    /// validators can therefore dawdle without holding up the rest.
    fn pace(&self, now: Timestamp) -> Timestamp {
        let mut positions: Vec<_> =
            self.chains.iter().filter_map(|chain| chain.position(self.until, now)).collect();
        let spare = positions.len().saturating_sub(self.network.quorum().size());
        if positions.is_empty() { Timestamp(u64::MAX) } else { *positions.select_nth_unstable(spare).1 }
    }
}
