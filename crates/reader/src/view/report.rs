//! The events that wait for the user.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use tallyline_protocol::{Evidence, Network, ValidatorIndex};

use crate::Event;

#[derive(Debug)]
pub(super) struct Report {
    network: Arc<Network>,
    events: VecDeque<Event>,
    convicted: BTreeSet<(ValidatorIndex, &'static str)>,
}

impl Report {
    pub(super) fn new(network: Arc<Network>) -> Self {
        Self { network, events: VecDeque::new(), convicted: BTreeSet::new() }
    }

    pub(super) fn push(&mut self, event: Event) {
        self.events.push_back(event);
    }

    pub(super) fn poll(&mut self) -> Option<Event> {
        self.events.pop_front()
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
