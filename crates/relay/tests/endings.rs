//! How round 0 ends at a relay of 150 validators, each of which answers as the test says.

use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{
    self, Answer, Attempt, Failure, FromGateway, FromValidator, Refusal, ToValidator,
};
use tallyline_protocol::{
    Ballot, Bundle, Invalid, Payment, PaymentId, Round, Stamp, Terms, Timestamp, ValidatorIndex, Vote,
};
use tallyline_relay::{Client, Dispatcher, Origin, Output};

use Says::*;

const NOW: Timestamp = Sample::EPOCH;

/// What a validator answers about one payment.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Says {
    Yes,
    No,
    Taken,
    NoAndTaken,
    ForgedNo,
    LaterYes,
    UnloggedYes,
    Nothing,
}

#[derive(Clone, Debug, PartialEq)]
enum End {
    Receipt,
    Death,
    Failed(Failure),
}

struct Scene {
    sample: Sample,
    relay: Dispatcher,
    payments: Vec<Payment>,
    /// Those that validator 0 has been sent.
    bundles: Vec<Bundle>,
    ends: Vec<(PaymentId, End)>,
    votes_sent: usize,
}

impl Scene {
    fn new(connected: u16) -> Self {
        let sample = Sample::new(1, 150);
        let mut relay = Dispatcher::new(Arc::new(sample.network.clone()));
        (0..connected).for_each(|validator| relay.handle_connected(NOW, ValidatorIndex(validator)));
        Self { sample, relay, payments: Vec::new(), bundles: Vec::new(), ends: Vec::new(), votes_sent: 0 }
    }

    /// Submits one payment for each deadline, which is in seconds from now.
    fn pay(&mut self, deadlines_s: &[i64]) {
        let payment = |(payer, &left_s): (u64, &i64)| {
            let terms = self.sample.terms(payer, 0, 0, 1).dated(NOW - Duration::from_secs(100));
            let deadline = Timestamp(NOW.0.saturating_add_signed(left_s * 1_000_000));
            Terms { deadline, ..terms }.sign(&self.sample.network, &self.sample.wallet(payer))
        };
        self.submit((1..).zip(deadlines_s).map(payment).collect());
    }

    fn submit(&mut self, payments: Vec<Payment>) {
        self.payments.extend(&payments);
        self.relay.handle_submit(NOW, Client { session: 1, origin: Origin(1) }, Attempt::First, payments);
        self.work();
    }

    /// Each validator in turn answers the first bundle, as `says` gives for it and a position.
    fn answer(&mut self, says: impl Fn(usize, usize) -> Says) {
        let (bundle, payments) = (self.bundles[0].root(), self.bundles[0].ids().len());
        for validator in (0..150).map(ValidatorIndex) {
            let said: Vec<_> = (0..payments).map(|position| says(validator.as_usize(), position)).collect();
            let round = if said.contains(&LaterYes) { Round::FIRST.next() } else { Round::FIRST };
            let (mut ballot, mut refusals) = (Ballot::new(round), Vec::new());
            for (position, said) in said.iter().enumerate() {
                match said {
                    No | NoAndTaken | ForgedNo => ballot.say_no(position),
                    Taken => ballot.abstain(position),
                    _ => {}
                }
                refusals.extend(
                    matches!(said, Taken | NoAndTaken).then_some((position as u16, Refusal::Overlaps)),
                );
            }
            let (stamp, key) = (Stamp { bundle, ballot }, &self.sample.validators[validator.as_usize()]);
            let mut vote = match said.contains(&Yes) || said.contains(&LaterYes) {
                true => self.sample.vote(validator.0, 0, NOW, &stamp),
                false => Vote::sign_unlogged(&self.sample.network, key, validator, NOW, &stamp),
            };
            vote.timestamp.0 += u64::from(said.contains(&ForgedNo));
            if !said.contains(&Nothing) {
                let answer = Answer { bundle, vote: Some(vote), earlier: Vec::new(), refusals };
                self.relay.handle_message(NOW, validator, FromValidator::Answer(Box::new(answer)));
                self.work();
            }
        }
    }

    fn work(&mut self) {
        let network = &self.sample.network;
        let payment = |id| *self.payments.iter().find(|payment| payment.id(network) == id).unwrap();
        while let Some(job) = self.relay.poll_job(NOW) {
            self.relay.handle_done(NOW, job.run(network));
        }
        while let Some(output) = self.relay.poll_output() {
            match output {
                Output::Send(ValidatorIndex(0), frame) => match wire::decode(&frame).unwrap() {
                    ToValidator::Submit(root, body) => {
                        self.bundles.push(Bundle::decode_as(network, root, body).unwrap())
                    }
                    other => panic!("a relay sent {other:?}"),
                },
                Output::Reply(_, FromGateway::Receipts(batch)) => {
                    let batch = batch.verify(network).unwrap();
                    self.ends.extend(batch.confirmations().iter().map(|it| (it.id(), End::Receipt)));
                }
                Output::Reply(_, FromGateway::Deaths(batch)) => {
                    self.votes_sent += batch.0.certificates.iter().map(|it| it.votes.len()).sum::<usize>();
                    for (entry, death) in batch.0.entries.iter().zip(batch.verify(network).unwrap()) {
                        let alone = batch.proof(network.quorum(), entry, payment(entry.id));
                        assert_eq!(alone.verify(network).unwrap().id(), death.id());
                        self.ends.push((death.id(), End::Death));
                    }
                }
                Output::Reply(_, FromGateway::Failed(failed)) => {
                    self.ends.extend(failed.into_iter().map(|(id, failure)| (id, End::Failed(failure))));
                }
                _ => {}
            }
        }
    }

    /// Each payment's one reply, if it has had that.
    fn ends(&self) -> Vec<Option<End>> {
        let end = |payment: &Payment| {
            let id = payment.id(&self.sample.network);
            let mut ends = self.ends.iter().filter(|it| it.0 == id).map(|it| it.1.clone());
            ends.next().inspect(|_| assert_eq!(ends.next(), None))
        };
        self.payments.iter().map(end).collect()
    }
}

/// The reply to one payment, with no time passing, when so many validators are linked and these groups answer in order.
fn end(connected: u16, groups: &[(usize, Says)]) -> Option<End> {
    let mut scene = Scene::new(connected);
    scene.pay(&[600]);
    let said: Vec<_> = groups.iter().flat_map(|&(count, says)| vec![says; count]).collect();
    scene.answer(|validator, _| said.get(validator).copied().unwrap_or(Nothing));
    scene.ends().remove(0)
}

#[test]
fn a_quorum_either_way_is_a_proof_and_anything_between_is_a_split_at_once() {
    for noes in [0, 30, 31, 59, 60, 75, 90, 91, 119, 120, 150] {
        let expected = match noes {
            ..=30 => End::Receipt,
            120.. => End::Death,
            _ => End::Failed(Failure::Split),
        };
        for groups in [[(noes, No), (150 - noes, Yes)], [(150 - noes, Yes), (noes, No)]] {
            assert_eq!(end(150, &groups).as_ref(), Some(&expected), "{groups:?}");
        }
    }
    assert_eq!(end(150, &[(16, Taken), (15, No), (119, Yes)]), Some(End::Failed(Failure::Split)));
    assert_eq!(end(150, &[(31, Taken)]), Some(End::Failed(Failure::Overlaps)));
}

#[test]
fn a_split_waits_for_validators_that_could_decide_it_unless_they_are_gone() {
    for groups in [[(119, Yes), (1, No)], [(1, Yes), (119, No)]] {
        assert_eq!(end(121, &groups), None);
        assert_eq!(end(120, &groups), Some(End::Failed(Failure::Split)));
    }
}

#[test]
fn liars_keep_no_payment_from_its_proof() {
    for lie in [Yes, No, Taken, NoAndTaken, ForgedNo, LaterYes, UnloggedYes] {
        assert_eq!(end(149, &[(29, lie), (120, Yes)]), Some(End::Receipt), "{lie:?}");
        assert_eq!(end(149, &[(29, lie), (120, No)]), Some(End::Death), "{lie:?}");
    }
}

#[test]
fn each_payment_of_a_bundle_ends_by_its_own_votes() {
    let mut scene = Scene::new(150);
    scene.pay(&[600; 5]);
    let noes = [0..0, 0..120, 30..150, 50..100, 60..90];
    scene.answer(|validator, position| if noes[position].contains(&validator) { No } else { Yes });
    assert_eq!(
        scene.ends(),
        [End::Receipt, End::Death, End::Death, End::Failed(Failure::Split), End::Receipt].map(Some)
    );
}

#[test]
fn expired_payments_have_a_bundle_to_themselves_and_share_one_quorum_of_noes() {
    let mut scene = Scene::new(150);
    scene.relay.handle_clock(NOW, NOW + Duration::from_secs(10));
    scene.pay(&[9, 600, -50, 10, 5]);
    let of = |positions: &[usize]| positions.iter().map(|&at| scene.payments[at]).collect::<Vec<_>>();
    assert_eq!(Vec::from_iter(scene.bundles.iter().map(Bundle::payments)), [of(&[1, 3]), of(&[0, 2, 4])]);
    scene.bundles.remove(0);
    scene.answer(|_, _| No);
    assert_eq!((scene.ends.len(), scene.votes_sent), (3, 120));
}

#[test]
fn with_no_quorum_a_payment_with_under_a_minute_left_goes_nowhere() {
    for (connected, unheard, has_quorum) in [(119, 0, false), (150, 31, false), (140, 20, true)] {
        let mut scene = Scene::new(connected);
        scene.relay.handle_unheard((1..=unheard).map(ValidatorIndex).collect());
        scene.pay(&[59, 60, -1]);
        let held_back = (!has_quorum).then_some(End::Failed(Failure::NoQuorum));
        assert_eq!(scene.ends(), [held_back.clone(), None, held_back]);
        assert_eq!(scene.bundles.iter().flat_map(Bundle::ids).count(), if has_quorum { 3 } else { 1 });
    }
}

#[test]
fn a_payment_of_format_1_is_kept_out_of_the_bundle_that_validators_would_reject_for_it() {
    let mut scene = Scene::new(150);
    scene.submit(vec![scene.sample.old_payment(1, 0, 0, 1), scene.sample.payment(2, 0, 0, 1)]);
    scene.answer(|_, _| Yes);
    assert_eq!(scene.ends(), [End::Failed(Failure::Invalid(Invalid::OldFormat)), End::Receipt].map(Some));
}

#[test]
fn a_relay_with_no_quorum_says_so_and_not_that_it_is_busy() {
    for (connected, expected) in [(119, Failure::NoQuorum), (120, Failure::BUSY)] {
        let mut scene = Scene::new(connected);
        scene.payments.push(scene.sample.payment(1, 0, 0, 1));
        let client = Client { session: 1, origin: Origin(1) };
        scene.relay.handle_submit(NOW, client, Attempt::Retry, scene.payments.clone());
        scene.relay.handle_timeout(NOW + Duration::from_secs(1));
        scene.work();
        assert_eq!(scene.ends(), [Some(End::Failed(expected))]);
    }
}

#[test]
fn a_backlog_that_can_still_be_confirmed_goes_before_the_expired_but_cannot_starve_another_s() {
    for (origin_of_live, has_expired) in [(1, false), (2, true)] {
        let mut scene = Scene::new(150);
        for (origin, deadline) in
            [(1, NOW - Duration::from_secs(1)), (origin_of_live, NOW + Duration::from_secs(3))]
        {
            let sample = &scene.sample;
            let payment = |offset| {
                let terms = sample.terms(1, 0, offset, 1).dated(NOW - Duration::from_secs(100));
                Terms { deadline, ..terms }.sign(&sample.network, &sample.wallet(1))
            };
            let client = Client { session: origin, origin: Origin(origin) };
            scene.relay.handle_submit(NOW, client, Attempt::Backlog, (0..1000).map(payment).collect());
        }
        scene.work();
        let sent = Vec::from_iter(scene.bundles.iter().flat_map(Bundle::payments).take(128));
        let expired = sent.iter().filter(|it| it.terms.deadline < NOW).count();
        assert!((expired > 0) == has_expired && expired < sent.len() / 2, "{expired} of {}", sent.len());
    }
}
