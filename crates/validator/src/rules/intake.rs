//! Decides whose bundles get their signatures checked, and when. Checking is nearly all of a validator's work,
//! so this is where one sender is kept from crowding out the rest.
//!
//! Nothing is ever dropped for a client that is still there. A payment needs a whole quorum, so validators that each
//! shed a different bundle would waste all the work that the others did. The queue is bounded by each link's allotment
//! instead, and a sender that sees it grow sends less.
//!
//! Senders take turns. Strangers can open any number of connections, so they share one budget and are never
//! batched with listed senders, whose batches a forgery would spoil.
//!
//! A stranger can give each validator bundles of its own, and readers fetch only [`LONE_BYTES_PER_S`] of those for each log.
//! So strangers have a second budget, a little below that, for the bytes that they add to the log. A bundle is charged before
//! it is checked, and refunded if it is not logged. So noes that are logged beside a yes are paid for.
//!
//! Archives' proposals have a queue of their own. While it and the others are both busy, each gets half of the work, so neither a
//! flood of payments keeps a split vote from ending, nor a lying archive new payments from being checked.

use std::collections::BTreeMap;
use std::net::IpAddr;
use std::time::Duration;

use tallyline_protocol::{BatchLibrary, BundleRoot, LONE_BYTES_PER_S, MAX_PAYMENT_BYTES, Vote};

use super::fair_queue::FairQueue;
use super::{Client, Pace, Sender, Submission};

/// A batch takes at least this many payments, if so many wait. It is what gathers for one seal at the peak.
const FULL_BATCH: usize = 600;

/// The same for strangers. It is smaller, since a forgery spoils a whole batch and theirs are likelier.
const STRANGERS_BATCH: usize = 384;

/// A larger batch is a little cheaper for each payment, up to this size.
const LARGEST_BATCH: usize = 2000;

/// How many threads a queue is shared among, until [`Intake::handle_threads`] says how many are free.
const USUAL_THREADS: usize = 8;

/// How long the sender of a bad bundle is not served, and its address comes last among strangers. It makes spoiled
/// batches rare, and costs a gateway that was merely faulty little.
const PENALTY: Duration = Duration::from_secs(2);

/// Finding the forgery in a batch costs about this many times what checking it did.
const FORGERY_COST: usize = 4;

/// How many shares a listed sender with a long queue may get. A gateway judges the network's room by its own delay. With equal shares,
/// quiet gateways would see none, and their backlog would take the room that a busy one's new payments need.
const MOST_SHARES: usize = 4;

/// The most payments in an express batch, and so in a bundle that may go in one.
const EXPRESS_BATCH: usize = 128;

/// A queue of this many strangers' payments, or 0.4 s of their default budget, is long enough for express batches to start. The
/// threshold is a count and not a time: under a small budget a time would always be exceeded, and the small bundles of express
/// batches waste much of what they are charged.
const LONG_QUEUE: usize = 8192;

/// How much of their budget strangers may save up: enough for a wallet that fills its holes with a few full bundles.
const BURST: Duration = Duration::from_millis(250);

/// The bytes a second that strangers may add to the log. The rest of the readers' budget lets one that is behind catch up.
const LOG_BYTES_PER_S: u32 = (LONE_BYTES_PER_S / 8 * 7) as u32;

/// How much of that they may save up. With the batch that overdraws it, that is less than readers save up.
const LOG_BURST: Duration = Duration::from_secs(4);

/// How much is checked, and how soon.
#[derive(Clone, Copy, Debug)]
pub struct Quotas {
    /// The usual time between two batches. It is the seal interval, so that a bundle waits only once:
    /// what gathers for one seal is checked together, which is cheaper, and is sealed as soon as that is done.
    pub batch_interval: Duration,
    /// So many payments go to a free thread without waiting for that.
    pub due_payments: usize,
    /// While this many checked payments wait for a seal, no more are checked. Checking goes on while the
    /// disk or the witness stalls, so that little is left to do afterwards.
    pub checked_payments: usize,
    /// The most payments a second from all strangers together.
    pub stranger_payments_per_s: u32,
}

impl Default for Quotas {
    fn default() -> Self {
        Self {
            batch_interval: Pace::default().seal_interval,
            due_payments: FULL_BATCH,
            checked_payments: 65_536,
            stranger_payments_per_s: 20_000,
        }
    }
}

impl Quotas {
    /// A batch is due once its check would take about a seal interval. With the slower library, waiting for a full one would save a
    /// twentieth of the CPU and add 7 ms. See journal/validators/two-thirds.md.
    pub fn for_library(library: BatchLibrary) -> Self {
        match library {
            BatchLibrary::Commonware => Self::default(),
            BatchLibrary::Zebra => Self { due_payments: FULL_BATCH / 4, ..Self::default() },
        }
    }
}

/// The bundles waiting for their signatures to be checked.
pub struct Intake {
    quotas: Quotas,
    listed: FairQueue<Sender, Submission>,
    strangers: FairQueue<Sender, Submission>,
    proposals: FairQueue<Sender, Submission>,
    /// How much other work goes ahead of the next proposal, to match those before. It is negative while proposals are owed some.
    ahead_of_proposals: isize,
    /// The senders of bad bundles: until when, and what they have sent meanwhile.
    suspended: BTreeMap<Sender, (Duration, Vec<Submission>)>,
    /// Until when each address counts as a forger's. Each entry has cost a check, so the budget bounds their number.
    forgers: BTreeMap<IpAddr, Duration>,
    /// The uptime up to which the strangers' budget is spent, and the part of it that express batches may use.
    spent_until: Duration,
    express_spent_until: Duration,
    /// The uptime up to which their share of the log is spent.
    logged_until: Duration,
    /// The sizes of their bundles that have been charged for that, and not yet answered, in ascending order.
    unanswered: BTreeMap<(Client, BundleRoot), Vec<usize>>,
    last_batch_at: Option<Duration>,
    strangers_next: bool,
    /// How many threads are checking a batch, and how many more could.
    busy: usize,
    free: usize,
}

/// How long the strangers' share of the log takes to pay for this many bytes.
fn log_time(bytes: usize) -> Duration {
    Duration::from_secs(bytes as u64) / LOG_BYTES_PER_S
}

impl Intake {
    /// An empty intake.
    pub fn new(quotas: Quotas) -> Self {
        Self {
            quotas,
            listed: FairQueue::new(MOST_SHARES),
            strangers: FairQueue::new(1),
            proposals: FairQueue::new(1),
            ahead_of_proposals: 0,
            suspended: BTreeMap::new(),
            forgers: BTreeMap::new(),
            spent_until: Duration::ZERO,
            express_spent_until: Duration::ZERO,
            logged_until: Duration::ZERO,
            unanswered: BTreeMap::new(),
            last_batch_at: None,
            strangers_next: false,
            busy: 0,
            free: USUAL_THREADS,
        }
    }

    /// Whether more may be checked while this many checked payments wait for a seal.
    pub fn may_check(&self, checked_payments: usize) -> bool {
        checked_payments < self.quotas.checked_payments
    }

    /// Says how many of the validator's `threads` are checking a batch.
    pub fn handle_threads(&mut self, busy: usize, threads: usize) {
        (self.busy, self.free) = (busy, threads.saturating_sub(busy));
    }

    /// The cost of what is waiting to be checked.
    pub fn waiting(&self) -> usize {
        self.listed.cost() + self.strangers.cost() + self.proposals.cost()
    }

    /// Queues a bundle. The caller keeps each link within its allotment.
    pub fn handle_submission(&mut self, submission: Submission) {
        match self.suspended.get_mut(&submission.sender) {
            Some((_, held)) => held.push(submission),
            None => {
                let queue = match submission.sender {
                    Sender::Archive(_) if submission.proposal.is_some() => &mut self.proposals,
                    Sender::Archive(_) | Sender::Listed(_) => &mut self.listed,
                    Sender::Stranger(_) => &mut self.strangers,
                };
                queue.push(submission.sender, submission.cost(), submission)
            }
        }
    }

    /// A client's link has ended. A relay sends again, on its next link, whatever it still needs.
    pub fn handle_left(&mut self, client: Client, sender: Sender) {
        self.remove(sender, |sent| sent.client == client);
        self.suspended.entry(sender).and_modify(|(_, held)| held.retain(|sent| sent.client != client));
    }

    /// A bundle of `batch` was bad. Its sender is not served for a while.
    pub fn handle_bad_bundle(&mut self, sender: Sender, batch: &[Submission], uptime: Duration) {
        if self.suspended.contains_key(&sender) {
            return;
        }
        let held = self.remove(sender, |_| true);
        self.suspended.insert(sender, (uptime + PENALTY, held));
        if let Sender::Stranger(_) = sender {
            for sent in batch.iter().filter(|sent| sent.sender == sender) {
                self.charge_strangers(FORGERY_COST * sent.body.cost(), uptime);
                self.forgers.insert(sent.address, uptime + 2 * PENALTY);
            }
        }
    }

    /// A bundle has been answered or rejected, with this new vote if any.
    pub fn handle_answer(&mut self, client: Client, root: BundleRoot, vote: Option<&Vote>) {
        let Some(sizes) = self.unanswered.get_mut(&(client, root)) else { return };
        // A client can send several bodies under one root. So that it gains nothing by that, a logged vote uses up the largest
        // charge, and any other answer refunds the smallest.
        if vote.is_some_and(Vote::is_logged) {
            sizes.pop();
        } else {
            self.logged_until = self.logged_until.saturating_sub(log_time(sizes.remove(0)));
        }
        if sizes.is_empty() {
            self.unanswered.remove(&(client, root));
        }
    }

    /// The uptime at which to call [`Self::poll_batch`] next.
    pub fn deadline(&self) -> Option<Duration> {
        let resumptions = self.suspended.values().map(|&(until, _)| until);
        let proposals = (self.proposals.cost() > 0).then_some(Duration::ZERO);
        resumptions.chain(proposals).chain(self.listed_due()).chain(self.strangers_due()).min()
    }

    /// The next batch, if one is due. Call it only when a worker is free.
    pub fn poll_batch(&mut self, uptime: Duration) -> Option<Vec<Submission>> {
        self.forgers.retain(|_, until| uptime < *until);
        let resumed: Vec<_> = self.suspended.extract_if(.., |_, (until, _)| *until <= uptime).collect();
        resumed.into_iter().flat_map(|(_, (_, held))| held).for_each(|sent| self.handle_submission(sent));

        let [listed, strangers] =
            [self.listed_due(), self.strangers_due()].map(|due| due.is_some_and(|due| due <= uptime));
        let cost = |batch: &[Submission]| batch.iter().map(Submission::cost).sum::<usize>() as isize;
        if self.proposals.cost() > 0 && (self.ahead_of_proposals <= 0 || !(listed || strangers)) {
            let batch = self.proposals.take_batch(FULL_BATCH);
            self.ahead_of_proposals = self.ahead_of_proposals.min(0) + cost(&batch);
            return Some(batch);
        }
        let batch = self.take_for_first_round(listed, strangers, uptime)?;
        self.ahead_of_proposals = self.ahead_of_proposals.max(0) - cost(&batch);
        Some(batch)
    }

    /// A batch of the listed senders or of the strangers, in turn if both are due.
    fn take_for_first_round(
        &mut self,
        listed: bool,
        strangers: bool,
        uptime: Duration,
    ) -> Option<Vec<Submission>> {
        if strangers && (self.strangers_next || !listed) {
            self.strangers_next = false;
            let batch = self.take_from_strangers(uptime);
            self.charge_strangers(batch.iter().map(|sent| sent.body.cost()).sum(), uptime);
            batch.iter().for_each(|sent| self.charge_log(sent, uptime));
            return Some(batch);
        }
        listed.then(|| {
            (self.strangers_next, self.last_batch_at) = (true, Some(uptime));
            // A batch has only one thread, so a long queue is shared out, as long as what is left is due for the next.
            let share = self.due_payments(self.busy + 1).max(FULL_BATCH);
            let threads = (self.listed.cost() / share).min(self.free).max(1);
            self.listed.take_batch(self.listed.cost().div_ceil(threads).min(LARGEST_BATCH))
        })
    }

    /// A batch gathers once for each that is being checked. So the less time a validator has, the fewer and larger are its batches,
    /// and with them its seals. It needs no queue for that. See journal/validators/batches-that-clock-themselves.md.
    fn due_payments(&self, busy: usize) -> usize {
        (busy.max(1) * self.quotas.due_payments).min(LARGEST_BATCH)
    }

    fn batch_interval(&self) -> Duration {
        self.quotas.batch_interval * self.busy.max(1) as u32
    }

    fn remove(&mut self, sender: Sender, unwanted: impl Fn(&Submission) -> bool) -> Vec<Submission> {
        let queues = [&mut self.listed, &mut self.strangers, &mut self.proposals];
        queues.into_iter().flat_map(|queue| queue.remove(sender, &unwanted)).collect()
    }

    fn listed_due(&self) -> Option<Duration> {
        let paced = self.last_batch_at.filter(|_| self.listed.cost() < self.due_payments(self.busy));
        (self.listed.cost() > 0).then(|| paced.map_or(Duration::ZERO, |last| last + self.batch_interval()))
    }

    fn strangers_due(&self) -> Option<Duration> {
        let in_turn = (self.strangers.cost() > 0).then(|| self.checks_due().max(self.log_due()));
        in_turn.into_iter().chain(self.express_due()).min()
    }

    fn checks_due(&self) -> Duration {
        self.spent_until.saturating_sub(BURST)
    }

    fn log_due(&self) -> Duration {
        self.logged_until.saturating_sub(LOG_BURST)
    }

    /// Whether it is their share of the log that strangers wait for.
    fn is_log_short(&self) -> bool {
        self.log_due() > self.spent_until
    }

    /// Forgers run the strangers' budget into debt, one full bundle takes a second of their share of the log, and many links
    /// make a long queue. So in each case small bundles also have an express batch that does not wait. That is charged to the
    /// same budgets, and takes half of them at most, even if it is all forged.
    fn express_due(&self) -> Option<Duration> {
        let is_needed = !self.forgers.is_empty() || self.is_log_short() || self.strangers.cost() > LONG_QUEUE;
        (is_needed && self.next_for_express(EXPRESS_BATCH).is_some()).then_some(self.express_spent_until)
    }

    /// Of the strangers whose next bundle fits in `room`, the first in turn of the smallest, with forgers' addresses last.
    fn next_for_express(&self, room: usize) -> Option<Sender> {
        let fitting = self.strangers.fronts().filter(|(.., sent)| sent.body.cost() <= room);
        let ranks = fitting.map(|(turn, sender, sent)| {
            (
                self.forgers.contains_key(&sent.address),
                sent.body.0.len().div_ceil(MAX_PAYMENT_BYTES + 1),
                turn,
                sender,
            )
        });
        ranks.min().map(|(.., sender)| sender)
    }

    fn take_from_strangers(&mut self, uptime: Duration) -> Vec<Submission> {
        if self.express_due().is_none_or(|due| uptime < due) {
            // A small budget is spent in small batches, or its answers would come in lumps.
            return self
                .strangers
                .take_batch(STRANGERS_BATCH.min(1 + self.quotas.stranger_payments_per_s as usize / 32));
        }
        let (mut batch, mut cost) = (Vec::new(), 0);
        while let Some(sender) = self.next_for_express(EXPRESS_BATCH - cost) {
            batch.extend(self.strangers.pop(sender).inspect(|sent| cost += sent.body.cost()));
        }
        let bytes = if self.is_log_short() { batch.iter().map(|sent| sent.body.0.len()).sum() } else { 0 };
        self.express_spent_until =
            uptime + 2 * self.strangers_time((1 + FORGERY_COST) * cost).max(log_time(bytes));
        batch
    }

    fn charge_log(&mut self, sent: &Submission, uptime: Duration) {
        let (bytes, sizes) =
            (sent.body.0.len(), self.unanswered.entry((sent.client, sent.root)).or_default());
        sizes.insert(sizes.partition_point(|&size| size < bytes), bytes);
        self.logged_until = self.logged_until.max(uptime) + log_time(bytes);
    }

    fn charge_strangers(&mut self, payments: usize, uptime: Duration) {
        self.spent_until = self.spent_until.max(uptime) + self.strangers_time(payments);
    }

    /// How long the strangers' budget takes to pay for this many payments.
    fn strangers_time(&self, payments: usize) -> Duration {
        Duration::from_secs(payments as u64) / self.quotas.stranger_payments_per_s.max(1)
    }
}
