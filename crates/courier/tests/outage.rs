//! An outage that outlasts its payments' deadlines, in virtual time: a real courier and a real relay, and validators that
//! take a fixed time for each payment and vote by its deadline alone.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tallyline_courier::{CourierOptions, Outcome, Submission, VerifiedDeaths};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, Answer, FromGateway, FromValidator, ToValidator};
use tallyline_protocol::{Bundle, Offset, Stamp, Terms, Timestamp, ValidatorIndex, Vote};
use tallyline_relay::{Client, Origin, Output};

const CAPACITY_PER_MS: u32 = 10;
const NEW_PER_MS: u64 = 3;
const ROUND_TRIP: Duration = Duration::from_millis(80);
/// Between the courier and the relay.
const LAST_MILE: Duration = Duration::from_millis(20);
const LIFETIME: Duration = Duration::from_secs(2);
const OUTAGE_MS: Range<u64> = 1_000..21_000;
const END_MS: u64 = 33_000;

fn at(ms: u64) -> Timestamp {
    Sample::EPOCH + Duration::from_millis(ms)
}

#[derive(Default)]
struct Validators {
    busy_until: Timestamp,
    answers: VecDeque<(Timestamp, ValidatorIndex, Answer)>,
    unlogged_bundles: usize,
    logged_noes: usize,
}

impl Validators {
    /// All six are alike, so what is sent to the first stands for all.
    fn take(&mut self, sample: &Sample, now: Timestamp, bundle: &Bundle) {
        self.busy_until =
            self.busy_until.max(now) + Duration::from_millis(bundle.body().cost() as u64) / CAPACITY_PER_MS;
        let (mut stamp, time) = (Stamp::all(bundle.root()), self.busy_until);
        let expired = (0..).zip(bundle.payments()).filter(|(_, payment)| payment.terms.deadline < time);
        let noes = expired.inspect(|&(position, _)| stamp.ballot.say_no(position)).count();
        let is_logged = noes < bundle.ids().len();
        match is_logged {
            true => self.logged_noes += noes,
            false => self.unlogged_bundles += 1,
        }
        for (validator, key) in (0..).map(ValidatorIndex).zip(&sample.validators) {
            let vote = match is_logged {
                true => sample.vote(validator.0, 0, time, &stamp),
                false => Vote::sign_unlogged(&sample.network, key, validator, time, &stamp),
            };
            let answer =
                Answer { bundle: bundle.root(), vote: Some(vote), earlier: Vec::new(), refusals: Vec::new() };
            self.answers.push_back((time + ROUND_TRIP, validator, answer));
        }
    }
}

#[test]
fn the_expired_end_by_the_bundle_at_half_capacity_while_new_payments_keep_their_second() {
    let sample = Sample::new(1, 6).with_gateways(1);
    let (network, terms, key) =
        (Arc::new(sample.network.clone()), sample.run_payment(1, 2, 0, 1).terms, sample.wallet(1));
    let mut courier = tallyline_courier::Dispatcher::new(network.clone(), 1, CourierOptions::default());
    let mut relay = tallyline_relay::Dispatcher::new(network.clone());
    let (mut validators, mut replies) = (Validators::default(), VecDeque::new());
    // When each payment was due, and when it had its proof.
    let (mut confirmed, mut dead) = (Vec::new(), Vec::new());
    let mut copies = 0;
    courier.handle_connected(at(0), 0);
    for (ms, now) in (0..END_MS + 1000).map(|ms| (ms, at(ms))) {
        for validator in (0..6).map(ValidatorIndex) {
            if ms == 0 || ms == OUTAGE_MS.end {
                relay.handle_connected(now, validator);
            } else if ms == OUTAGE_MS.start {
                relay.handle_disconnected(now, validator);
                validators.answers.clear();
            }
        }
        for offset in (ms * NEW_PER_MS..(ms + 1) * NEW_PER_MS).filter(|_| ms < END_MS).map(Offset) {
            let payment =
                Terms { offset, issued_at: now, deadline: now + LIFETIME, ..terms }.sign(&network, &key);
            courier.handle_submission(now, payment.id(&network), Submission { tag: ms, ..payment.into() });
        }
        courier.handle_timeout(now);
        while let Some((_, attempt, payments)) = courier.poll_send() {
            copies += payments.len();
            relay.handle_submit(now, Client { session: 1, origin: Origin(1) }, attempt, payments);
            courier.handle_alive(0);
        }
        while let Some((_, from, answer)) = validators.answers.pop_front_if(|it| it.0 <= now) {
            relay.handle_message(now, from, FromValidator::Answer(Box::new(answer)));
        }
        relay.handle_timeout(now);
        while let Some(job) = relay.poll_job(now) {
            relay.handle_done(now, job.run(&network));
        }
        while let Some(output) = relay.poll_output() {
            match output {
                Output::Send(ValidatorIndex(0), frame) => {
                    let Ok(ToValidator::Submit(root, body)) = wire::decode(&frame) else {
                        panic!("not a bundle")
                    };
                    validators.take(&sample, now, &Bundle::decode_as(&network, root, body).unwrap());
                }
                Output::Reply(_, reply) => replies.push_back((now + LAST_MILE, reply)),
                _ => {}
            }
        }
        while let Some((_, reply)) = replies.pop_front_if(|it| it.0 <= now) {
            match reply {
                FromGateway::Receipts(batch) => {
                    courier.handle_receipts(now, 0, &batch.verify(&network).unwrap().into())
                }
                FromGateway::Deaths(batch) => {
                    courier.handle_deaths(now, 0, &VerifiedDeaths::new(&network, batch).unwrap().into())
                }
                FromGateway::Failed(failures) => courier.handle_failures(now, 0, failures),
                FromGateway::Alive | FromGateway::Outage(_) => {}
            }
        }
        for delivery in courier.poll_deliveries() {
            match delivery.outcome {
                Outcome::Confirmed(_) => confirmed.push((delivery.tag, ms)),
                Outcome::Dead(_) => dead.push((delivery.tag, ms)),
                other => panic!("{other:?}"),
            }
        }
    }

    assert_eq!((confirmed.len() + dead.len()) as u64, END_MS * NEW_PER_MS, "some never ended");
    assert!(dead.len() >= 54_000 && dead.iter().all(|&(due, _)| due < OUTAGE_MS.end));
    let per_ms = dead.len() as f64 / (dead.last().unwrap().1 - OUTAGE_MS.end) as f64;
    let slowest_new =
        confirmed.iter().filter(|it| it.0 >= OUTAGE_MS.end).map(|(due, at)| at - due).max().unwrap();
    let (a_bundle, logged) = (dead.len() / validators.unlogged_bundles, validators.logged_noes);
    println!(
        "{per_ms:.1} died a ms, {a_bundle} a bundle, after {copies} copies, {logged} in the log; the slowest new one took {slowest_new} ms"
    );
    assert!(per_ms >= f64::from(CAPACITY_PER_MS) / 2.0 && slowest_new <= 1000);
    assert!(copies < 12 * dead.len(), "{copies} copies were sent");
    assert!(a_bundle >= 32 && logged * 100 < dead.len());
}
