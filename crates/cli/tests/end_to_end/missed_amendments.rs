//! With no archive to ask, a validator still learns an amendment that it missed, and calls no other validator for it.

use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use tallyline_devnet::Role::{Gateway, Validator, Witness};
use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{BankIndex, BankRefusal, Grant, Network, Offset, Payment, SecretKey, Term, Terms};
use tallyline_service::NodeKeys;
use tallyline_service::amendments::{Amendments, latest};
use tallyline_wallet::{Courier, CourierOptions, Outcome, Route};
use tokio::time::timeout;

use crate::amending::enact;
use crate::client::payer;
use crate::learning_keys::founding;
use crate::program::{PATIENCE, eventually};
use crate::rig::Rig;

fn under_the_next_key(rig: &Rig, key: &SecretKey) -> Payment {
    let (network, terms) = (rig.devnet.network(), rig.terms(0, 1));
    let grant = Grant { limit: Offset(100), term: Term(1), ..Grant::default() };
    Terms { allowance: grant.sign(network, key, &terms.payer), ..terms }.sign(network, &payer())
}

/// Enacts `change` while validator 5 and its witness are off. No gateway is left running.
fn missed_by_one(mut rig: Rig, change: &str) -> Rig {
    rig.kill(Gateway, 0..2);
    [Validator, Witness].into_iter().for_each(|role| rig.kill(role, 5..6));
    enact(&rig, change).expect(0);
    // A witness that is alone asks the validators, so they must not answer.
    (0..5).for_each(|other| rig.processes.pause(Validator.node(other)).unwrap());
    [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 5..6));
    eventually("it is ready", || rig.readiness(rig.node(Validator.node(5))).ok());
    (0..5).for_each(|other| rig.processes.resume(Validator.node(other)).unwrap());
    rig
}

#[test]
fn a_validator_calls_no_other_for_an_unknown_key_of_a_bank() {
    let mut rig = Rig::bare();
    rig.kill(Gateway, 0..2);
    [Validator, Witness].into_iter().for_each(|role| rig.kill(role, 0..5));
    let others =
        Vec::from_iter((0..5).map(|it| TcpListener::bind(rig.node(Validator.node(it)).listen).unwrap()));
    let answer = rig.offer(5, &[under_the_next_key(&rig, &SecretKey::generate())]).unwrap();
    assert_eq!(answer.refusals, [(0, Refusal::Bank(BankRefusal::UnknownKey))]);
    std::thread::sleep(Duration::from_secs(3));
    for other in others {
        other.set_nonblocking(true).unwrap();
        assert!(other.accept().is_err(), "a validator has called");
    }
}

#[test]
fn a_validator_learns_a_suspension_from_a_gateway() {
    let mut rig = missed_by_one(Rig::bare(), "--suspend 0");
    rig.restart(Gateway, 0..1);
    let saved = rig.node(Validator.node(5)).data.join("amendments/bank-0.json");
    eventually("it has the suspension", || saved.exists().then_some(()));
    let answer = rig.offer(5, &[rig.payment(0, 1)]).unwrap();
    assert_eq!(answer.refusals, [(0, Refusal::Bank(BankRefusal::Suspended))]);
}

#[test]
fn with_no_gateway_a_wallet_tells_a_validator_of_its_banks_key() {
    let rig = missed_by_one(Rig::bare(), "--bank-key 0 --new-keys new.key --overlap-s 0");
    let key = NodeKeys::load(rig.devnet.dir().join("new.key")).unwrap().signing;
    let network = eventually("the wallet has the key", || {
        Some(rig.runtime.block_on(latest(founding(&rig)))).filter(|it| it.later_bank_keys() == 1)
    });
    let payment = under_the_next_key(&rig, &key);
    confirm_with_the_last_five(rig, network, payment);
}

#[test]
fn with_no_gateway_a_wallet_tells_a_validator_of_its_banks_resumption() {
    let rig = Rig::bare();
    enact(&rig, "--suspend 0").expect(0);
    let rig = missed_by_one(rig, "--resume 0");
    let network = eventually("the wallet has the resumption", || {
        Some(rig.runtime.block_on(latest(founding(&rig)))).filter(|it| it.version_of(BankIndex(0)) == 2)
    });
    let payment = rig.payment(0, 1);
    confirm_with_the_last_five(rig, network, payment);
}

#[test]
fn a_wallet_that_stays_open_tells_a_validator_of_a_resumption() {
    for is_direct in [true, false] {
        let rig = Rig::bare();
        let network = founding(&rig);
        let amendments = Amendments::new(network.clone());
        let (courier, mut deliveries) = rig.runtime.block_on(async {
            // With the gateways down, the other way is the last resort.
            let routes =
                if is_direct { vec![Route::direct(network.clone())] } else { Route::gateways(&network) };
            Courier::start(
                network,
                routes,
                CourierOptions { last_resort: !is_direct, ..CourierOptions::default() },
            )
        });
        courier.shun_removed(amendments.clone());
        let learn = |rig: &Rig, version| {
            eventually("the wallet has the amendment", || {
                rig.runtime.block_on(amendments.catch_up());
                (amendments.network().version_of(BankIndex(0)) == version).then_some(())
            })
        };
        enact(&rig, "--suspend 0").expect(0);
        // A topic's first amendment reaches the relay anyway, through the shared keyring.
        learn(&rig, 1);
        let mut rig = missed_by_one(rig, "--resume 0");
        learn(&rig, 2);
        rig.kill(Validator, 0..1);
        courier.submit([rig.payment(0, 1).into()]).unwrap();
        let confirmed = async {
            while !deliveries
                .next()
                .await
                .unwrap()
                .iter()
                .any(|it| matches!(it.outcome, Outcome::Confirmed(_)))
            {}
        };
        rig.runtime.block_on(async { timeout(PATIENCE, confirmed).await }).expect("it is confirmed");
    }
}

fn confirm_with_the_last_five(mut rig: Rig, network: Arc<Network>, payment: Payment) {
    rig.kill(Validator, 0..1);
    let delivered = rig.runtime.block_on(async {
        let (courier, mut deliveries) =
            Courier::start(network.clone(), vec![Route::direct(network)], CourierOptions::default());
        courier.submit([payment.into()]).unwrap();
        timeout(PATIENCE, deliveries.next()).await.unwrap().unwrap()
    });
    assert!(matches!(delivered[0].outcome, Outcome::Confirmed(_)), "{:?}", delivered[0].outcome);
}
