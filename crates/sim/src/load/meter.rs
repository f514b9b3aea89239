//! Counts what happens under load, and checks each bundle's signatures once for all the validators.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{Body, Bundle, BundleRoot, Network, PaymentId, ValidBundle, ValidatorIndex};

use tallyline_protocol::wire::{self, ToValidator};
use tallyline_relay::Measure;

use super::figures::{Figures, Work};
use super::{Load, START};
use crate::address::Address;

/// A validator knows this many real payments to be valid, as [`tallyline_protocol::KnownValid`] does.
const KNOWN_PAYMENTS: u64 = 1 << 18;
/// What it knows is reckoned in this many steps.
const KNOWN_STEPS: u16 = 16;

pub(crate) struct Meter {
    load: Load,
    network: Arc<Network>,
    figures: Figures,
    /// How many payments each validator has had from gateways.
    pub received: Vec<usize>,
    /// What gateways have reported.
    pub measures: Vec<Measure>,
    numbers: HashMap<PaymentId, usize>,
    open: usize,
    bundles: HashMap<BundleRoot, Checked>,
    histories: Vec<History>,
}

struct Checked {
    bundle: ValidBundle,
    /// Its payments' numbers.
    numbers: Vec<usize>,
    /// Which validators have checked it.
    checkers: Vec<bool>,
    /// How often one of its payments was new to a validator, by the second.
    first_checks: Vec<(usize, u64)>,
}

/// What one validator has checked.
#[derive(Clone, Default)]
struct History {
    real_payments: u64,
    /// For each payment, the step at which it was last checked. Zero is never.
    steps: Vec<u16>,
}

impl Meter {
    pub fn new(load: &Load, network: Arc<Network>) -> Self {
        Self {
            figures: Figures::new(load),
            received: vec![0; load.validators.len()],
            measures: Vec::new(),
            numbers: HashMap::new(),
            open: 0,
            bundles: HashMap::new(),
            histories: vec![History::default(); load.validators.len()],
            load: load.clone(),
            network,
        }
    }

    /// Numbers a new payment.
    pub fn due(&mut self, gateway: usize, at: Duration) -> usize {
        self.open += 1;
        self.figures.note_due(gateway, at - START)
    }

    /// A payer has stopped working on a payment, with a receipt or without.
    pub fn ended(&mut self, number: usize, is_confirmed: bool, now: Duration) {
        self.open -= 1;
        if is_confirmed {
            self.figures.note_confirmed(number, now - START);
        }
    }

    pub fn note_message(&mut self, from: Address, to: Address, bytes: &[u8]) {
        if let (Address::Gateway(_), Address::Validator(index)) = (from, to)
            && let Ok(ToValidator::Submit(_, body)) = wire::decode(bytes)
        {
            self.received[index.as_usize()] += body.claimed_count();
        }
    }

    pub fn is_over(&self, now: Duration) -> bool {
        let last_due = START + self.load.length();
        now > last_due && (self.open == 0 || now >= last_due + self.load.drain)
    }

    /// The counts of the present second, in simulated payments.
    pub fn work(&mut self, now: Duration) -> &mut Work {
        self.figures.work_in(second(now))
    }

    /// Checks a bundle for one validator, and says what that would have cost it.
    pub fn check(
        &mut self,
        validator: ValidatorIndex,
        root: BundleRoot,
        body: &Body,
        now: Duration,
    ) -> (ValidBundle, Duration) {
        let checked = self.bundles.entry(root).or_insert_with(|| {
            let bundle = Bundle::decode_as(&self.network, root, body.clone())
                .and_then(|bundle| Arc::new(bundle).verify(&self.network))
                .expect("honest gateways send valid bundles");
            let number = |id: &PaymentId| {
                let next = self.numbers.len();
                *self.numbers.entry(*id).or_insert(next)
            };
            let numbers = bundle.ids().iter().map(number).collect();
            Checked { bundle, numbers, checkers: vec![false; self.histories.len()], first_checks: Vec::new() }
        });
        let history = &mut self.histories[validator.as_usize()];
        let (new, known) = history.note(&checked.numbers, self.load.scale);
        checked.checkers[validator.as_usize()] = true;
        match checked.first_checks.last_mut() {
            Some((last, count)) if *last == second(now) => *count += new,
            _ => checked.first_checks.push((second(now), new)),
        }
        let (payments, costs) = (checked.numbers.len() as u64, self.load.costs);
        self.figures.work_in(second(now)).duplicates += payments - new;
        let each = costs.payment * (payments - known) as u32 + costs.known_payment * known as u32;
        (checked.bundle.clone(), each * self.load.scale + costs.bundle)
    }

    /// Whether a quorum has checked a payment.
    pub fn has_quorum(&self, id: &PaymentId) -> bool {
        let has_checked =
            |history: &&History| self.numbers.get(id).and_then(|&at| history.steps.get(at)) > Some(&0);
        self.histories.iter().filter(has_checked).count() >= self.network.quorum().size()
    }

    pub fn body(&self, root: &BundleRoot) -> Option<Body> {
        self.bundles.get(root).map(|checked| checked.bundle.body().clone())
    }

    pub fn finish(mut self, usage_percent: Vec<[u32; 5]>) -> Figures {
        self.figures.usage_percent = usage_percent;
        for checked in self.bundles.values() {
            let checkers = checked.checkers.iter().filter(|&&has_checked| has_checked).count();
            for &(second, count) in &checked.first_checks {
                let work = self.figures.work_in(second);
                *(if checkers >= self.network.quorum().size() {
                    &mut work.useful
                } else {
                    &mut work.short
                }) += count;
            }
        }
        self.figures
    }
}

impl History {
    /// Returns how many of the payments are new, and how many are still known to be valid.
    fn note(&mut self, numbers: &[usize], scale: u32) -> (u64, u64) {
        let step = 1 + (self.real_payments * u64::from(KNOWN_STEPS) / KNOWN_PAYMENTS) as u16;
        self.real_payments += numbers.len() as u64 * u64::from(scale);
        let (mut new, mut known) = (0, 0);
        for &number in numbers {
            if number >= self.steps.len() {
                self.steps.resize(number + 1, 0);
            }
            match std::mem::replace(&mut self.steps[number], step) {
                0 => new += 1,
                last => known += u64::from(step - last < KNOWN_STEPS),
            }
        }
        (new, known)
    }
}

fn second(now: Duration) -> usize {
    now.saturating_sub(START).as_secs() as usize
}
