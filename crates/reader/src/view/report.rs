//! The events that wait for the user.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tallyline_protocol::{Evidence, Gap, Network, PaymentId, Timestamp, ValidatorIndex, ValidatorSet};

use crate::event::Event;
use crate::timing::IDLE_TIMEOUT;

#[derive(Debug)]
pub(super) struct Report {
    network: Arc<Network>,
    events: VecDeque<Event>,
    convicted: BTreeMap<&'static str, ValidatorSet>,
    past_perfect: Timestamp,
    horizon: Option<Timestamp>,
    /// For each validator, a gap that its next seal may extend.
    gaps: Vec<Option<Gap>>,
}

impl Report {
    pub(super) fn new(network: Arc<Network>) -> Self {
        let gaps = vec![None; network.quorum().validators()];
        let (events, convicted, past_perfect, horizon) = Default::default();
        Self { network, events, convicted, past_perfect, horizon, gaps }
    }

    pub(super) fn push(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub(super) fn poll(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// The payments that the waiting events call confirmed or dead.
    pub(super) fn decided(&self) -> impl Iterator<Item = PaymentId> {
        self.events.iter().filter_map(|event| match event {
            Event::Confirmed(seen, _) | Event::Earlier(seen, _) | Event::Dead(seen, _) => Some(seen.id()),
            _ => None,
        })
    }

    /// Takes what each seal declares. A validator with no clients declares a gap in every heartbeat, so
    /// adjacent gaps are reported as one, up to any seal that `ends` one, as a seal with stamps does. One that goes
    /// on and on is reported in pieces.
    pub(super) fn handle_gap(&mut self, validator: ValidatorIndex, declared: Option<Gap>, ends: bool) {
        let open = &mut self.gaps[validator.as_usize()];
        let ended = match (open.as_mut(), declared) {
            (Some(gap), Some(more)) if gap.to == more.from => {
                gap.to = more.to;
                None
            }
            _ => std::mem::replace(open, declared),
        };
        let closed = open.take_if(|gap| ends || gap.to.since(gap.from) >= IDLE_TIMEOUT);
        self.events.extend(ended.into_iter().chain(closed).map(|gap| Event::Gap(validator, gap)));
    }

    pub(super) fn past_perfect(&self) -> Timestamp {
        self.past_perfect
    }

    pub(super) fn raise_past_perfect(&mut self, point: Timestamp) {
        if point > self.past_perfect {
            self.past_perfect = point;
            self.push(Event::PastPerfect(point));
        }
    }

    pub(super) fn raise_horizon(&mut self, horizon: Option<Timestamp>) {
        if horizon > self.horizon {
            self.horizon = horizon;
            self.events.extend(horizon.map(Event::Horizon));
        }
    }

    /// Those against whom more evidence of this [`Evidence::kind`] would be dropped, and so is not worth building.
    pub(super) fn convicted(&self, kind: &'static str) -> ValidatorSet {
        self.convicted.get(kind).copied().unwrap_or_default()
    }

    /// Reports `evidence` if it is new, and only if it convinces the same check that anyone else will run.
    pub(super) fn accuse(&mut self, evidence: Evidence) {
        let (accused, kind) = (evidence.accused(), evidence.kind());
        if !self.convicted(kind).contains(accused) && evidence.verify(&self.network).is_ok() {
            self.convicted.entry(kind).or_default().insert(accused);
            self.push(Event::Evidence(Box::new(evidence)));
        }
    }
}
