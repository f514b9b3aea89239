//! What replayed payments make a relay hold, in bytes, with scripted validators and no clock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{
    self, Answer, Attempt, FromGateway, FromValidator, PlacesFound, PlacesWanted, ToValidator,
};
use tallyline_protocol::{
    Body, Bundle, BundleRoot, MAX_BUNDLE_PAYMENTS, Payment, PaymentId, Stamp, Timestamp, ValidatorIndex, Vote,
};
use tallyline_relay::{Client, Dispatcher, Origin, Output};

const MIB: usize = 1 << 20;

/// A body's bytes, which count as held for as long as anything shares them.
struct Counted {
    bytes: Bytes,
    _held: Arc<()>,
}

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

struct Scene {
    sample: Sample,
    relay: Dispatcher,
    now: Timestamp,
    earlier: BTreeMap<BundleRoot, Body>,
    /// What validators cite for each payment.
    votes: BTreeMap<PaymentId, Vec<(BundleRoot, Vote)>>,
    asked: BTreeSet<BundleRoot>,
    bodies: Arc<()>,
    most_bodies: usize,
    /// Whether validators first answer a request for places with none.
    answers_twice: bool,
    confirmed: BTreeSet<PaymentId>,
    /// It answers no request for bodies or places by itself.
    liar: Option<ValidatorIndex>,
    asked_of_liar: Option<PlacesWanted>,
    /// The requests that wait in `held` for the test to have them answered.
    holds: fn(ValidatorIndex, &ToValidator) -> bool,
    held: Vec<(ValidatorIndex, ToValidator)>,
}

impl Scene {
    fn new(validators: u16) -> Self {
        let (sample, now) = (Sample::new(1, validators.into()), Sample::EPOCH);
        let mut relay = Dispatcher::new(Arc::new(sample.network.clone()));
        (0..validators).for_each(|validator| relay.handle_connected(now, ValidatorIndex(validator)));
        let (earlier, votes, asked, bodies, confirmed) = Default::default();
        Self {
            sample,
            relay,
            now,
            earlier,
            votes,
            asked,
            bodies,
            most_bodies: 0,
            answers_twice: false,
            confirmed,
            liar: None,
            asked_of_liar: None,
            holds: |_, _| false,
            held: Vec::new(),
        }
    }

    /// Has `voters` cite a bundle of these payments when the first of them comes again.
    fn stamp(&mut self, payments: Vec<Payment>, voters: std::ops::Range<u16>) {
        let bundle = Bundle::new(&self.sample.network, payments);
        let stamp = Stamp { bundle: bundle.root(), ballot: Default::default() };
        let votes = voters.map(|voter| (bundle.root(), self.sample.vote(voter, 0, Sample::EPOCH, &stamp)));
        self.votes.entry(bundle.ids()[0]).or_default().extend(votes);
        self.earlier.insert(bundle.root(), bundle.body().clone());
    }

    /// Has `voters` cite, for each payment, another bundle that never comes. Their votes are never checked.
    fn keep_open(&mut self, payments: &[Payment], voters: std::ops::Range<u16>) {
        let stamp = Stamp { bundle: BundleRoot([0; 32]), ballot: Default::default() };
        let votes: Vec<_> = voters.map(|voter| self.sample.vote(voter, 0, Sample::EPOCH, &stamp)).collect();
        for id in payments.iter().map(|payment| payment.id(&self.sample.network)) {
            self.votes.insert(id, votes.iter().map(|vote| (BundleRoot(id.0), vote.clone())).collect());
        }
    }

    /// Whether another client's payment is confirmed within a second. Just a quorum has stamped it, `few` of them in a second bundle.
    fn confirms_a_retry(&mut self, offset: u64, few: u16) -> bool {
        let [payment, other, third] = [2, 3, 4].map(|payer| self.sample.payment(payer, 1, offset, 1));
        let quorum = self.sample.network.quorum().size() as u16;
        self.stamp(vec![payment, other], 0..quorum - few);
        self.stamp(vec![payment, third], quorum - few..quorum);
        let client = Client { session: 2, origin: Origin(2) };
        self.relay.handle_submit(self.now, client, Attempt::Retry, vec![payment]);
        (0..100).any(|_| {
            self.step();
            self.confirmed.contains(&payment.id(&self.sample.network))
        })
    }

    fn submit(&mut self, payments: &[Payment]) {
        let client = Client { session: 1, origin: Origin(1) };
        self.relay.handle_submit(self.now, client, Attempt::First, payments.to_vec());
    }

    /// Validators answer all that has been sent before any job runs, as when the processors are behind.
    fn step(&mut self) {
        self.now = self.now + Duration::from_millis(10);
        self.relay.handle_timeout(self.now);
        while let Some(output) = self.relay.poll_output() {
            match output {
                Output::Send(to, frame) => match wire::decode(&frame).unwrap() {
                    request if (self.holds)(to, &request) => self.held.push((to, request)),
                    request => self.answer(to, request),
                },
                Output::Reply(_, FromGateway::Receipts(batch)) => {
                    let batch = batch.verify(&self.sample.network).unwrap();
                    self.confirmed.extend(batch.confirmations().iter().map(|it| it.id()));
                }
                _ => {}
            }
        }
        while let Some(job) = self.relay.poll_job(self.now) {
            self.relay.handle_done(self.now, job.run(&self.sample.network));
        }
    }

    fn answer(&mut self, validator: ValidatorIndex, request: ToValidator) {
        let reply = match request {
            ToValidator::Submit(bundle, body) => {
                let ids = body.payments().unwrap().into_iter().map(|it| it.id(&self.sample.network));
                let votes = ids.flat_map(|id| self.votes.get(&id)).flatten();
                let earlier = votes.filter(|(_, vote)| vote.validator == validator).cloned().collect();
                FromValidator::Answer(Box::new(Answer { bundle, vote: None, earlier, refusals: Vec::new() }))
            }
            ToValidator::GetPlaces(wanted) if self.liar == Some(validator) => {
                return self.asked_of_liar = Some(*wanted);
            }
            _ if self.liar == Some(validator) => return,
            ToValidator::GetBodies(wanted) => {
                self.asked.insert(wanted[0].1);
                let Some(body) = self.earlier.get(&wanted[0].1) else { return };
                let counted = Counted { bytes: body.0.clone(), _held: self.bodies.clone() };
                FromValidator::Body(wanted[0].1, Some(Body(Bytes::from_owner(counted))))
            }
            ToValidator::GetPlaces(wanted) => {
                if self.answers_twice {
                    let none = FromValidator::Places(wanted.bundle, Vec::new());
                    self.relay.handle_message(self.now, validator, none);
                }
                self.places(&wanted)
            }
            _ => return,
        };
        self.relay.handle_message(self.now, validator, reply);
        self.most_bodies = self.most_bodies.max(Arc::strong_count(&self.bodies) - 1);
    }

    fn places(&self, wanted: &PlacesWanted) -> FromValidator {
        let mut found = PlacesFound::new(wanted);
        for (_, stamp) in &wanted.stamps {
            if let Some(body) = self.earlier.get(&stamp.bundle) {
                found.search(stamp, &Bundle::decode(&self.sample.network, body.clone()).unwrap());
            }
        }
        found.finish()
    }

    /// Has each of `voters` cite a bundle of its own for this payment.
    fn split(&mut self, payment: Payment, voters: std::ops::Range<u16>) {
        for voter in voters {
            self.stamp(vec![payment, self.sample.payment(1, 0, voter.into(), 1)], voter..voter + 1);
        }
    }

    fn step_until_the_liar_is_asked_for_places(&mut self) -> PlacesWanted {
        let step = |_| {
            self.step();
            self.asked_of_liar.take()
        };
        (0..100).find_map(step).expect("the liar is never asked")
    }
}

#[test]
fn replays_from_fat_bundles_are_all_confirmed_within_a_bounded_number_of_bytes() {
    let mut scene = Scene::new(6);
    // A body is short if its payments share a payer or a payee.
    let padding: Vec<_> =
        (1..MAX_BUNDLE_PAYMENTS as u64).map(|at| scene.sample.payment(1 + at, 2 + at, at, 1)).collect();
    let cents: Vec<_> = (0..800).map(|offset| scene.sample.payment(0, 1, offset, 1)).collect();
    cents.iter().for_each(|&cent| scene.stamp([&[cent], &padding[..]].concat(), 0..6));

    scene.submit(&cents);
    (0..400).for_each(|_| scene.step());
    assert_eq!(scene.confirmed.len(), cents.len());
    let body_bytes = scene.earlier.values().next().unwrap().0.len();
    assert!(cents.len() * body_bytes > 150 * MIB);
    // The shelf's bodies, and those that wait to be decoded.
    assert!(
        scene.most_bodies * body_bytes < 70 * MIB,
        "it held {} MiB",
        scene.most_bodies * body_bytes / MIB
    );
}

/// Each bundle that is asked for shows that β + 1 votes on it are held.
#[test]
fn a_relay_holds_only_so_many_of_each_validators_earlier_votes() {
    let mut scene = Scene::new(150);
    let cents: Vec<_> = (0..6000).map(|offset| scene.sample.payment(0, 1, offset, 1)).collect();
    scene.keep_open(&cents, 0..30);
    for wave in cents.chunks(1000) {
        scene.submit(wave);
        (0..4).for_each(|_| scene.step());
    }
    assert!((3000..4500).contains(&scene.asked.len()), "it holds votes on {} bundles", scene.asked.len());
}

#[test]
fn a_few_replays_in_full_bundles_do_not_use_up_the_room_for_places() {
    let mut scene = Scene::new(150);
    let cents: Vec<_> = (0..24 * 256).map(|offset| scene.sample.payment(0, 1, offset, 1)).collect();
    for wave in cents.chunks(256) {
        let replays: Vec<_> = wave.iter().copied().step_by(16).collect();
        scene.keep_open(&replays, 110..120);
        scene.submit(wave);
        (0..8).for_each(|_| scene.step());
    }
    assert!(scene.confirms_a_retry(0, 10));
}

/// Otherwise a liar could send a full reply for each bundle that it has cited, on the room that was lent for one.
#[test]
fn only_the_first_reply_to_a_request_for_places_is_taken() {
    let mut scene = Scene::new(11);
    assert!(scene.confirms_a_retry(0, 1));
    let mut scene = Scene { answers_twice: true, ..Scene::new(11) };
    assert!(!scene.confirms_a_retry(0, 1));
}

#[test]
fn one_clients_open_replays_leave_room_for_the_votes_on_anothers_retry() {
    let mut scene = Scene::new(150);
    assert!(scene.confirms_a_retry(0, 0));
    let cents: Vec<_> = (0..4000).map(|offset| scene.sample.payment(0, 1, offset, 1)).collect();
    scene.keep_open(&cents, 0..31);
    for wave in cents.chunks(1000) {
        scene.submit(wave);
        (0..4).for_each(|_| scene.step());
    }
    assert!(scene.confirms_a_retry(1, 0), "another client's retry waits");
}

/// The retry shares its bundle with replays, and more of those fill the budget before its body has come.
#[test]
fn a_retry_keeps_its_votes_while_another_clients_replays_keep_coming() {
    let mut scene = Scene::new(150);
    let cents: Vec<_> = (0..9000).map(|offset| scene.sample.payment(0, 1, offset, 1)).collect();
    scene.keep_open(&cents, 0..31);
    let retry = scene.sample.payment(2, 1, 0, 1);
    scene
        .stamp(vec![retry, scene.sample.payment(3, 1, 0, 1)], 0..scene.sample.network.quorum().size() as u16);
    scene.holds = |_, request| matches!(request, ToValidator::GetBodies(_));
    for (number, wave) in cents.chunks(1000).enumerate() {
        if number == 4 {
            let client = Client { session: 2, origin: Origin(2) };
            scene.relay.handle_submit(scene.now, client, Attempt::First, vec![retry]);
        }
        scene.submit(wave);
        (0..4).for_each(|_| scene.step());
    }
    std::mem::take(&mut scene.held).into_iter().for_each(|(to, request)| scene.answer(to, request));
    (0..3).for_each(|_| scene.step());
    assert_eq!(scene.confirmed, [retry.id(&scene.sample.network)].into());
    assert!(scene.asked.len() < 4500, "it holds votes on {} bundles", scene.asked.len());
}

/// The liar's forged vote makes the bundle one to fetch, so validator 0 is not asked for its places there.
#[test]
fn a_liars_places_do_not_call_off_the_fetch_that_an_honest_vote_waits_for() {
    let (mut scene, liar) = (Scene::new(6), ValidatorIndex(1));
    let [victim, other] = [0, 1].map(|offset| scene.sample.payment(0, 1, offset, 1));
    scene.liar = Some(liar);
    scene.stamp(vec![victim, scene.sample.payment(2, 0, 0, 1)], 0..2);
    let (shared, forged) = &mut scene.votes.get_mut(&victim.id(&scene.sample.network)).unwrap()[1];
    forged.sequence = forged.sequence.next();
    let stamp = (forged.sequence, Stamp { bundle: *shared, ballot: Default::default() });
    scene.split(victim, 2..6);
    scene.split(other, 0..6);

    scene.submit(&[victim, other]);
    let wanted = PlacesWanted { stamps: vec![stamp], ..scene.step_until_the_liar_is_asked_for_places() };
    scene.relay.handle_message(scene.now, liar, scene.places(&wanted));
    (0..40).for_each(|_| scene.step());
    assert_eq!(scene.confirmed.len(), 2);
}

/// The liar cites validator 0's bundle, which makes it one to fetch, and then sends a false body, which makes it lone again.
/// Validator 0 has been asked for places by then. Returns whether the payment that needs its vote there is confirmed.
fn survives_a_fetch_that_is_called_off(cites_late: bool, places_come_first: bool) -> bool {
    const LIAR: ValidatorIndex = ValidatorIndex(5);
    let mut scene = Scene::new(6);
    let [bait, victim, other] = [0, 1, 2].map(|offset| scene.sample.payment(0, 1, offset, 1));
    // Whoever has served a body is asked first for the next.
    scene.stamp(vec![bait, scene.sample.payment(2, 0, 0, 1)], 0..6);
    scene.submit(&[bait]);
    (0..20).for_each(|_| scene.step());

    let shared = vec![victim, scene.sample.payment(2, 0, 1, 1)];
    [0..1, 5..6].into_iter().for_each(|voters| scene.stamp(shared.clone(), voters));
    scene.split(victim, 1..5);
    scene.split(other, 0..5);
    scene.holds = |to, request| to == LIAR || to.0 == 0 && matches!(request, ToValidator::GetPlaces(_));
    let take = |scene: &mut Scene, from: ValidatorIndex| {
        let is_held = |_| {
            scene.step();
            scene.held.iter().position(|(to, _)| *to == from)
        };
        let position = (0..10).find_map(is_held).expect("it is never asked");
        scene.held.remove(position).1
    };
    scene.submit(&[victim, other]);
    let mut bundle = Some(take(&mut scene, LIAR));
    bundle.take_if(|_| !cites_late).into_iter().for_each(|it| scene.answer(LIAR, it));
    let mut places = Some(take(&mut scene, ValidatorIndex(0)));
    bundle.into_iter().for_each(|it| scene.answer(LIAR, it));
    places.take_if(|_| places_come_first).into_iter().for_each(|it| scene.answer(ValidatorIndex(0), it));

    let ToValidator::GetBodies(wanted) = take(&mut scene, LIAR) else { panic!("no body is wanted") };
    let false_body = FromValidator::Body(wanted[0].1, Some(Body(Bytes::new())));
    scene.relay.handle_message(scene.now, LIAR, false_body);
    (0..3).for_each(|_| scene.step());
    places.into_iter().for_each(|it| scene.answer(ValidatorIndex(0), it));
    scene.holds = |to, _| to == LIAR;
    while let Some((to, request)) = scene.held.pop() {
        scene.answer(to, request);
    }
    (0..40).for_each(|_| scene.step());
    scene.confirmed.len() == 3
}

#[test]
fn a_validator_is_asked_again_for_its_places_that_were_dropped_for_a_liars_vote() {
    assert!(survives_a_fetch_that_is_called_off(true, true));
}

#[test]
fn a_validator_is_asked_for_its_places_in_a_bundle_that_is_no_longer_fetched() {
    assert!(survives_a_fetch_that_is_called_off(false, true));
}

#[test]
fn it_is_asked_for_those_even_if_it_has_yet_to_answer_about_others() {
    assert!(survives_a_fetch_that_is_called_off(false, false));
}

#[test]
fn places_that_come_after_a_fetch_is_called_off_are_taken() {
    assert!(survives_a_fetch_that_is_called_off(true, false));
}
