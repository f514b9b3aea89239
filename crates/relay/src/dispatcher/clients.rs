//! The clients' side: taking payments, and replying to everyone who awaits one.

use std::collections::BTreeMap;
use std::collections::hash_map::Entry;

use tallyline_protocol::wire::{Failure, FromGateway};
use tallyline_protocol::{Payment, PaymentId, Signature, Timestamp};

use super::{Client, Dispatcher, Output};
use crate::flight::FlightId;
use crate::flight::Positions;
use crate::intake::Waiting;
use crate::measure::Measure;

const MAX_SESSIONS_AWAITING_ONE_PAYMENT: usize = 64;
/// So that a message fits in a frame: a failure that lists holes can take 10 kB, and any other 35 bytes.
const FAILURES_PER_MESSAGE: usize = 4096;
const FAILURES_WITH_HOLES_PER_MESSAGE: usize = 64;

impl Dispatcher {
    /// Takes payments. The session gets one reply for each, however often it submits it meanwhile.
    pub fn handle_submit(&mut self, now: Timestamp, client: Client, payments: Vec<Payment>) {
        let Client { session, origin } = client;
        let (mut shed, mut joined) = (Vec::new(), 0);
        for payment in payments {
            let id = payment.id(&self.network);
            match self.awaiting.entry((id, payment.signature)) {
                Entry::Occupied(sessions) if sessions.get().contains(&session) => joined += 1,
                Entry::Occupied(sessions) if sessions.get().len() < MAX_SESSIONS_AWAITING_ONE_PAYMENT => {
                    sessions.into_mut().push(session);
                    joined += 1;
                }
                Entry::Vacant(sessions) if self.intake.admit(Waiting { id, payment, origin, since: now }) => {
                    sessions.insert(vec![session]);
                }
                _ => shed.push((id, Failure::Busy)),
            }
        }
        if joined > 0 {
            self.measure(Measure::Joined(joined));
        }
        if !shed.is_empty() {
            self.measure(Measure::Shed(shed.len()));
            self.reply_failed(session, &shed);
        }
    }

    pub(super) fn confirm(&mut self, id: FlightId, confirmed: Positions) {
        let flight = &self.flights[&id];
        let mut by_session: BTreeMap<u64, Vec<usize>> = BTreeMap::new();
        for position in confirmed.iter() {
            for session in self.awaiting.remove(&flight.key(position)).expect("open payments are awaited") {
                by_session.entry(session).or_default().push(position);
            }
        }
        for (session, positions) in by_session {
            let batches = flight.receipts(positions.into_iter().collect());
            self.outputs.extend(
                batches.into_iter().map(|batch| Output::Reply(session, FromGateway::Receipts(batch))),
            );
        }
        self.measure(Measure::Confirmed(confirmed.len()));
    }

    pub(super) fn fail(&mut self, failures: impl IntoIterator<Item = ((PaymentId, Signature), Failure)>) {
        let mut by_session: BTreeMap<u64, Vec<_>> = BTreeMap::new();
        let (mut invalid, mut shed, mut unconfirmed) = (0, 0, 0);
        for (key, failure) in failures {
            match failure {
                Failure::Invalid(_) => invalid += 1,
                Failure::Busy => shed += 1,
                _ => unconfirmed += 1,
            }
            for session in self.awaiting.remove(&key).expect("a payment fails once") {
                by_session.entry(session).or_default().push((key.0, failure.clone()));
            }
        }
        for (session, failed) in by_session {
            self.reply_failed(session, &failed);
        }
        let counts = [invalid, shed, unconfirmed].into_iter();
        for (count, measure) in counts.zip([Measure::Invalid, Measure::Shed, Measure::Unconfirmed]) {
            if count > 0 {
                self.measure(measure(count));
            }
        }
    }

    fn reply_failed(&mut self, session: u64, failed: &[(PaymentId, Failure)]) {
        let has_holes = failed.iter().any(|(_, failure)| matches!(failure, Failure::TooManyHoles(_)));
        let messages =
            failed.chunks(if has_holes { FAILURES_WITH_HOLES_PER_MESSAGE } else { FAILURES_PER_MESSAGE });
        self.outputs
            .extend(messages.map(|failed| Output::Reply(session, FromGateway::Failed(failed.to_vec()))));
    }
}
