//! Who awaits each payment, and the replies to them.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};

use foldhash::HashMap;
use tallyline_protocol::PaymentId;
use tallyline_protocol::wire::{Attempt, Failure, FromGateway};

use crate::flight::{Flight, Key, Positions};
use crate::intake::Origin;
use crate::output::{Measure, Output};

const MAX_SESSIONS_AWAITING_ONE_PAYMENT: usize = 64;
/// So that a message fits in a frame: a failure that lists holes can take 10 kB, and any other 36 bytes.
const FAILURES_PER_MESSAGE: usize = 4096;
const FAILURES_WITH_HOLES_PER_MESSAGE: usize = 64;

/// Who submits.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Client {
    /// Where its replies go.
    pub session: u64,
    /// With whom it shares its turn and its reputation.
    pub origin: Origin,
}

/// What became of a submission.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Registered {
    New,
    /// The payment was already in hand.
    Joined,
    Refused,
}

#[derive(Debug)]
struct Awaited {
    sessions: Vec<u64>,
    /// Who first sent it as a first attempt while it was in hand.
    joined_as_first: Option<Origin>,
}

#[derive(Debug, Default)]
pub(crate) struct Clients {
    awaiting: HashMap<Key, Awaited>,
    outputs: VecDeque<Output>,
}

impl Clients {
    pub fn payments_awaited(&self) -> usize {
        self.awaiting.len()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Notes that a client awaits a payment. If nobody does yet, `queue` says whether it was let in.
    pub fn register(
        &mut self,
        Client { session, origin }: Client,
        attempt: Attempt,
        key: Key,
        queue: impl FnOnce() -> bool,
    ) -> Registered {
        let awaited = match self.awaiting.entry(key) {
            Entry::Occupied(awaited) => awaited.into_mut(),
            Entry::Vacant(place) if queue() => {
                place.insert(Awaited { sessions: vec![session], joined_as_first: None });
                return Registered::New;
            }
            Entry::Vacant(_) => return Registered::Refused,
        };
        if !awaited.sessions.contains(&session) {
            if awaited.sessions.len() == MAX_SESSIONS_AWAITING_ONE_PAYMENT {
                return Registered::Refused;
            }
            awaited.sessions.push(session);
        }
        if attempt == Attempt::First {
            awaited.joined_as_first.get_or_insert(origin);
        }
        Registered::Joined
    }

    /// Who has sent a first attempt of a payment that was already in hand.
    pub fn joined_as_first(&self, key: &Key) -> Option<Origin> {
        self.awaiting.get(key)?.joined_as_first
    }

    /// Sends receipts to all who await these payments.
    pub fn confirm(&mut self, flight: &Flight, confirmed: Positions) {
        let mut by_session: BTreeMap<u64, Vec<usize>> = BTreeMap::new();
        for position in confirmed.iter() {
            let awaited = self.awaiting.remove(&flight.key(position)).expect("open payments are awaited");
            for session in awaited.sessions {
                by_session.entry(session).or_default().push(position);
            }
        }
        let receipts = flight.receipts(confirmed);
        for (session, positions) in by_session {
            let batches = receipts.of(&positions);
            self.outputs.extend(
                batches.into_iter().map(|batch| Output::Reply(session, FromGateway::Receipts(batch))),
            );
        }
        self.outputs.push_back(Output::Measure(Measure::Confirmed(confirmed.len())));
    }

    /// Tells all who await these payments that the relay has stopped working on them.
    pub fn fail(&mut self, failures: impl IntoIterator<Item = (Key, Failure)>) {
        let mut by_session: BTreeMap<u64, Vec<_>> = BTreeMap::new();
        let mut counts = [0; 3];
        for (key, failure) in failures {
            counts[match failure {
                Failure::Invalid(_) => 0,
                Failure::Busy { .. } => 1,
                _ => 2,
            }] += 1;
            for session in self.awaiting.remove(&key).expect("a payment fails once").sessions {
                by_session.entry(session).or_default().push((key.0, failure.clone()));
            }
        }
        by_session.into_iter().for_each(|(session, failed)| self.refuse(session, &failed));
        let measures = counts.into_iter().zip([Measure::Invalid, Measure::Shed, Measure::Unconfirmed]);
        self.outputs
            .extend(measures.filter(|&(count, _)| count > 0).map(|(count, it)| Output::Measure(it(count))));
    }

    /// Sends failures to one session.
    pub fn refuse(&mut self, session: u64, failed: &[(PaymentId, Failure)]) {
        let has_holes = failed.iter().any(|(_, failure)| matches!(failure, Failure::TooManyHoles(_)));
        let messages =
            failed.chunks(if has_holes { FAILURES_WITH_HOLES_PER_MESSAGE } else { FAILURES_PER_MESSAGE });
        self.outputs
            .extend(messages.map(|failed| Output::Reply(session, FromGateway::Failed(failed.to_vec()))));
    }
}
