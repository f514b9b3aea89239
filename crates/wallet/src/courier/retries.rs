//! The payments that wait for a route, and whose turn is next.
//!
//! A payment that may have reached the validators goes first, oldest first: they will forget its votes, and then only
//! an archive has its receipt. There are never more of those than gateways had in flight.
//!
//! The rest were shed or never sent, and lose nothing but time. They go newest first, so that payers who are still
//! at the till do not queue behind an outage's backlog.

use std::collections::BTreeSet;

use tallyline_protocol::{PaymentId, Timestamp};

use super::flight::Flight;

/// Each by when it was submitted. An entry counts only while its flight is still waiting for a route.
#[derive(Debug, Default)]
pub(super) struct Retries {
    stranded: BTreeSet<(Timestamp, PaymentId)>,
    unsent: BTreeSet<(Timestamp, PaymentId)>,
}

impl Retries {
    pub fn is_empty(&self) -> bool {
        self.stranded.is_empty() && self.unsent.is_empty()
    }

    pub fn push(&mut self, id: PaymentId, flight: &Flight) {
        if flight.may_have_votes { &mut self.stranded } else { &mut self.unsent }
            .insert((flight.submitted, id));
    }

    pub fn pop(&mut self) -> Option<PaymentId> {
        self.stranded.pop_first().or_else(|| self.unsent.pop_last()).map(|(_, id)| id)
    }
}
