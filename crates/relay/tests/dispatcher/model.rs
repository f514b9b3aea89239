//! A validator reduced to what a relay can see of it, and the ways in which it may misbehave.

use std::collections::BTreeMap;
use std::sync::Arc;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{Answer, FromValidator, Refusal, Rejection};
use tallyline_protocol::{
    Account, Body, Bundle, BundleError, BundleRoot, Exclusions, PaymentId, Range, Stamp, Timestamp, Vote,
};

#[derive(Clone, Debug, Default, PartialEq)]
pub enum Conduct {
    #[default]
    Honest,
    /// Takes messages and never answers.
    Silent,
    Busy,
    /// Says that every bundle is malformed.
    Slanders,
    Refuses(Refusal),
    FalseSignatures,
    /// Leaves out a third of each bundle, a different third from its neighbours.
    Excludes,
    WithholdsBodies,
    FalseBodies,
    /// Cites bundles that do not exist, and votes in others' names.
    Invents,
}

#[derive(Default)]
pub struct Model {
    pub index: u16,
    pub conduct: Conduct,
    pub round_trip_ms: u64,
    /// What a payment costs it. It takes bundles one at a time.
    pub cost_us: u64,
    pub free_at: Timestamp,
    pub payments_received: usize,
    stamps: Vec<(Arc<Bundle>, Vote)>,
    stamped: BTreeMap<PaymentId, usize>,
    ranges: BTreeMap<Account, Vec<Range>>,
}

impl Model {
    pub fn new(index: u16) -> Self {
        Self { index, round_trip_ms: [20, 40, 80][usize::from(index % 3)], ..Self::default() }
    }

    pub fn submit(&mut self, sample: &Sample, now: Timestamp, bundle: &Arc<Bundle>) -> Option<FromValidator> {
        self.payments_received += bundle.ids().len();
        let mut answer = match self.conduct {
            Conduct::Silent => return None,
            Conduct::Busy => return Some(FromValidator::Rejected(bundle.root(), Rejection::Busy)),
            Conduct::Slanders => {
                return Some(FromValidator::Rejected(bundle.root(), Rejection::Bad(BundleError::Malformed)));
            }
            _ => self.stamp(sample, now, bundle),
        };
        match (&self.conduct, &mut answer.vote) {
            (Conduct::FalseSignatures, Some(vote)) => vote.timestamp.0 += 1,
            (Conduct::Invents, Some(vote)) => {
                let invented = |number| BundleRoot(Bundle::root(bundle).0.map(|byte| byte ^ number));
                answer.earlier = (1..=200).map(|number| (invented(number), vote.clone())).collect();
                vote.validator.0 += 1000;
            }
            _ => {}
        }
        Some(FromValidator::Answer(Box::new(answer)))
    }

    pub fn body(&self, sequence: u64, root: BundleRoot) -> Option<FromValidator> {
        let held = self.stamps.get(sequence as usize).filter(|(bundle, _)| bundle.root() == root);
        let body = match self.conduct {
            Conduct::Silent | Conduct::WithholdsBodies => return None,
            Conduct::FalseBodies => Some(Body(vec![1, 2, 3].into())),
            _ => held.map(|(bundle, _)| bundle.body().clone()),
        };
        Some(FromValidator::Body(root, body))
    }

    fn stamp(&mut self, sample: &Sample, now: Timestamp, bundle: &Arc<Bundle>) -> Answer {
        let mut answer =
            Answer { bundle: bundle.root(), vote: None, earlier: Vec::new(), refusals: Vec::new() };
        let (mut exclusions, mut earlier) = (Exclusions::default(), BTreeMap::new());
        for (position, (payment, id)) in bundle.payments().iter().zip(bundle.ids()).enumerate() {
            let (ranges, range) =
                (self.ranges.entry(payment.terms.payer).or_default(), payment.terms.range());
            if let Conduct::Refuses(refusal) = &self.conduct {
                answer.refusals.push((position as u16, refusal.clone()));
            } else if let Some(&stamp) = self.stamped.get(id) {
                earlier.insert(stamp, &self.stamps[stamp]);
            } else if ranges.iter().any(|taken| taken.overlaps(&range))
                || self.conduct == Conduct::Excludes && (position + usize::from(self.index / 3)) % 3 == 0
            {
                answer.refusals.push((position as u16, Refusal::Overlaps));
            } else {
                ranges.push(range);
                self.stamped.insert(*id, self.stamps.len());
                continue;
            }
            exclusions.insert(position);
        }
        answer.earlier = earlier.values().map(|(bundle, vote)| (bundle.root(), vote.clone())).collect();
        if exclusions.iter().count() < bundle.ids().len() {
            let stamp = Stamp { bundle: bundle.root(), exclusions };
            let vote = sample.vote(self.index, self.stamps.len() as u64, now, &stamp);
            self.stamps.push((bundle.clone(), vote.clone()));
            answer.vote = Some(vote);
        }
        answer
    }
}
