//! Decides whose bundles get their signatures checked, and when. Checking is nearly all of a validator's work,
//! so this is where one sender is kept from crowding out the rest.
//!
//! Senders take turns. Strangers can open any number of connections, so they share one budget and are never
//! batched with listed senders, whose batches a forgery would spoil. Whatever cannot be served in time is shed,
//! oldest first.
//!
//! Listed senders may queue the whole of a short stall. A relay stops feeding a validator that its quorum can do
//! without, so a long backlog from one means that the quorum is waiting for it, and it would only be sent again.

use std::collections::{BTreeMap, VecDeque};
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{Body, Bundle, BundleError, BundleRoot, KnownValid, Network, ValidBundle};

use super::Client;
use super::lane::Lane;
use super::suspects::Suspects;

/// How many payments fill a batch, by how many batches are being checked. A full one does not wait.
const FULL_BATCH: [usize; 4] = [384, 768, 1536, 2000];

/// Every bundle costs every reader a stamp, so it counts as at least this many payments.
const LEAST_COST: usize = 16;

/// How long a sender of a bad bundle is refused.
const PENALTY: Duration = Duration::from_secs(2);

/// Finding the forgery in a batch costs about this many times what checking it did.
const FORGERY_COST: usize = 4;

/// Strangers have a small budget, so what they queue beyond these would only go stale.
const STRANGERS_PATIENCE: Duration = Duration::from_millis(400);
const STRANGERS_WAITING: usize = 65_536;

/// The most payments in an express batch, and so in a bundle that may go in one.
const EXPRESS_BATCH: usize = 128;

/// How much unused budget may be saved up.
const BURST: Duration = Duration::from_millis(250);

/// Who is answerable for a bundle.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Sender {
    /// A gateway or archive of the network file, by any number that tells them apart.
    Listed(usize),
    /// Anyone else.
    Stranger(Client),
}

/// A bundle that has not been looked at.
#[derive(Clone, Debug)]
pub struct Submission {
    /// Where the answer goes.
    pub client: Client,
    /// Whose quota it counts against.
    pub sender: Sender,
    /// Where it came from, which tells a forger's other links from an honest stranger's.
    pub address: IpAddr,
    /// The root that it is said to have.
    pub root: BundleRoot,
    /// Its payments.
    pub body: Body,
}

/// How much senders may ask.
#[derive(Clone, Copy, Debug)]
pub struct Quotas {
    /// The least time between two batches that are not full, while none is being checked.
    pub batch_interval: Duration,
    /// A listed sender's bundle that has waited this long is shed.
    pub patience: Duration,
    /// The most payments that may wait, for listed senders together. Each takes about 240 bytes.
    pub waiting_payments: usize,
    /// While this many checked payments wait for a seal, no more are checked. Checking goes on while the
    /// disk or the witness stalls, so that little is left to do afterwards.
    pub checked_payments: usize,
    /// The most bundles a second from one listed sender.
    pub listed_bundles_per_s: u32,
    /// The most payments a second from all strangers together.
    pub stranger_payments_per_s: u32,
}

impl Default for Quotas {
    fn default() -> Self {
        Self {
            batch_interval: Duration::from_millis(2),
            patience: Duration::from_secs(2),
            waiting_payments: 327_680,
            checked_payments: 131_072,
            listed_bundles_per_s: 2000,
            stranger_payments_per_s: 20_000,
        }
    }
}

/// The bundles waiting for their signatures to be checked.
pub struct Intake {
    quotas: Quotas,
    listed: Lane,
    strangers: Lane,
    /// For each listed sender and, under `None`, all strangers: the uptime up to which the budget is spent.
    spent_until: BTreeMap<Option<usize>, Duration>,
    refused_until: BTreeMap<Sender, Duration>,
    suspects: Suspects,
    last_batch_at: Option<Duration>,
    checking: usize,
    strangers_next: bool,
    shed: VecDeque<Submission>,
}

impl Submission {
    /// In payments. The length counts too, since the claimed count may be a lie.
    pub(super) fn cost(&self) -> usize {
        let claimed = self.body.claimed_count().min(tallyline_protocol::MAX_BUNDLE_PAYMENTS);
        claimed.max(self.body.0.len() / tallyline_protocol::MAX_PAYMENT_BYTES).max(LEAST_COST)
    }
}

/// Decodes a batch and checks all its signatures. This is the slow step, for a worker thread.
pub fn check_batch(
    network: &Network,
    known: &KnownValid,
    batch: &[Submission],
) -> Vec<Result<ValidBundle, BundleError>> {
    let decode = |sent: &Submission| Bundle::decode_as(network, sent.root, sent.body.clone()).map(Arc::new);
    let decoded: Vec<_> = batch.iter().map(decode).collect();
    let mut verdicts = known.verify_each(network, decoded.iter().flatten().cloned().collect()).into_iter();
    decoded
        .into_iter()
        .map(|bundle| bundle.and_then(|_| verdicts.next().expect("one for each bundle")))
        .collect()
}

impl Intake {
    /// An empty intake.
    pub fn new(quotas: Quotas) -> Self {
        Self {
            quotas,
            listed: Lane::default(),
            strangers: Lane::default(),
            spent_until: BTreeMap::new(),
            refused_until: BTreeMap::new(),
            suspects: Suspects::default(),
            last_batch_at: None,
            checking: 0,
            strangers_next: false,
            shed: VecDeque::new(),
        }
    }

    /// Whether more may be checked while this many checked payments wait for a seal.
    pub fn may_check(&self, checked_payments: usize) -> bool {
        checked_payments < self.quotas.checked_payments
    }

    /// Queues a bundle, or sheds it.
    pub fn handle_submission(&mut self, submission: Submission, uptime: Duration) {
        let refused = self.refused_until.get(&submission.sender).is_some_and(|&until| uptime < until);
        let (lane, limit) = match submission.sender {
            Sender::Stranger(_) if !refused => (&mut self.strangers, STRANGERS_WAITING),
            Sender::Listed(number) if !refused && self.ready_at(Some(number)) <= uptime => {
                self.spend(
                    Some(number),
                    Duration::from_secs(1) / self.quotas.listed_bundles_per_s.max(1),
                    uptime,
                );
                (&mut self.listed, self.quotas.waiting_payments)
            }
            _ => return self.shed.push_back(submission),
        };
        lane.push(submission, uptime);
        while lane.cost() > limit {
            self.shed.extend(lane.pop_from_longest());
        }
    }

    /// A bundle of `batch` was bad. Its sender is refused for a while.
    pub fn handle_bad_bundle(&mut self, sender: Sender, batch: &[Submission], uptime: Duration) {
        self.refused_until.retain(|_, until| uptime < *until);
        if self.refused_until.insert(sender, uptime + PENALTY).is_some() {
            return;
        }
        let lane = if let Sender::Listed(_) = sender { &mut self.listed } else { &mut self.strangers };
        self.shed.extend(std::iter::from_fn(|| lane.pop(sender)));
        if let Sender::Stranger(_) = sender {
            for sent in batch.iter().filter(|sent| sent.sender == sender) {
                self.charge_strangers(FORGERY_COST * sent.cost(), uptime);
                self.suspects.note_forgery(sent.address, uptime);
            }
        }
    }

    /// This many batches are being checked. The more there are, the shorter of CPU the validator is, and the longer
    /// the next one gathers: a large batch costs a quarter less for each payment than a small one.
    pub fn handle_checking(&mut self, batches: usize) {
        self.checking = batches.min(FULL_BATCH.len() - 1);
    }

    /// The uptime at which [`Self::poll_batch`] will next have a batch.
    pub fn deadline(&self) -> Option<Duration> {
        let (listed, strangers) = self.lane_deadlines();
        listed.into_iter().chain(strangers).min()
    }

    /// The next batch, if one is due. Call it only when a worker is free.
    pub fn poll_batch(&mut self, uptime: Duration) -> Option<Vec<Submission>> {
        self.handle_time(uptime);
        let (listed, strangers) = self.lane_deadlines();
        let due = |deadline: Option<Duration>| deadline.is_some_and(|deadline| deadline <= uptime);
        let for_strangers = due(strangers) && (self.strangers_next || !due(listed));
        if !for_strangers && !due(listed) {
            return None;
        }
        let batch = if for_strangers {
            self.take_from_strangers(uptime)
        } else {
            self.listed.take_batch(FULL_BATCH[self.checking])
        };
        if for_strangers {
            self.charge_strangers(batch.iter().map(Submission::cost).sum(), uptime);
        } else {
            self.last_batch_at = Some(uptime);
        }
        self.strangers_next = !for_strangers;
        Some(batch)
    }

    /// Sheds the bundles that have waited too long.
    pub fn handle_time(&mut self, uptime: Duration) {
        self.listed.shed_older(uptime.saturating_sub(self.quotas.patience), &mut self.shed);
        self.strangers.shed_older(uptime.saturating_sub(STRANGERS_PATIENCE), &mut self.shed);
        self.suspects.forget(uptime);
    }

    /// A bundle that will not be checked. Its sender is told to retry later.
    pub fn poll_shed(&mut self) -> Option<Submission> {
        self.shed.pop_front()
    }

    fn lane_deadlines(&self) -> (Option<Duration>, Option<Duration>) {
        let paced = self.last_batch_at.filter(|_| self.listed.cost() < FULL_BATCH[self.checking]);
        let interval = self.quotas.batch_interval * (1 << self.checking);
        let listed = paced.map_or(Duration::ZERO, |last| last + interval);
        let in_turn = (self.strangers.cost() > 0).then(|| self.ready_at(None));
        ((self.listed.cost() > 0).then_some(listed), in_turn.into_iter().chain(self.express_at()).min())
    }

    fn express_at(&self) -> Option<Duration> {
        self.suspects.express_at().filter(|_| self.next_for_express(EXPRESS_BATCH).is_some())
    }

    /// Of the strangers whose next bundle fits in `room`, the least suspect, and of those the one that asks least.
    fn next_for_express(&self, room: usize) -> Option<Sender> {
        let fitting = self.strangers.fronts().filter(|(sent, ..)| sent.cost() <= room);
        let ranks = fitting.map(|(sent, arrived, waiting)| {
            (self.suspects.contains(sent.address), waiting, arrived, sent.sender)
        });
        ranks.min().map(|(.., sender)| sender)
    }

    fn take_from_strangers(&mut self, uptime: Duration) -> Vec<Submission> {
        if self.express_at().is_none_or(|at| uptime < at) {
            return self.strangers.take_batch(FULL_BATCH[0]);
        }
        let (mut batch, mut cost) = (Vec::new(), 0);
        while let Some(sender) = self.next_for_express(EXPRESS_BATCH - cost) {
            batch.extend(self.strangers.pop(sender).inspect(|sent| cost += sent.cost()));
        }
        self.suspects.note_express(self.strangers_time((1 + FORGERY_COST) * cost), uptime);
        batch
    }

    fn ready_at(&self, budget: Option<usize>) -> Duration {
        self.spent_until.get(&budget).map_or(Duration::ZERO, |spent| spent.saturating_sub(BURST))
    }

    fn spend(&mut self, budget: Option<usize>, worth: Duration, uptime: Duration) {
        let spent = self.spent_until.entry(budget).or_default();
        *spent = uptime.max(*spent) + worth;
    }

    fn charge_strangers(&mut self, payments: usize, uptime: Duration) {
        self.spend(None, self.strangers_time(payments), uptime);
    }

    /// How long the strangers' budget takes to pay for this many payments.
    fn strangers_time(&self, payments: usize) -> Duration {
        Duration::from_secs(payments as u64) / self.quotas.stranger_payments_per_s.max(1)
    }
}
