//! The events that wait for the user.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::{Evidence, Gap, Network, ValidatorIndex};

use crate::Event;

/// A gap that goes on and on is reported in pieces of this length.
const GAP_PIECE: Duration = Duration::from_secs(10);

#[derive(Debug)]
pub(super) struct Report {
    network: Arc<Network>,
    events: VecDeque<Event>,
    convicted: BTreeSet<(ValidatorIndex, &'static str)>,
    /// For each validator, a gap that its next seal may extend.
    gaps: Vec<Option<Gap>>,
}

impl Report {
    pub(super) fn new(network: Arc<Network>) -> Self {
        let gaps = vec![None; network.quorum().validators()];
        Self { network, events: VecDeque::new(), convicted: BTreeSet::new(), gaps }
    }

    pub(super) fn push(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub(super) fn poll(&mut self) -> Option<Event> {
        self.events.pop_front()
    }

    /// Takes what each seal declares. A validator with no clients declares a gap in every heartbeat, so
    /// adjacent gaps are reported as one, up to any seal that `ends` one, as a seal with stamps does.
    pub(super) fn handle_gap(&mut self, validator: ValidatorIndex, declared: Option<Gap>, ends: bool) {
        let open = &mut self.gaps[validator.as_usize()];
        let ended = match (open.as_mut(), declared) {
            (Some(gap), Some(more)) if gap.to == more.from => {
                gap.to = more.to;
                None
            }
            _ => std::mem::replace(open, declared),
        };
        let closed = open.take_if(|gap| ends || gap.to.since(gap.from) >= GAP_PIECE);
        self.events.extend(ended.into_iter().chain(closed).map(|gap| Event::Gap(validator, gap)));
    }

    /// Whether more evidence of this [`Evidence::kind`] would be dropped, and so is not worth building.
    pub(super) fn has_convicted(&self, validator: ValidatorIndex, kind: &'static str) -> bool {
        self.convicted.contains(&(validator, kind))
    }

    /// Reports `evidence` if it is new, and only if it convinces the same check that anyone else will run.
    pub(super) fn accuse(&mut self, evidence: Evidence) {
        let charge = (evidence.accused(), evidence.kind());
        if !self.convicted.contains(&charge) && evidence.verify(&self.network).is_ok() {
            self.convicted.insert(charge);
            self.push(Event::Evidence(Box::new(evidence)));
        }
    }
}
