//! A view, and validators that sign whatever a test tells them to.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Ballot, Bundle, BundleRoot, Payment, PaymentId, Record, Round, Stamp, Timestamp};
use tallyline_reader::{Event, Followed, Line, Options, Timing, View};

/// With 11 validators β = 2 and α = 9, and a minimum is the third smallest value.
pub const VALIDATORS: u16 = 11;

/// Seconds after the time at which sample payments are issued.
pub fn at(seconds: u64) -> Timestamp {
    Sample::EPOCH + Duration::from_secs(seconds)
}

pub fn stamp(bundle: &Bundle, left_out: &[usize]) -> Stamp {
    Stamp { bundle: bundle.root(), ballot: left_out.iter().copied().collect() }
}

/// A no for the whole bundle.
pub fn no(bundle: &Bundle, round: u32) -> Stamp {
    let mut ballot = Ballot::new(Round(round));
    (0..bundle.ids().len()).for_each(|index| ballot.say_no(index));
    Stamp { bundle: bundle.root(), ballot }
}

/// A yes of a later round for the whole bundle.
pub fn later_yes(bundle: &Bundle, round: u32, first_yes: Timestamp) -> Stamp {
    let mut ballot = Ballot::new(Round(round));
    ballot.date_yes(0, first_yes);
    Stamp { bundle: bundle.root(), ballot }
}

pub struct Stage {
    pub sample: Sample,
    pub view: View,
    pub events: Vec<Event>,
    pub logs: Vec<Vec<Record>>,
    pub now: Timestamp,
    bundles: Vec<Arc<Bundle>>,
    /// The bundles that the view has been given and has not released, as a follower would know them.
    held: HashSet<BundleRoot>,
}

impl Stage {
    pub fn new() -> Self {
        Self::with(&Options::default())
    }

    pub fn with(options: &Options) -> Self {
        Self::of(VALIDATORS.into(), options)
    }

    pub fn of(validators: usize, options: &Options) -> Self {
        let sample = Sample::new(7, validators);
        let view = View::new(Arc::new(sample.network.clone()), options);
        let logs = vec![Vec::new(); sample.validators.len()];
        Self { sample, view, events: Vec::new(), logs, now: at(0), bundles: Vec::new(), held: HashSet::new() }
    }

    pub fn payment_at(&self, payer: u64, issued_at: Timestamp) -> Payment {
        let terms = self.sample.terms(payer, 0, 0, 10).dated(issued_at);
        terms.sign(&self.sample.network, &self.sample.wallet(payer))
    }

    pub fn bundle(&mut self, payments: &[Payment]) -> Arc<Bundle> {
        let bundle = Arc::new(Bundle::new(&self.sample.network, payments.to_vec()));
        self.bundles.push(bundle.clone());
        bundle
    }

    /// Adds a record to a log without showing it to the view.
    pub fn sign(&mut self, validator: u16, timestamp: Timestamp, stamps: Vec<Stamp>) -> Record {
        let log = &mut self.logs[usize::from(validator)];
        log.push(self.sample.record(validator, log.last(), timestamp, stamps));
        log[log.len() - 1].clone()
    }

    pub fn show(&mut self, record: Record) {
        for bundle in &self.bundles {
            if record.stamps.iter().any(|stamp| stamp.bundle == bundle.root())
                && self.held.insert(bundle.root())
            {
                self.view.handle_followed(Followed::Bundle(bundle.clone()), self.now);
            }
        }
        let record = record.verify(&self.sample.network).unwrap();
        self.view.handle_followed(Followed::Record(Arc::new(record)), self.now);
    }

    /// Each of `validators` seals `stamps`, and then the view takes a turn.
    pub fn seal(
        &mut self,
        validators: impl IntoIterator<Item = u16>,
        timestamp: Timestamp,
        stamps: &[Stamp],
    ) {
        for validator in validators {
            let record = self.sign(validator, timestamp, stamps.to_vec());
            self.show(record);
        }
        self.turn(Duration::ZERO);
    }

    pub fn turn(&mut self, after: Duration) {
        self.now = self.now + after;
        self.view.handle_timeout(self.now);
        self.events.extend(std::iter::from_fn(|| self.view.poll_event()));
        while let Some(root) = self.view.poll_dropped() {
            self.held.remove(&root);
        }
    }

    /// Waits long enough for signature checks and reviews, but not for re-sending.
    pub fn settle(&mut self) {
        (0..2).for_each(|_| self.turn(Duration::from_millis(250)));
    }

    /// The names of the events about one payment.
    pub fn story(&self, id: PaymentId) -> Vec<&'static str> {
        let name = |event: &Event| match event {
            Event::Pending { historical: true, .. } => "pending historical",
            Event::Pending { .. } => "pending",
            Event::Confirmed(_, Timing { historical: true, .. }) => "historical",
            Event::Confirmed(..) => "confirmed",
            Event::Earlier(..) => "earlier",
            Event::Narrowed(..) => "narrowed",
            Event::Contested(_) => "contested",
            _ => "dead",
        };
        self.events
            .iter()
            .filter(|event| event.seen().is_some_and(|seen| seen.id() == id))
            .map(name)
            .collect()
    }

    /// Every timing reported for one payment.
    pub fn timings(&self, id: PaymentId) -> Vec<Timing> {
        let timing = |event: &Event| match event {
            Event::Confirmed(seen, timing) | Event::Narrowed(seen, timing) if seen.id() == id => {
                Some(*timing)
            }
            _ => None,
        };
        self.events.iter().filter_map(timing).collect()
    }

    /// Who has been convicted of what. The evidence is checked again here.
    pub fn convictions(&self) -> Vec<(u16, &'static str)> {
        let conviction = |event: &Event| {
            let Event::Evidence(evidence) = event else { return None };
            Some((evidence.verify(&self.sample.network).unwrap().validator().0, evidence.kind()))
        };
        let mut convictions: Vec<_> = self.events.iter().filter_map(conviction).collect();
        convictions.sort_unstable();
        convictions
    }

    /// The round of the proof that came with a payment's death. The proof is checked here.
    pub fn round_of_death(&self, id: PaymentId) -> Option<u32> {
        self.events.iter().find_map(|event| match event {
            Event::Dead(seen, death) if seen.id() == id => {
                Some(death.proof().verify(&self.sample.network).unwrap().round().0)
            }
            _ => None,
        })
    }

    pub fn lines(&self) -> Vec<Line> {
        self.events.iter().map(Line::from).collect()
    }
}
