//! Following every validator's log.
//!
//! The follower yields each log's records in sequence, and each only after every bundle that it names. So a
//! consumer that moves a head on each record never moves it past a payment that it does not hold, unless the
//! record was made before the start.
//!
//! It never moves the start, and never jumps over a later part of a log.
//! What a validator does not supply comes from an archive, and until then that log waits.

mod backfill;
mod bodies;
mod chain;
mod charges;
mod checks;
mod followed;
mod held;
mod losses;
mod pace;
mod source;
mod sources;
#[cfg(test)]
mod tests;
mod wanted;
mod window;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::wire::{FromArchive, FromValidator, Greeting, ToArchive, ToValidator};
use tallyline_protocol::{
    Body, Bundle, BundleRoot, Network, PaymentId, Record, Seal, Sequence, Sight, Timestamp, ValidatorIndex,
    ValidatorSet,
};

use self::backfill::{Backfill, Need};
use self::bodies::Bodies;
use self::chain::{Chain, Link};
use self::checks::{CheckQueue, Origin, Ticket};
pub(crate) use self::checks::{Checks, Verdicts};
pub use self::followed::{Followed, Progress, Respondent};
use self::pace::Pace;
pub(crate) use self::source::Peer;
use crate::options::{Begin, Options};
use crate::timing::{REQUEST_TIMEOUT, TICK};

/// Follows all validators, with no I/O. Feed it with `handle_*`, then call [`Self::handle_timeout`], which
/// does the work in batches, then drain both `poll_*`. With no input, call it every [`Self::TICK`].
#[derive(Debug)]
pub struct Follower {
    network: Arc<Network>,
    skip_holes: bool,
    sight: Sight,
    /// The validators that have veiled a body which was wanted whole.
    veilers: ValidatorSet,
    chains: Vec<Chain>,
    bodies: Bodies,
    backfill: Backfill,
    pace: Pace,
    /// When a quorum of logs was last arriving, or else the start.
    had_quorum_at: Timestamp,
    checks: CheckQueue,
    accused: BTreeSet<(ValidatorIndex, &'static str)>,
    transmits: VecDeque<(ValidatorIndex, ToValidator)>,
    followed: VecDeque<Followed>,
}

impl Follower {
    /// The longest that a driver should leave between two calls of [`Self::handle_timeout`].
    pub const TICK: Duration = TICK;

    /// A follower with no links yet. `now`, here and below, need only be steady, not right.
    pub fn new(network: Arc<Network>, options: &Options, now: Timestamp) -> Self {
        let (start, archives) = (options.begin.start(now), network.file().archives.len());
        let (validators, pace) = (network.quorum().validators(), Pace::new(network.quorum()));
        let mut follower = Self {
            skip_holes: options.skip_holes,
            sight: options.sight(&network),
            veilers: ValidatorSet::default(),
            chains: network
                .validators()
                .map(|(validator, _)| Chain::new(validator, pace.most_saved(), start, now))
                .collect(),
            bodies: Bodies::new(network.quorum(), archives, options),
            backfill: Backfill::new(archives, validators),
            pace,
            had_quorum_at: now,
            checks: CheckQueue::default(),
            accused: BTreeSet::new(),
            transmits: VecDeque::new(),
            followed: start.map(Followed::Start).into_iter().collect(),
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
        self.bodies.sources.get(Peer::Validator(validator)).set_link(None);
        self.transmits.retain(|(to, _)| *to != validator);
    }

    /// Whether there is room for another record of `validator`. One that comes regardless is dropped and
    /// asked for again later, which is safe but slow.
    pub fn wants_records(&self, validator: ValidatorIndex) -> bool {
        self.chains[validator.as_usize()].has_room()
    }

    /// Takes whatever `validator` sent.
    pub fn handle_message(&mut self, validator: ValidatorIndex, message: FromValidator, now: Timestamp) {
        let chain = &mut self.chains[validator.as_usize()];
        match (chain.link, message) {
            (Link::Greeted(greeted_at), FromValidator::Welcome { first, next }) => {
                self.bodies.sources.get(Peer::Validator(validator)).set_link(Some(now.since(greeted_at)));
                chain.welcomed(next, now);
                self.handle_pruned(validator, first, now);
            }
            (Link::Up, FromValidator::Record(record)) => self.handle_record(validator, *record, now),
            (Link::Up, FromValidator::Pruned(first)) => {
                chain.has_stream = false;
                self.handle_pruned(validator, first, now);
            }
            (Link::Up, FromValidator::Body(root, body)) => {
                if body.is_none() {
                    chain.denied(&root, now);
                }
                self.handle_body(Peer::Validator(validator), root, body, now);
            }
            (Link::Up, FromValidator::Lost(notice)) => {
                self.bodies.handle_loss(&self.network, Peer::Validator(validator), *notice, now);
            }
            (Link::Up, FromValidator::Answer(answer) | FromValidator::Voted(_, answer)) => {
                chain.owes_answer = false;
                self.followed.push_back(Followed::Answer(validator, answer));
            }
            (Link::Up, FromValidator::Rejected(..)) => chain.owes_answer = false,
            _ => {}
        }
    }

    /// Takes a body that `peer` sent, and that the driver has found to have the root it was sent under.
    pub(crate) fn handle_bundle(&mut self, peer: Peer, bundle: Arc<Bundle>, now: Timestamp) {
        let answer = (bundle.root(), bundle.body().0.len());
        self.followed
            .extend(self.bodies.handle_body(peer, answer, || Some(bundle), now).map(Followed::Bundle));
    }

    /// Makes room for links to `count` archives, if that is more than it has had.
    pub(crate) fn seat_archives(&mut self, count: usize) {
        self.backfill.seat_archives(count);
        self.bodies.sources.seat_archives(count);
    }

    /// A link to an archive, numbered as in the network file, is up or gone. Any earlier one is taken to be gone.
    pub fn set_archive_link(&mut self, archive: usize, is_up: bool) {
        self.backfill.set_link(archive, is_up);
        self.bodies.sources.get(Peer::Archive(archive)).set_link(is_up.then_some(Duration::ZERO));
    }

    fn respondent(&self, archive: usize) -> Respondent {
        Respondent { archive, caught_up_to: self.backfill.caught_up_to(archive) }
    }

    /// Takes whatever an archive sent.
    pub fn handle_archive_message(&mut self, archive: usize, message: FromArchive, now: Timestamp) {
        match message {
            FromArchive::Heads(heads)
                if self.backfill.handle_heads(archive, &heads, self.network.quorum()) =>
            {
                self.followed.push_back(Followed::Heads(
                    heads.into_iter().flatten().take(self.chains.len()).collect(),
                ));
            }
            FromArchive::Records(records) => self.backfill.handle_page(archive, records, now),
            FromArchive::Body(root, body) => self.handle_body(Peer::Archive(archive), root, body, now),
            FromArchive::Lost(notice) => {
                self.bodies.handle_loss(&self.network, Peer::Archive(archive), *notice, now)
            }
            FromArchive::Receipts(receipts, bodies) if self.backfill.handle_receipts(archive) => {
                self.followed.push_back(Followed::Receipts(self.respondent(archive), receipts, bodies));
            }
            FromArchive::Deaths(_, proofs) if self.backfill.handle_deaths(archive) => {
                self.followed.push_back(Followed::Deaths(proofs));
            }
            FromArchive::VeiledReceipts(receipts, bodies) if self.backfill.handle_receipts(archive) => {
                self.followed.push_back(match self.sight {
                    Sight::Veiled => Followed::VeiledReceipts(self.respondent(archive), receipts, bodies),
                    Sight::Whole => Followed::Receipts(self.respondent(archive), Vec::new(), Vec::new()),
                });
            }
            _ => {}
        }
    }

    /// Up to `limit` records for the driver to check. Their verdicts must come back in the order that they left.
    pub(crate) fn poll_checks(&mut self, limit: usize) -> Option<Checks> {
        self.checks.poll(limit)
    }

    pub(crate) fn handle_verdicts(&mut self, verdicts: Verdicts, now: Timestamp) {
        self.checks.out -= 1;
        for (Ticket { validator, stream, origin }, verdict) in verdicts.0 {
            let chain = &mut self.chains[validator.as_usize()];
            if let (Err(rejection), Origin::Archive(archive)) = (&verdict, origin) {
                self.backfill.handle_rejection(archive, validator, *rejection);
            }
            let Ok(record) = verdict else {
                chain.reject(origin, now);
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
        self.take_pages(now);
        self.check_records(now);
        self.pace.update(&self.chains, now);
        for chain in &mut self.chains {
            if let Some(sequence) =
                chain.skip_target(now).filter(|_| self.skip_holes && self.pace.backlog_at.is_none())
            {
                chain.jump_to(sequence);
                self.bodies.withdraw(chain.validator);
            }
            chain.look_ahead(&mut self.bodies, self.pace.fetch_until(), now);
            while let Some(record) = chain.take(&mut self.bodies, self.pace.until, now) {
                let notices = self.bodies.take_losses(chain.validator, record.header().sequence);
                self.followed.extend(notices.into_iter().map(Followed::Lost));
                self.followed.push_back(Followed::Record(record));
            }
        }
        // What has just been taken moves the pace, so the next bodies are fetched while the consumer is busy.
        self.pace.update(&self.chains, now);
        self.pace.end_turn(&mut self.chains, now);
        for chain in &mut self.chains {
            chain.look_ahead(&mut self.bodies, self.pace.fetch_until(), now);
            let again = chain.handle_timeout(now);
            self.transmits.extend(again.map(|start| (chain.validator, ToValidator::Follow(start))));
        }
        let needed_debtors = self.pace.needed_debtors(&self.chains, &self.bodies, now);
        if needed_debtors.is_some() {
            self.had_quorum_at = now;
        } else if now.since(self.had_quorum_at) >= REQUEST_TIMEOUT {
            self.bodies.sources.handle_outage(now);
        }
        self.bodies.handle_timeout(self.pace.backlog_at, needed_debtors.unwrap_or(0), now);
        for (peer, requests) in self.bodies.sources.take_requests() {
            match peer {
                Peer::Validator(validator) => {
                    self.transmits.push_back((validator, ToValidator::GetBodies(requests)))
                }
                Peer::Archive(archive) => {
                    let roots = requests.into_iter().map(|(_, root)| root).collect();
                    self.backfill.transmits.push_back((archive, ToArchive::Bodies(roots)));
                }
            }
        }
        let need = |validator: ValidatorIndex| {
            let chain = &self.chains[validator.as_usize()];
            Need { next: chain.request(), has_room: chain.has_room(), is_cut_off: chain.is_cut_off() }
        };
        self.backfill.handle_timeout(&self.network, need, now);
    }

    /// The next message to send to a validator.
    pub fn poll_transmit(&mut self) -> Option<(ValidatorIndex, ToValidator)> {
        self.transmits.pop_front()
    }

    /// The next message to send to an archive.
    pub fn poll_archive_transmit(&mut self) -> Option<(usize, ToArchive)> {
        self.backfill.transmits.pop_front()
    }

    /// Asks the next archive that is connected, and owes no such answer, for receipts. There may be none.
    pub fn ask_for_receipts(&mut self, ids: Vec<PaymentId>) {
        self.backfill.ask_for_receipts(ids);
    }

    /// Asks every archive that is connected, and owes no such answer, for proofs of death.
    pub fn ask_for_deaths(&mut self, ids: &[PaymentId]) {
        self.backfill.ask_for_deaths(ids);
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

    /// Submits a bundle to `validator`, unless it has yet to answer the last, or its vote may well be in the part of its
    /// log that is still to be read.
    pub fn submit(&mut self, validator: ValidatorIndex, bundle: &Bundle) {
        let chain = &mut self.chains[validator.as_usize()];
        if chain.link == Link::Up && !chain.is_behind() && !std::mem::replace(&mut chain.owes_answer, true) {
            self.transmits.push_back((validator, ToValidator::Submit(bundle.root(), bundle.body().clone())));
        }
    }

    /// Says whether the consumer is short of room for payments that lack a quorum. No log is then read far ahead of those
    /// that a quorum needs, even if they stand still.
    pub fn set_waits_for_quorum(&mut self, waits: bool) {
        self.pace.waits_for_quorum = waits;
    }

    /// How far `validator`'s log has been followed.
    pub fn progress(&self, validator: ValidatorIndex) -> Progress {
        self.chains[validator.as_usize()].progress()
    }

    /// Whether more validators than can be liars have veiled bodies that it needs whole. It can then get no further: the network has been
    /// closed since its file was written, or no longer lists its key.
    pub fn is_shut_out(&self) -> bool {
        self.veilers.len() > self.network.quorum().byzantine()
    }

    /// Whether logs that a quorum needs still have a backlog.
    pub fn is_catching_up(&self) -> bool {
        self.pace.backlog_at.is_some()
    }

    fn handle_body(&mut self, peer: Peer, root: BundleRoot, body: Option<Body>, now: Timestamp) {
        let bytes = body.as_ref().map_or(0, |body| body.0.len());
        let decode = || {
            let bundle = self.sight.decode_as(&self.network, root, body.clone()?).ok();
            if let (None, Peer::Validator(validator)) = (&bundle, peer)
                && Sight::Veiled.decode_as(&self.network, root, body?).is_ok()
            {
                self.veilers.insert(validator);
            }
            bundle.map(Arc::new)
        };
        self.followed.extend(self.bodies.handle_body(peer, (root, bytes), decode, now).map(Followed::Bundle));
    }

    fn handle_record(&mut self, validator: ValidatorIndex, record: Record, now: Timestamp) {
        let chain = &mut self.chains[validator.as_usize()];
        let Some(ticket) = chain.receive(&record, Origin::Validator, now) else {
            return chain.handle_unwanted(&record, now);
        };
        chain.heard(now);
        self.backfill.handle_supplied(validator);
        self.checks.waiting.push_back((ticket, record));
    }

    /// Takes what archives have sent, as far as there is room. A driver that checks records itself calls this first.
    pub(crate) fn take_pages(&mut self, now: Timestamp) {
        for validator in (0..).map(ValidatorIndex).take(self.chains.len()) {
            while self.wants_records(validator)
                && let Some((record, archive)) = self.backfill.poll_record(validator)
            {
                let chain = &mut self.chains[validator.as_usize()];
                if let Some(ticket) = chain.receive(&record, Origin::Archive(archive), now) {
                    self.checks.waiting.push_back((ticket, record));
                    self.backfill.handle_useful(validator);
                }
            }
        }
    }

    /// Notes that a log starts at `first`, and so may have lost what is needed next.
    fn handle_pruned(&mut self, validator: ValidatorIndex, first: Sequence, now: Timestamp) {
        let chain = &mut self.chains[validator.as_usize()];
        chain.retained_from = first;
        self.bodies.sources.get(Peer::Validator(validator)).retained_from = first;
        // A record that has been received may still wait for a body, which was pruned with it.
        if chain.progress().pruned {
            self.followed.push_back(Followed::Pruned(validator, first));
        }
        if self.skip_holes && chain.is_pruned() {
            self.jump(validator, first, now);
        }
    }

    fn jump(&mut self, validator: ValidatorIndex, sequence: Sequence, now: Timestamp) {
        self.check_records(now);
        self.bodies.withdraw(validator);
        self.chains[validator.as_usize()].jump_to(sequence);
    }

    /// Checks what the driver has left unchecked, unless that would overtake what it is checking.
    fn check_records(&mut self, now: Timestamp) {
        if self.checks.out == 0
            && let Some(checks) = self.poll_checks(usize::MAX)
        {
            self.handle_verdicts(checks.run(&self.network), now);
        }
    }
}

/// What a consumer with a disk tells the follower. A seal to resume after, and a body, are the consumer's word.
impl Follower {
    /// Goes on with a log after `seal`, which the consumer has checked and holds with all before it.
    pub fn resume_after(&mut self, seal: Seal, now: Timestamp) {
        let validator = seal.header.validator;
        self.jump(validator, seal.header.sequence.next(), now);
        let chain = &mut self.chains[validator.as_usize()];
        (chain.accepted, chain.taken) = (Some((seal, seal.header.hash(&self.network))), Some(seal));
    }

    /// Gives up on a log's records before `sequence`, which leaves a hole in it.
    pub fn skip_to(&mut self, validator: ValidatorIndex, sequence: Sequence, now: Timestamp) {
        self.jump(validator, sequence, now);
    }

    /// Roots that are needed and slow to come. A consumer with a disk may [`Self::hold`] them already.
    pub fn overdue(&self) -> Vec<BundleRoot> {
        self.bodies.overdue()
    }

    /// Fetches a bundle that `validator`'s seal `sequence` stamps, although that record has not come.
    pub fn fetch(&mut self, validator: ValidatorIndex, sequence: Sequence, root: BundleRoot, now: Timestamp) {
        self.bodies.want(root, validator, sequence, now);
    }

    /// Says that the consumer already has this bundle, so that it is neither fetched nor yielded.
    pub fn hold(&mut self, root: BundleRoot) {
        self.bodies.hold(root);
    }

    /// Says that the consumer has dropped this bundle, and needs it again if another record names it.
    pub fn let_go(&mut self, root: &BundleRoot) {
        self.bodies.let_go(root);
    }
}
