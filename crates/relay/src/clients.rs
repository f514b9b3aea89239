//! Who awaits each payment, and the replies to them.
//!
//! Anyone who has seen a payment can send it. So each origin that sends it has a place in its own lane of the intake, and is
//! refused only from that. The first place to be served admits the payment for all of them. The others are then void, and the
//! intake drops them as it comes to them.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;

use foldhash::HashMap;
use tallyline_protocol::wire::{Attempt, Failure, FromGateway};
use tallyline_protocol::{Choice, DeathBatch, PaymentId, ReceiptBatch, Timestamp};

use crate::Certified;
use crate::flight::{Ended, Flight, Positions};
use crate::intake::{Key, Origin, Waiting};
use crate::output::{Measure, Output};

/// How many sessions may always await one payment, and the most that one origin may have there.
const SESSIONS_PER_PAYMENT: usize = 64;
/// How many more may await payments, all told, so that a crowd around a payment does not shut out its payer. Few, since
/// their receipts are made while everyone else waits.
const MAX_EXTRA_SESSIONS: usize = 1 << 14;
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

/// Both lists are in order of origin.
#[derive(Debug)]
struct Awaited {
    clients: Vec<Client>,
    /// One for each origin, until the payment is admitted. Then there are none.
    places: Vec<Place>,
}

/// Where an origin's copy waits in the intake.
#[derive(Debug)]
struct Place {
    origin: Origin,
    attempt: Attempt,
    since: Timestamp,
}

#[derive(Debug, Default)]
pub(crate) struct Clients {
    /// Whether delivery nodes want every receipt too.
    is_followed: bool,
    awaiting: HashMap<Key, Awaited>,
    extra_sessions: usize,
    outputs: VecDeque<Output>,
}

impl Place {
    fn of(&Waiting { origin, attempt, since, .. }: &Waiting) -> Self {
        Self { origin, attempt, since }
    }
}

impl Awaited {
    fn clients_of(&self, origin: Origin) -> Range<usize> {
        self.clients.partition_point(|it| it.origin < origin)
            ..self.clients.partition_point(|it| it.origin <= origin)
    }

    /// The index of a copy's place, unless that is void.
    fn place_of(&self, copy: &Waiting) -> Option<usize> {
        let at = self.places.binary_search_by_key(&copy.origin, |place| place.origin).ok()?;
        (self.places[at].attempt == copy.attempt && self.places[at].since == copy.since).then_some(at)
    }

    fn extra_sessions(&self) -> usize {
        self.clients.len().saturating_sub(SESSIONS_PER_PAYMENT)
    }
}

impl Clients {
    pub fn new(is_followed: bool) -> Self {
        Self { is_followed, ..Self::default() }
    }

    pub fn payments_awaited(&self) -> usize {
        self.awaiting.len()
    }

    pub fn poll_output(&mut self) -> Option<Output> {
        self.outputs.pop_front()
    }

    /// Notes that a session awaits a payment. If its origin needs a place in the intake, `queue` says whether it got one.
    pub fn register(
        &mut self,
        session: u64,
        copy: Waiting,
        queue: impl FnOnce(Waiting) -> bool,
    ) -> Registered {
        let (client, place) = (Client { session, origin: copy.origin }, Place::of(&copy));
        let awaited = match self.awaiting.entry(copy.key()) {
            Entry::Occupied(awaited) => awaited.into_mut(),
            Entry::Vacant(vacant) => {
                if !queue(copy) {
                    return Registered::Refused;
                }
                vacant.insert(Awaited { clients: vec![client], places: vec![place] });
                return Registered::New;
            }
        };
        let own = awaited.clients_of(client.origin);
        let is_new = !awaited.clients[own.clone()].contains(&client);
        let is_extra = is_new && awaited.clients.len() >= SESSIONS_PER_PAYMENT;
        if is_extra && (own.len() == SESSIONS_PER_PAYMENT || self.extra_sessions == MAX_EXTRA_SESSIONS) {
            return Registered::Refused;
        }
        match awaited.places.binary_search_by_key(&client.origin, |place| place.origin) {
            // A first attempt must not wait behind its origin's earlier copy.
            Ok(at) if place.attempt == Attempt::First && awaited.places[at].attempt != Attempt::First => {
                if queue(copy) {
                    awaited.places[at] = place;
                }
            }
            Ok(_) => {}
            Err(_) if awaited.places.is_empty() => {}
            Err(at) => {
                if !queue(copy) {
                    return Registered::Refused;
                }
                awaited.places.insert(at, place);
            }
        }
        if is_new {
            awaited.clients.insert(own.end, client);
            self.extra_sessions += usize::from(is_extra);
        }
        Registered::Joined
    }

    /// A copy's turn has come. Returns whether it admits the payment, which it does unless its place is void.
    pub fn admit(&mut self, copy: &Waiting) -> bool {
        let awaited = self.awaiting.get_mut(&copy.key()).filter(|awaited| awaited.place_of(copy).is_some());
        awaited.map(|awaited| awaited.places = Vec::new()).is_some()
    }

    /// Whether a copy's place is not void.
    pub fn has_place(&self, copy: &Waiting) -> bool {
        self.awaiting.get(&copy.key()).is_some_and(|awaited| awaited.place_of(copy).is_some())
    }

    /// Moves a copy to the backlog, if `queue` has a place for it there and its own is not void.
    pub fn park(&mut self, now: Timestamp, copy: &Waiting, queue: impl FnOnce(Waiting) -> bool) -> bool {
        let Some(awaited) = self.awaiting.get_mut(&copy.key()) else { return false };
        let parked = Waiting { attempt: Attempt::Backlog, since: now, ..*copy };
        let at = awaited.place_of(copy).filter(|_| queue(parked));
        at.map(|at| awaited.places[at] = Place::of(&parked)).is_some()
    }

    /// Forgets a client. If it was its origin's last, the origin's place is void.
    pub fn withdraw(&mut self, client: Client, key: Key) {
        let Entry::Occupied(mut entry) = self.awaiting.entry(key) else { return };
        let awaited = entry.get_mut();
        self.extra_sessions -= awaited.extra_sessions();
        awaited.clients.retain(|&other| other != client);
        self.extra_sessions += awaited.extra_sessions();
        if !awaited.places.is_empty() && awaited.clients_of(client.origin).is_empty() {
            awaited.places.retain(|place| place.origin != client.origin);
            if awaited.places.is_empty() {
                entry.remove();
            }
        }
    }

    /// Answers `Busy` for copies that have waited too long.
    pub fn shed(&mut self, copies: Vec<Waiting>) {
        let (mut by_session, mut shed) = (BTreeMap::<u64, Vec<_>>::new(), 0);
        for copy in copies {
            let sessions = self.expire(&copy);
            shed += usize::from(!sessions.is_empty());
            sessions
                .into_iter()
                .for_each(|session| by_session.entry(session).or_default().push((copy.id, Failure::BUSY)));
        }
        by_session.into_iter().for_each(|(session, refused)| self.refuse(session, &refused));
        self.outputs.extend((shed > 0).then_some(Output::Measure(Measure::Shed(shed))));
    }

    /// Returns the sessions that are refused with a copy, which are all of its own origin.
    fn expire(&mut self, copy: &Waiting) -> Vec<u64> {
        let Entry::Occupied(mut entry) = self.awaiting.entry(copy.key()) else { return Vec::new() };
        let awaited = entry.get_mut();
        let Some(at) = awaited.place_of(copy) else { return Vec::new() };
        awaited.places.remove(at);
        self.extra_sessions -= awaited.extra_sessions();
        let shed = awaited.clients.drain(awaited.clients_of(copy.origin)).map(|it| it.session).collect();
        self.extra_sessions += awaited.extra_sessions();
        if awaited.places.is_empty() {
            entry.remove();
        }
        shed
    }

    /// Sends proofs to all who await these payments.
    pub fn prove(&mut self, flight: &Flight, Ended { confirmed, dead }: Ended) {
        if !confirmed.is_empty() {
            self.send_proofs(flight, Choice::Yes, confirmed);
            self.outputs.push_back(Output::Measure(Measure::Confirmed(confirmed.len())));
        }
        if !dead.is_empty() {
            self.send_proofs(flight, Choice::No, dead);
            self.outputs.push_back(Output::Measure(Measure::Dead(dead.len())));
        }
    }

    fn send_proofs(&mut self, flight: &Flight, choice: Choice, ended: Positions) {
        let mut by_session: BTreeMap<u64, Vec<usize>> = BTreeMap::new();
        for position in ended.iter() {
            for session in self.finish(&flight.key(position)) {
                by_session.entry(session).or_default().push(position);
            }
        }
        let proofs = flight.proofs(choice, ended);
        for (session, positions) in by_session {
            self.outputs.extend(
                proofs.of(&positions).into_iter().map(|batch| Output::Reply(session, reply(choice, batch))),
            );
        }
        if self.is_followed && choice == Choice::Yes {
            let positions = Vec::from_iter(ended.iter());
            let batches = proofs.of(&positions);
            let certified = Certified::new(flight.bundle().clone(), positions, batches);
            self.outputs.push_back(Output::Certified(Arc::new(certified)));
        }
    }

    /// Shares out a bundler's proofs. `keys` says which payment each entry is for.
    pub fn pass_on(&mut self, choice: Choice, batch: &ReceiptBatch, keys: &[Key]) {
        let mut by_session: BTreeMap<u64, Vec<_>> = BTreeMap::new();
        for (entry, key) in batch.entries.iter().zip(keys) {
            self.finish(key).for_each(|session| by_session.entry(session).or_default().push(entry.clone()));
        }
        for (session, mut entries) in by_session {
            // A client is sent only the votes that its own payments need.
            let (mut certificates, mut numbers) = (Vec::new(), BTreeMap::new());
            for placed in entries.iter_mut().flat_map(|entry| &mut entry.places) {
                placed.certificate = *numbers.entry(placed.certificate).or_insert_with(|| {
                    certificates.push(batch.certificates[usize::from(placed.certificate)].clone());
                    (certificates.len() - 1) as u16
                });
            }
            self.outputs
                .push_back(Output::Reply(session, reply(choice, ReceiptBatch { certificates, entries })));
        }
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
            for session in self.finish(&key) {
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

    /// Forgets an admitted payment, and returns the sessions that awaited it.
    fn finish(&mut self, key: &Key) -> impl Iterator<Item = u64> + use<> {
        let awaited = self.awaiting.remove(key).expect("an admitted payment is awaited until its one reply");
        self.extra_sessions -= awaited.extra_sessions();
        awaited.clients.into_iter().map(|client| client.session)
    }
}

fn reply(choice: Choice, batch: ReceiptBatch) -> FromGateway {
    match choice {
        Choice::Yes => FromGateway::Receipts(batch),
        Choice::No => FromGateway::Deaths(DeathBatch(batch)),
    }
}
