//! The events that wait for the user.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use tallyline_protocol::{Evidence, Gap, Network, PaymentId, SealHeader, Sequence, Timestamp, ValidatorSet};

use crate::event::Event;
use crate::timing::IDLE_TIMEOUT;

#[derive(Debug)]
pub(super) struct Report {
    network: Arc<Network>,
    events: VecDeque<Event>,
    convicted: BTreeMap<&'static str, ValidatorSet>,
    past_perfect: Timestamp,
    horizon: Option<Timestamp>,
    /// For each validator, the sequence number of its next seal, and a gap which that seal may extend.
    gaps: Vec<(Sequence, Option<Gap>)>,
}

impl Report {
    pub(super) fn new(network: Arc<Network>) -> Self {
        let gaps = vec![(Sequence(0), None); network.quorum().validators()];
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
    pub(super) fn handle_gap(&mut self, header: &SealHeader, ends: bool) {
        let &SealHeader { validator, sequence, gap: declared, .. } = header;
        let (next, open) = &mut self.gaps[validator.as_usize()];
        // Seals can share a time, so those that a late start has skipped may have stamps just where two gaps meet.
        let is_next = std::mem::replace(next, sequence.next()) == sequence;
        let ended = match (open.as_mut(), declared) {
            (Some(gap), Some(more)) if is_next && gap.to == more.from => {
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

#[cfg(test)]
mod tests {
    use tallyline_protocol::sample::Sample;

    use super::*;

    /// The gaps reported for two adjacent ones, if the second is in the seal with this number and the first in seal 1.
    fn reported(second: u64) -> Vec<(u64, u64)> {
        let sample = Sample::new(1, 6);
        let plain = sample.record(0, None, Timestamp::ZERO, Vec::new()).seal.header;
        let mut report = Report::new(Arc::new(sample.network));
        for (sequence, from, ends) in [(1, 10, false), (second, 20, true)] {
            let gap = Some(Gap { from: Timestamp(from), to: Timestamp(from + 10) });
            report.handle_gap(&SealHeader { sequence: Sequence(sequence), gap, ..plain }, ends);
        }
        let span =
            |event: &Event| if let Event::Gap(_, gap) = event { Some((gap.from.0, gap.to.0)) } else { None };
        report.events.iter().filter_map(span).collect()
    }

    #[test]
    fn gaps_are_not_joined_across_seals_that_were_skipped() {
        assert_eq!((reported(2), reported(4)), (vec![(10, 30)], vec![(10, 20), (20, 30)]));
    }
}
