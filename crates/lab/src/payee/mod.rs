//! A full reader with a stopwatch. It stands for every payee at once: it learns of payments from the validators'
//! logs alone, and times each from its `issued_at`, which the fleet sets to when the payment was due.
//!
//! On another machine than the fleet's, the figures are off by the difference between the two clocks.

mod holding;
pub mod readers;
#[cfg(test)]
mod tests;

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use foldhash::{HashMap, HashSet};
use holding::Holding;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{Choice, Network, PaymentId, Receipt, Round, Timestamp, ValidatorIndex};
use tallyline_reader::{Event, Options, Reader, Seen};
use tokio::time::Interval;

use crate::clock::{self, second_of};
use crate::history::{self, Sampler, Stage, Writer};
use crate::nodes::Metered;
use crate::report::Watched;
use crate::workload::{Kind, ONWARD};

const SAMPLE_LAG_EVERY: Duration = Duration::from_millis(10);
/// A reader that has come no nearer to the fleet for this long is not going to.
const STUCK_AFTER: Duration = Duration::from_secs(15);
/// Time for late votes to narrow ranges, and for forks to be found.
const SETTLING: Duration = Duration::from_secs(1);
/// How long after a double spend's first vote its voters are recorded, and how often that is done.
const POLL_AFTER: Duration = Duration::from_secs(3);
const POLL_EVERY: Duration = Duration::from_millis(500);

/// What the fleet holds receipts for.
#[derive(Debug, Serialize, Deserialize)]
pub struct Goal {
    /// How many honest payments. A reader must confirm these from the logs alone.
    pub honest: u64,
    /// The receipts of double spends, for which a reader may need to be shown a liar's vote.
    pub rivals: Vec<Receipt>,
    /// The validators that lied. A reader must get every other vote by itself, unless its validator is down.
    pub liars: BTreeSet<u16>,
    /// The validators that may be down. A reader that has lost any other is itself at fault.
    pub struck: BTreeSet<u16>,
}

/// A running reader and what it has measured.
pub struct Payee {
    network: Arc<Network>,
    reader: Reader,
    history: Writer,
    sampler: Sampler,
    meter: Metered,
    ticks: Interval,
    /// Payments issued before this belong to some earlier load.
    since: Timestamp,
    past_perfect: Timestamp,
    /// How many honest payments of the fleet it has confirmed, and which double spends.
    honest: u64,
    rivals: HashSet<PaymentId>,
    /// The double spends that it has had a vote for.
    sighted: HashSet<PaymentId>,
    /// Those whose voters are still to be recorded, and from when.
    unpolled: VecDeque<(Timestamp, PaymentId)>,
    /// What it then held of those that it has not confirmed.
    holdings: HashMap<PaymentId, Holding>,
    /// How far each log had been taken at the last poll. The view can be a turn behind the newest heads.
    polled_heads: Arc<[Timestamp]>,
    watched: Watched,
}

impl Goal {
    /// So many honest payments, and nothing that a reader is to be shown.
    pub fn honest(honest: u64) -> Self {
        Self { honest, rivals: Vec::new(), liars: BTreeSet::new(), struck: BTreeSet::new() }
    }
}

impl Payee {
    /// Starts following. Needs a Tokio runtime.
    pub fn start(network: Arc<Network>, options: Options, history: Writer, sampler: Sampler) -> Self {
        Self {
            reader: Reader::start(network.clone(), options),
            polled_heads: network.validators().map(|_| Timestamp::ZERO).collect(),
            network,
            history,
            sampler,
            meter: Metered::start(std::process::id()),
            ticks: tokio::time::interval(SAMPLE_LAG_EVERY),
            since: clock::now(),
            past_perfect: Timestamp::ZERO,
            honest: 0,
            rivals: HashSet::default(),
            sighted: HashSet::default(),
            unpolled: VecDeque::new(),
            holdings: HashMap::default(),
            watched: Watched::default(),
        }
    }

    /// Takes the next events, or the next sample. Cancel-safe.
    pub async fn turn(&mut self) {
        tokio::select! {
            events = self.reader.next() => {
                let now = clock::now();
                let events = events.expect("the temporary folder has room for a run's ids");
                events.into_iter().for_each(|event| self.handle(now, event));
            }
            // Ticks that were missed come in a burst, so a stall weighs as much as it lasted.
            _ = self.ticks.tick() => {
                let now = clock::now();
                let lag = now.since(self.past_perfect.max(self.since));
                self.watched.past_perfect_lag.entry(second_of(now)).or_default().record(lag);
                self.watched.received_bytes.insert(second_of(now), self.reader.bytes_received());
                if self.unpolled.front().is_some_and(|(from, _)| *from + POLL_EVERY <= now) {
                    self.record_voters(now).await;
                }
            }
        }
    }

    /// Records who has voted for the double spends that are due for that by `time`. Cancel-safe.
    async fn record_voters(&mut self, time: Timestamp) {
        let due = self.unpolled.iter().take_while(|(from, _)| *from <= time);
        let ids: Vec<_> = due.map(|&(_, id)| id).collect();
        let network = self.network.clone();
        let poll = self.reader.ask(move |core| {
            let head = |(validator, _)| core.follower.progress(validator).taken;
            let heads = network.validators().map(head);
            let heads =
                heads.map(|seal| seal.map_or(Timestamp::ZERO, |seal| seal.header.timestamp)).collect();
            (ids.into_iter().map(|id| (id, core.view.tally(&id))).collect::<Vec<_>>(), heads)
        });
        let (polled, heads) = poll.await;
        let due_before = std::mem::replace(&mut self.polled_heads, heads);
        for (id, voted) in polled {
            self.unpolled.pop_front();
            let voters = voted.iter().flat_map(|voted| voted.voters(Round::FIRST, Choice::Yes).iter());
            self.history.record(history::Event::Voters { id, validators: voters.map(|it| it.0).collect() });
            if let Some(voted) = voted.filter(|_| !self.rivals.contains(&id)) {
                // A payment that is forgotten and seen again has lost its earlier votes.
                self.holdings.entry(id).or_insert(Holding { voted, due_before: due_before.clone() });
            }
        }
    }

    /// The last past-perfect time.
    pub fn past_perfect(&self) -> Timestamp {
        self.past_perfect
    }

    /// Reads on until it has confirmed all that the fleet has, or comes no nearer.
    pub async fn catch_up(&mut self, goal: Goal) {
        let settled = clock::now() + SETTLING;
        let distance =
            |this: &Self| (goal.honest.saturating_sub(this.honest), settled.since(this.past_perfect));
        let (mut nearest, mut give_up_at) = (distance(self), clock::now() + STUCK_AFTER);
        while nearest != (0, Duration::ZERO) && clock::now() < give_up_at {
            self.turn().await;
            if distance(self) < nearest {
                (nearest, give_up_at) = (distance(self), clock::now() + STUCK_AFTER);
            }
        }
        for receipt in &goal.rivals {
            if !self.rivals.contains(&receipt.payment().id(&self.network))
                && self.lacks_only_hidden_votes(receipt, &goal).await
            {
                self.watched.receipts_shown += 1;
                let _the_checker_counts_it = self.reader.import(receipt.clone()).await;
            }
        }
    }

    /// Whether the reader has done all that it can for this payment. If not, showing the receipt would hide a bug.
    async fn lacks_only_hidden_votes(&self, receipt: &Receipt, goal: &Goal) -> bool {
        let id = receipt.payment().id(&self.network);
        let (network, struck) = (self.network.clone(), goal.struck.clone());
        let held = self.reader.ask(move |core| {
            let is_up = |it: ValidatorIndex| !struck.contains(&it.0) || core.follower.progress(it).connected;
            (
                network.validators().map(|(validator, _)| is_up(validator)).collect::<Vec<_>>(),
                core.view.tally(&id),
            )
        });
        let (up, voted) = held.await;
        let due_before =
            up.iter().map(|&up| if up { Timestamp(u64::MAX) } else { Timestamp::ZERO }).collect();
        let now = voted.map(|voted| Holding { voted, due_before });
        let may_be_hidden = |it: ValidatorIndex| goal.liars.contains(&it.0) || !up[it.as_usize()];
        receipt.0.votes().any(|vote| may_be_hidden(vote.validator))
            && match now.as_ref().or(self.holdings.get(&id)) {
                Some(holding) => holding.lacks_only_hidden_votes(receipt, &goal.liars),
                // It was forgotten before it was polled.
                None => self.sighted.contains(&id),
            }
    }

    /// What it has measured so far.
    pub fn watched(&self) -> Watched {
        Watched { process: self.meter.samples(), ..self.watched.clone() }
    }

    /// Ends the history with how far each log was followed.
    pub async fn finish(mut self) -> Result<Watched> {
        let validators: Vec<_> = self.network.validators().map(|(index, _)| index).collect();
        let heads = self.reader.ask(move |core| {
            let seals = validators.into_iter().filter_map(|index| core.follower.progress(index).taken);
            seals.map(|seal| seal.header).collect::<Vec<_>>()
        });
        let heads = heads.await;
        // The heads may be ahead of the events taken so far, among which are their gaps.
        let drained_at = clock::now() + Duration::from_millis(200);
        while clock::now() < drained_at {
            self.turn().await;
        }
        self.record_voters(clock::now() + POLL_AFTER).await;
        for head in heads {
            self.history
                .record(history::Event::Head { validator: head.validator, timestamp: head.timestamp });
        }
        self.sampler.take_census().for_each(|line| self.history.record(line));
        let watched = self.watched();
        self.history.finish().map(|()| watched)
    }

    fn handle(&mut self, now: Timestamp, event: Event) {
        let is_aside = |seen: &Seen| {
            is_signed_by_a_bank(&self.network, seen)
                || seen.payment().terms.reference.as_bytes().starts_with(ONWARD)
        };
        // The funding of the whole scheme's accounts would be most of the history.
        if event.seen().is_some_and(|seen| seen.payment().terms.issued_at < self.since && is_aside(seen)) {
            return;
        }
        match &event {
            Event::Pending { seen, .. }
                if Kind::of(&seen.payment().terms.reference) == Some(Kind::DoubleSpend) =>
            {
                self.sighted.insert(seen.id());
                self.unpolled.push_back((now + POLL_AFTER, seen.id()));
            }
            Event::Confirmed(seen, _) | Event::Earlier(seen, _) if is_aside(seen) => {
                self.history.record(history::Event::Aside { id: seen.id() });
            }
            Event::Confirmed(seen, _) => self.count(now, seen),
            Event::PastPerfect(timestamp) => self.past_perfect = *timestamp,
            Event::Gap(validator, gap) => _ = self.watched.gaps.insert(validator.0, gap.to),
            Event::Evidence(evidence) => _ = self.watched.evidence.insert(evidence.accused().0),
            _ => {}
        }
        if event.seen().is_none_or(|seen| self.sampler.keeps(&seen.payment().terms)) {
            self.history.record(history::Event::Read((&event).into()));
        }
    }

    fn count(&mut self, now: Timestamp, seen: &Seen) {
        let terms = &seen.payment().terms;
        match Kind::of(&terms.reference).filter(|_| terms.issued_at >= self.since) {
            Some(kind) if kind.is_honest() => {
                self.honest += 1;
                self.sampler.count(Stage::Confirmed, seen.id(), terms);
                let waits = self.watched.payee.entry(second_of(terms.issued_at)).or_default();
                waits.record(now.since(terms.issued_at));
            }
            Some(Kind::DoubleSpend) => {
                self.rivals.insert(seen.id());
                self.holdings.remove(&seen.id());
            }
            _ => {}
        }
    }
}

fn is_signed_by_a_bank(network: &Network, seen: &Seen) -> bool {
    let terms = &seen.payment().terms;
    network.bank(terms.payer.bank).is_some_and(|bank| bank.key == terms.signer())
}
