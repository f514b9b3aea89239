//! What replayed payments make a relay hold, in bytes, with scripted validators and no clock.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, Answer, Attempt, FromGateway, FromValidator, ToValidator};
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
    confirmed: BTreeSet<PaymentId>,
}

impl Scene {
    fn new(validators: u16) -> Self {
        let (sample, now) = (Sample::new(1, validators.into()), Sample::EPOCH);
        let mut relay = Dispatcher::new(Arc::new(sample.network.clone()));
        (0..validators).for_each(|validator| relay.handle_connected(now, ValidatorIndex(validator)));
        let (earlier, votes, asked, bodies, confirmed) = Default::default();
        Self { sample, relay, now, earlier, votes, asked, bodies, most_bodies: 0, confirmed }
    }

    /// Has `voters` cite a bundle of these payments when the first of them comes again.
    fn stamp(&mut self, payments: Vec<Payment>, voters: std::ops::Range<u16>) {
        let bundle = Bundle::new(&self.sample.network, payments);
        let stamp = Stamp { bundle: bundle.root(), exclusions: Default::default() };
        let votes = voters.map(|voter| (bundle.root(), self.sample.vote(voter, 0, Sample::EPOCH, &stamp)));
        self.votes.entry(bundle.ids()[0]).or_default().extend(votes);
        self.earlier.insert(bundle.root(), bundle.body().clone());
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
                Output::Send(to, frame) => self.answer(to, wire::decode(&frame).unwrap()),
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
                let votes = ids.flat_map(|id| &self.votes[&id]);
                let earlier = votes.filter(|(_, vote)| vote.validator == validator).cloned().collect();
                FromValidator::Answer(Box::new(Answer { bundle, vote: None, earlier, refusals: Vec::new() }))
            }
            ToValidator::GetBodies(wanted) => {
                self.asked.insert(wanted[0].1);
                let Some(body) = self.earlier.get(&wanted[0].1) else { return };
                let counted = Counted { bytes: body.0.clone(), _held: self.bodies.clone() };
                FromValidator::Body(wanted[0].1, Some(Body(Bytes::from_owner(counted))))
            }
            _ => return,
        };
        self.relay.handle_message(self.now, validator, reply);
        self.most_bodies = self.most_bodies.max(Arc::strong_count(&self.bodies) - 1);
    }
}

#[test]
fn replays_from_fat_bundles_are_all_confirmed_within_a_bounded_number_of_bytes() {
    let mut scene = Scene::new(6);
    let padding: Vec<_> =
        (1..MAX_BUNDLE_PAYMENTS as u64).map(|at| scene.sample.payment(1, 0, at, 1)).collect();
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
    let stamp = Stamp { bundle: BundleRoot([0; 32]), exclusions: Default::default() };
    let unchecked: Vec<_> = (0..30).map(|voter| scene.sample.vote(voter, 0, Sample::EPOCH, &stamp)).collect();
    for id in cents.iter().map(|cent| cent.id(&scene.sample.network)) {
        scene.votes.insert(id, unchecked.iter().map(|vote| (BundleRoot(id.0), vote.clone())).collect());
    }
    for wave in cents.chunks(1000) {
        scene.submit(wave);
        (0..4).for_each(|_| scene.step());
    }
    assert!((3000..4500).contains(&scene.asked.len()), "it holds votes on {} bundles", scene.asked.len());
}
