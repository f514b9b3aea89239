//! The fleet's decisions and its book-keeping, with no I/O: which way each payment goes, and how long it took.
//!
//! A payment is counted when it falls due and timed at its first receipt. One that is counted and never timed
//! is what the report calls infinitely slow.

use std::collections::VecDeque;
use std::time::Duration;

use foldhash::HashMap;
use tallyline_protocol::{Payment, PaymentId, Range, Timestamp};

use super::holes::HoleFiller;
use super::inquiries::{self, Inquiries};
use super::splitter::Side;
use super::{FleetOptions, News};
use crate::clock;
use crate::history::{Event, Sampler, Stage};
use crate::report::Paid;
use crate::workload::{Kind, Signed};

/// When a `resend` is sent again, and an honest payment that was turned away.
const RESEND_AFTER: Duration = Duration::from_secs(1);
/// How long to wait for answers that nobody is owed, such as to a forgery.
const GRACE: Duration = Duration::from_secs(3);

/// The payments of a split go to gateways as well, once their own sides have had this long to vote.
const SPLIT_HEAD_START: Duration = Duration::from_millis(100);

/// With uneven gateways, each gets this share of what the one before gets. Of ten, the first gets 100 times the last.
const NEXT_GATEWAYS_SHARE: f64 = 0.6;

/// How a payment travels.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Transport {
    /// With the rest, by this gateway first if one is named.
    Courier(Option<usize>),
    /// The same, for a payment that was sent before.
    Again(usize),
    /// On the links of those who cheat.
    Cheat(usize),
    /// Straight to some of the validators.
    Straight(Side),
    /// Alone over HTTP, by this gateway first.
    Standalone(usize),
    /// Not at all: the archives are asked for its proof.
    Archives,
}

impl Transport {
    fn honest(standalone: bool, gateway: usize) -> Self {
        if standalone { Self::Standalone(gateway) } else { Self::Courier(Some(gateway)) }
    }
}

struct Pending {
    signed: Signed,
    /// Copies sent or scheduled that have no outcome yet.
    copies: u8,
    has_proof: bool,
    standalone: bool,
}

pub struct Tracker {
    gateways: usize,
    /// The gateways of this shard, and of each other whose gateways it shares.
    preferred: Vec<Vec<usize>>,
    turn: usize,
    fleet_options: FleetOptions,
    standalone_owed: f64,
    /// Boxed, since every payment is late while the table grows.
    pending: HashMap<PaymentId, Box<Pending>>,
    /// Copies to send later, in time order, with their gateways.
    later: VecDeque<(Timestamp, PaymentId, usize)>,
    /// The second payments of double spends that are held back. Nobody waits for them.
    rivals: VecDeque<Signed>,
    /// The payments of splits that are still to go to their gateways, as in `later`.
    splits: VecDeque<(Timestamp, PaymentId, usize)>,
    /// How many valid payments have no proof yet.
    open: u64,
    /// About honest payments, and about double spends.
    inquiries: [Inquiries; 2],
    hole_filler: HoleFiller,
    withdrawals: Vec<PaymentId>,
    sampler: Sampler,
    last_sent: Timestamp,
    sends: Vec<(Payment, Transport)>,
    events: Vec<Event>,
    paid: Paid,
}

impl Tracker {
    pub fn new(gateways: usize, preferred: Vec<usize>, fleet_options: FleetOptions) -> Self {
        Self {
            gateways,
            preferred: vec![preferred],
            turn: 0,
            standalone_owed: 0.0,
            pending: HashMap::default(),
            later: VecDeque::new(),
            rivals: VecDeque::new(),
            splits: VecDeque::new(),
            open: 0,
            inquiries: Inquiries::of_each_kind(),
            hole_filler: HoleFiller::default(),
            withdrawals: Vec::new(),
            sampler: Sampler::new(fleet_options.sample),
            last_sent: Timestamp::ZERO,
            sends: Vec::new(),
            events: Vec::new(),
            paid: Paid::default(),
            fleet_options,
        }
    }

    /// The same, with an equal part of its wallets at each of these shards' gateways.
    pub fn sharing(mut self, others: impl IntoIterator<Item = Vec<usize>>) -> Self {
        self.preferred.extend(others);
        self
    }

    /// A payment has fallen due.
    pub fn handle_due(&mut self, now: Timestamp, signed: &Signed) {
        self.last_sent = now;
        self.paid.lateness.record(now.since(signed.due()));
        if signed.rival && !self.fleet_options.rival_after.is_zero() {
            self.rivals.push_back(*signed);
        } else {
            self.launch(now, signed);
        }
    }

    fn launch(&mut self, now: Timestamp, signed: &Signed) {
        let Signed { payment, id, kind, .. } = *signed;
        let named = signed.gateway.map(|gateway| gateway % self.gateways);
        self.standalone_owed += self.fleet_options.standalone_share;
        let standalone = kind.is_honest() && self.standalone_owed > 0.0;
        self.standalone_owed -= f64::from(standalone);
        let first = named.unwrap_or_else(|| self.own_gateway(signed));
        let second = (first + 1) % self.gateways;
        let transport = match kind {
            Kind::Pay if !standalone && named.is_none() && !self.fleet_options.uneven_gateways => {
                Transport::Courier(None)
            }
            Kind::Pay | Kind::Resend | Kind::Hedge => Transport::honest(standalone, first),
            Kind::DoubleSpend if signed.rival => Transport::Cheat(second),
            Kind::DoubleSpend | Kind::Overdraft | Kind::Forged => Transport::Cheat(first),
        };
        match (transport, self.side(signed)) {
            (Transport::Cheat(gateway), Some(side)) => {
                self.sends.push((payment, Transport::Straight(side)));
                self.splits.push_back((now + SPLIT_HEAD_START, id, gateway));
            }
            _ => self.sends.push((payment, transport)),
        }
        match kind {
            Kind::Hedge => self.sends.push((payment, Transport::honest(standalone, second))),
            Kind::Resend => self.later.push_back((now + RESEND_AFTER, id, second)),
            _ => {}
        }
        let copies = 1 + u8::from(matches!(kind, Kind::Hedge | Kind::Resend));
        self.pending.insert(id, Box::new(Pending { signed: *signed, copies, has_proof: false, standalone }));
        self.open += u64::from(!kind.is_invalid());
        if !kind.is_invalid() && !standalone {
            self.inquiries[usize::from(!kind.is_honest())].handle_sent(now, id);
        }
        self.hole_filler.handle_sent(signed);
        self.count_due(signed, standalone);
    }

    /// One copy of a payment has its outcome.
    pub fn handle_news(&mut self, news: News) {
        let News { id, at, .. } = news;
        self.paid.receipt_bytes = self.paid.receipt_bytes.max(news.receipt_bytes);
        if news.from_archives {
            return self.handle_finding(news);
        }
        let Some(entry) = self.pending.get_mut(&id) else { return };
        let (signed, standalone) = (entry.signed, entry.standalone);
        let kind = signed.kind;
        let is_first = news.has_proof() && !std::mem::replace(&mut entry.has_proof, true);
        entry.copies -= 1;
        if entry.copies == 0 && (entry.has_proof || kind.is_invalid()) {
            self.pending.remove(&id);
        } else if entry.copies == 0 {
            // A refusal proves nothing, and the network still owes this payment a proof.
            self.inquiries[usize::from(!kind.is_honest())].handle_refused(id);
            if kind.is_honest() {
                entry.copies = 1;
                self.turn += 1;
                self.later.push_back((at + RESEND_AFTER, id, self.turn % self.gateways));
            }
        }
        self.paid.tally.honest_refusals += u64::from(kind.is_honest() && !news.has_proof());
        self.record_proof(&signed, &news);
        if is_first {
            self.count_ended(&signed, standalone, &news);
        }
    }

    /// Validators refuse a payment until these holes of its payer's are filled. Returns what to send them.
    pub fn handle_holes(&mut self, now: Timestamp, id: PaymentId, holes: &[Range]) -> Vec<Payment> {
        let payments = self
            .pending
            .get(&id)
            .map_or(Vec::new(), |entry| self.hole_filler.fill(now, entry.signed.payer, holes));
        self.paid.tally.hole_fills += payments.len() as u64;
        payments
    }

    /// The archives have answered. A proof ends the payment, whatever copies of it are still on their way.
    fn handle_finding(&mut self, news @ News { id, at, .. }: News) {
        let owed = self.pending.get(&id).map(Box::as_ref).filter(|entry| !entry.has_proof);
        let again = owed
            .filter(|_| !news.has_proof())
            .map(|entry| at + inquiries::pause(at.since(entry.signed.due())));
        self.inquiries.iter_mut().for_each(|inquiries| inquiries.handle_answered(id, again));
        let Some(&Pending { signed, standalone, .. }) = owed.filter(|_| news.has_proof()) else { return };
        self.pending.remove(&id);
        self.withdrawals.push(id);
        self.paid.tally.from_archives += u64::from(signed.kind.is_honest());
        self.record_proof(&signed, &news);
        self.count_ended(&signed, standalone, &news);
    }

    /// Sends the copies and makes the inquiries whose time has come.
    pub fn handle_timeout(&mut self, now: Timestamp) {
        while let Some((_, id, gateway)) = self.later.pop_front_if(|(at, ..)| *at <= now) {
            if let Some(entry) = self.pending.get(&id) {
                self.sends.push((
                    entry.signed.payment,
                    if entry.standalone { Transport::Standalone(gateway) } else { Transport::Again(gateway) },
                ));
                self.last_sent = now;
            }
        }
        while let Some(rival) =
            self.rivals.pop_front_if(|rival| rival.due() + self.fleet_options.rival_after <= now)
        {
            self.launch(now, &rival);
        }
        while let Some((_, id, gateway)) = self.splits.pop_front_if(|(at, ..)| *at <= now) {
            self.sends
                .extend(self.pending.get(&id).map(|entry| (entry.signed.payment, Transport::Cheat(gateway))));
        }
        let is_owed = |id: &PaymentId| self.pending.get(id).is_some_and(|entry| !entry.has_proof);
        while let Some(id) = self.inquiries.iter_mut().find_map(|inquiries| inquiries.poll(now, is_owed)) {
            self.sends.push((self.pending[&id].signed.payment, Transport::Archives));
        }
    }

    /// What to send now.
    pub fn poll_sends(&mut self) -> impl Iterator<Item = (Payment, Transport)> {
        self.sends.drain(..)
    }

    /// What the courier is to stop sending.
    pub fn poll_withdrawals(&mut self) -> impl Iterator<Item = PaymentId> {
        self.withdrawals.drain(..)
    }

    /// What to end the history with.
    pub fn take_census(&mut self) -> impl Iterator<Item = Event> {
        self.sampler.take_census()
    }

    /// What to add to the history.
    pub fn poll_events(&mut self) -> impl Iterator<Item = Event> {
        self.events.drain(..)
    }

    /// Whether nothing sent so far is worth waiting for.
    pub fn is_settled(&self, now: Timestamp) -> bool {
        let owed = self.open > 0 || !self.later.is_empty();
        self.pending.is_empty() || !owed && now > self.last_sent + GRACE
    }

    /// About how many of so many payments a second go alone to each gateway.
    pub fn standalone_rates(&self, rate: f64) -> Vec<f64> {
        const SAMPLES: u32 = 10_000;
        let (mut rates, each) =
            (vec![0.0; self.gateways], rate * self.fleet_options.standalone_share / f64::from(SAMPLES));
        (0..SAMPLES).for_each(|number| rates[self.gateway_of(number.into())] += each);
        rates
    }

    pub fn progress(&self) -> String {
        let tally = &self.paid.tally;
        format!("{} confirmed, {} dead, {} waiting", tally.honest_confirmed, tally.honest_dead, self.open)
    }

    pub fn finish(mut self, start: Timestamp) -> Paid {
        let unanswered_copy = |entry: &&Pending| entry.has_proof && entry.signed.kind.is_honest();
        self.paid.tally.copies_unanswered =
            self.pending.values().map(Box::as_ref).filter(unanswered_copy).count() as u64;
        Paid { start, end: self.paid.end.max(self.last_sent).max(start), ..self.paid }
    }

    /// Both payments of a double spend have the same offset, so they start from the same gateway.
    fn own_gateway(&self, signed: &Signed) -> usize {
        self.gateway_of(signed.payer ^ signed.payment.terms.offset.0)
    }

    fn gateway_of(&self, number: u64) -> usize {
        let choice = crate::workload::scatter(number);
        let preferred = &self.preferred[crate::workload::scatter(choice) as usize % self.preferred.len()];
        let skewed = || (choice as f64 / u64::MAX as f64).log(NEXT_GATEWAYS_SHARE) as u64;
        let choice = if self.fleet_options.uneven_gateways { skewed() } else { choice };
        preferred[choice as usize % preferred.len()]
    }

    fn side(&self, signed: &Signed) -> Option<Side> {
        let percents = &self.fleet_options.split_percents;
        let choice = (crate::workload::scatter(!signed.due().0) as usize).checked_rem(percents.len())?;
        (signed.kind == Kind::DoubleSpend).then(|| Side { percent: percents[choice], is_rival: signed.rival })
    }

    fn count_due(&mut self, signed: &Signed, standalone: bool) {
        let Signed { id, payer, kind, payment: Payment { terms, .. }, .. } = *signed;
        let (offset, amount, limit) = (terms.offset.0, terms.amount.0, terms.allowance.limit.0);
        if self.sampler.keeps(&terms) {
            let percent =
                self.side(signed).map(|side| if side.is_rival { 100 - side.percent } else { side.percent });
            let (due_us, deadline_us) = (signed.due(), terms.deadline);
            self.events.push(Event::Sent {
                id,
                payer,
                offset,
                amount,
                limit,
                kind,
                due_us,
                deadline_us,
                percent,
            });
        }
        self.paid.tally.standalone += u64::from(standalone);
        self.paid.tally.double_spends += u64::from(signed.rival);
        self.paid.tally.invalid += u64::from(kind.is_invalid());
        if kind.is_honest() {
            self.paid.tally.honest += 1;
            self.sampler.count(Stage::Sent, id, &terms);
            self.paid.seconds.entry(clock::second_of(signed.due())).or_default().due += 1;
        }
    }

    fn record_proof(&mut self, signed: &Signed, news: &News) {
        if self.sampler.keeps(&signed.payment.terms) {
            self.events.extend(news.event());
        }
    }

    fn count_ended(&mut self, signed: &Signed, standalone: bool, news: &News) {
        let (kind, due, at) = (signed.kind, signed.due(), news.at);
        self.open -= u64::from(!kind.is_invalid());
        self.paid.end = self.paid.end.max(at);
        if news.death.is_some() {
            self.paid.tally.double_spends_dead += u64::from(kind == Kind::DoubleSpend);
            self.paid.tally.honest_dead += u64::from(kind.is_honest());
            *self.paid.died.entry(clock::second_of(at)).or_default() += u64::from(kind.is_honest());
            return;
        }
        if let Some(with_tills) = &self.fleet_options.with_tills {
            let terms = &signed.payment.terms;
            self.paid.books.transfer(terms);
            if kind.is_honest() && terms.payer != terms.payee && with_tills.contains(&terms.payee.key) {
                self.paid.count_for_a_till(signed.id, at);
            }
        }
        news.admitted_at.into_iter().for_each(|since| self.paid.admitted.record(at.since(since)));
        self.paid.tally.double_spends_confirmed += u64::from(kind == Kind::DoubleSpend);
        if kind.is_honest() {
            self.paid.count_confirmed(due, at);
            self.sampler.count(Stage::Confirmed, signed.id, &signed.payment.terms);
        }
        if standalone {
            self.paid.standalone.record(at.since(due));
        }
    }
}
