//! Archives end what the first round of voting leaves open, with no help from the payer.

use std::time::Duration;

use serde::de::DeserializeOwned;
use tallyline_api::archive::{
    ExpiryQuery, Lookup, PaymentStatus, RequestState, Settled, Settlement, State, Status,
};
use tallyline_api::text::Base64;
use tallyline_devnet::Role;
use tallyline_protocol::{
    Amount, Expired, Payment, PaymentRequest, ProofFile, Round, SignedExpiry, Terms, Verdict, wire,
};
use tallyline_service::client::call;
use tallyline_service::{Clock, SystemClock};

use crate::client::payer;
use crate::program::{PATIENCE, eventually};
use crate::rig::Rig;

/// Long enough for a busy machine to have a payment stamped.
const LIFETIME: Duration = Duration::from_secs(8);

impl Rig {
    fn archive_url(&self, archive: usize, path: &str) -> String {
        format!("{}/v1/{path}", self.node(Role::Archive.node(archive)).http)
    }

    fn archive_says<T: DeserializeOwned>(&self, archive: usize, path: &str) -> Option<T> {
        self.runtime.block_on(call(self.http().get(self.archive_url(archive, path)), PATIENCE)).ok()
    }

    /// Waits for an archive to prove how a payment ended, and in which round.
    fn ending(&self, archive: usize, payment: &Payment) -> (State, u32) {
        let (network, lookup) = (self.devnet.network(), Lookup { payment: Base64(wire::encode(payment)) });
        let status = eventually("the payment has ended", || {
            let request = self.http().post(self.archive_url(archive, "payments/lookup?wait_ms=5000"));
            self.runtime
                .block_on(call::<PaymentStatus>(request.json(&lookup), PATIENCE))
                .ok()
                .filter(|it| it.state.is_final())
        });
        match (
            status.state,
            ProofFile::decode(network, &status.proof.unwrap().0).unwrap().verify(network).unwrap(),
        ) {
            (State::Confirmed, Verdict::Confirmed(proved)) if proved.id() == payment.id(network) => {}
            (State::Dead, Verdict::Dead(proved)) if proved.id() == payment.id(network) => {}
            other => panic!("the proof is of something else: {other:?}"),
        }
        (status.state, status.round)
    }

    fn short_lived(&self, terms: Terms) -> Payment {
        Terms { deadline: terms.issued_at + LIFETIME, ..terms }.sign(self.devnet.network(), &payer())
    }
}

/// No archive runs yet, so none sends a payment on before the test has staged its votes.
fn staging() -> Rig {
    let mut rig = Rig::without_banks();
    rig.kill(Role::Archive, 0..3);
    rig
}

fn outlive(payment: &Payment) {
    std::thread::sleep(payment.terms.deadline.since(SystemClock.now()) + Duration::from_millis(100));
}

#[test]
fn an_even_split_ends_with_one_winner_though_a_validator_and_the_rounds_archive_are_down() {
    let mut rig = staging();
    let rivals = [rig.payment(0, 10), rig.payment(0, 10)];
    rig.stamp_at(0..3, rivals[0]);
    rig.stamp_at(3..6, rivals[1]);
    rig.kill(Role::Validator, 0..1);
    let owner = rig.devnet.network().turn(&rivals[0].terms.payer, Round(1));
    let last = (owner + 2) % 3;
    rig.restart(Role::Archive, last..last + 1);
    assert_eq!(rivals.map(|it| rig.ending(last, &it)), [(State::Dead, 1), (State::Confirmed, 1)]);

    rig.restart(Role::Validator, 0..1);
    rig.restart(Role::Archive, owner..owner + 1);
    assert_eq!(rivals.map(|it| rig.ending(owner, &it)), [(State::Dead, 1), (State::Confirmed, 1)]);
    rig.assert_audit(1);
}

#[test]
fn a_three_way_split_kills_all_three_and_releases_their_range() {
    let mut rig = staging();
    let rivals = [0, 2, 4].map(|first| (first..first + 2, rig.payment(0, 10)));
    rivals.iter().cloned().for_each(|(voters, payment)| rig.stamp_at(voters, payment));
    rig.restart(Role::Archive, 0..3);
    let terms = rivals[0].1.terms;
    for archive in 0..3 {
        assert!(rivals.iter().all(|(_, payment)| rig.ending(archive, payment) == (State::Dead, 1)));
        let page: Settled = eventually("it answers", || {
            rig.archive_says(archive, &format!("accounts/{}/settled", terms.payer))
        });
        let proofs = page.verify(rig.devnet.network(), &terms.payer).unwrap();
        assert!(matches!(&proofs[..], [Settlement::Released(it)] if it.points().ranges() == [terms.range()]));
    }
}

#[test]
fn payments_whose_deadlines_pass_in_an_outage_all_end() {
    let mut rig = staging();
    let bundles = [1, 2, 4].map(|voters: usize| {
        let offsets = (0..200).map(|offset| 200 * voters as u64 + offset);
        let payments: Vec<_> = offsets.map(|offset| rig.short_lived(rig.terms(offset, 1))).collect();
        (0..voters)
            .for_each(|validator| assert!(rig.offer(validator, &payments).unwrap().refusals.is_empty()));
        payments
    });
    outlive(&bundles[2][199]);
    rig.restart(Role::Archive, 0..3);
    for archive in 0..3 {
        let endings = bundles.each_ref().map(|payments| rig.ending(archive, &payments[0]));
        assert_eq!(endings.map(|(state, _)| state), [State::Dead, State::Dead, State::Confirmed]);
        let has_all = |it: &Status| (it.confirmed, it.dead, it.open_bundles) == (200, 400, 0);
        eventually("all have ended", || rig.archive_says(archive, "status").filter(has_all));
    }
}

#[test]
fn a_payment_that_no_log_has_gets_a_proof_of_death_when_it_is_looked_up() {
    let mut rig = staging();
    let [stamped, unsent] = [(); 2].map(|()| rig.short_lived(rig.terms(0, 10)));
    rig.stamp_at(0..2, stamped);
    outlive(&unsent);
    rig.restart(Role::Archive, 0..3);
    assert_eq!([stamped, unsent].map(|it| rig.ending(0, &it)), [(State::Dead, 1), (State::Dead, 0)]);
}

#[test]
fn a_request_whose_payment_died_half_voted_expires_at_every_archive() {
    let mut rig = staging();
    let (terms, network) = (rig.terms(0, 10), rig.devnet.network().clone());
    let request =
        PaymentRequest::new(&[1; 32], terms.payee, Amount(10), "order", terms.issued_at + LIFETIME, 60)
            .unwrap();
    let payment = rig.short_lived(Terms { reference: request.reference, ..terms });
    assert!(request.is_paid_by(&payment.terms));
    rig.stamp_at(0..2, payment);
    outlive(&payment);
    rig.restart(Role::Archive, 0..3);
    let query = ExpiryQuery {
        brief: false,
        payee: request.payee,
        amount: request.amount,
        reference: request.reference,
        wait_ms: Some(5000),
    };
    let statements = [0, 1, 2].map(|archive| {
        eventually("it has expired", || {
            let asked = rig.http().get(rig.archive_url(archive, "expiry")).query(&query);
            let RequestState::Expired { statement } = rig.runtime.block_on(call(asked, PATIENCE)).ok()?
            else {
                return None;
            };
            wire::decode::<SignedExpiry>(&statement.0).ok()
        })
    });
    assert!(Expired::verify(&network, &request, &statements[..1]).is_err());
    assert!(statements.windows(2).all(|majority| Expired::verify(&network, &request, majority).is_ok()));
}
