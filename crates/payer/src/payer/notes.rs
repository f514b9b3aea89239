//! Cancels that are signed only for their references.

use std::time::Duration;

use tallyline_protocol::{Offset, Range, Terms};

use super::Payer;
use crate::{Declined, Entry, Now, Task};

impl Payer {
    /// Signs the first [`Task::Note`] that waits, if it is its turn. It takes the first free point, so it hurts no payment.
    pub(super) fn sign_note(&mut self, now: Now) {
        let note = |&ticket| match self.jobs.get(ticket).task {
            Task::Note(reference, deadline) => Some((ticket, reference, deadline)),
            _ => None,
        };
        let first = self.jobs.queued.iter().find_map(note).filter(|_| self.obstacle().is_none());
        let Some((ticket, reference, deadline)) = first else { return };
        let start = self.line.known();
        let Some(plain) = self.sign_cancel(now, Range { start, end: Offset(start.0.saturating_add(1)) })
        else {
            return self.await_money(now, ticket, 0);
        };
        if deadline <= plain.terms.issued_at {
            return self.answer(ticket, Err(Declined::TooLate));
        }
        if !self.take_turn(now, plain.terms.range().end) {
            return;
        }
        let terms = Terms { reference, deadline: deadline.min(plain.terms.deadline), ..plain.terms };
        let id = terms.id(&self.network);
        self.record(Entry::Signed(Box::new(terms.sign(&self.network, &self.signer.key))), None);
        self.signer.open_run = None;
        self.signer.tries += 1;
        self.pursue(now, id, Duration::ZERO);
        self.answer(ticket, Ok(Some(id)));
    }
}
