//! A gateway's two doors, and a relay with no gateway, against real validators.

use std::collections::BTreeSet;
use std::net::TcpStream;
use std::path::Path;
use std::time::Duration;

use serde_json::{Value, json};
use tallyline_api::archive::Proof;
use tallyline_api::gateway::{Confirmed, NetworkDescription, Submission};
use tallyline_devnet::Role;
use tallyline_link::{Receiver, Sender};
use tallyline_protocol::wire::{Attempt, Failure, FromGateway, ToGateway};
use tallyline_protocol::{Invalid, Payment, ProofFile, Round, ServiceInfo, Terms, Timestamp, Verdict};
use tallyline_relay::Relay;
use tallyline_service::Problem;
use tallyline_service::client::call;
use tallyline_wallet::{Courier, Outcome, Route};
use tokio::time::timeout;

use crate::client::{dial, payer};
use crate::program::{PATIENCE, TALLYLINE, eventually};
use crate::rig::Rig;

async fn link(rig: &Rig, gateway: usize) -> (Receiver, Sender) {
    let info = &rig.devnet.network().file().gateways[gateway];
    dial(&info.address, &info.link_key, None).await
}

/// Submits over a link, retrying as a wallet would, and returns the failures that are final.
async fn deliver(rig: &Rig, gateway: usize, payments: &[Payment]) -> Vec<Failure> {
    let network = rig.devnet.network();
    let (mut receiver, mut sender) = link(rig, gateway).await;
    let mut open: BTreeSet<_> = payments.iter().map(|payment| payment.id(network)).collect();
    let mut failures = Vec::new();
    sender.send(&ToGateway::Submit(Attempt::First, payments.to_vec())).await.unwrap();
    while !open.is_empty() {
        match receiver.next().await.unwrap() {
            FromGateway::Alive | FromGateway::Outage(_) => {}
            FromGateway::Deaths(batch) => panic!("{} died", batch.0.entries.len()),
            FromGateway::Receipts(batch) => {
                let batch = batch.verify(network).unwrap();
                batch.confirmations().iter().for_each(|confirmed| assert!(open.remove(&confirmed.id())));
            }
            FromGateway::Failed(failed) => {
                for (id, failure) in failed {
                    if let Failure::Busy { .. } | Failure::NoQuorum = failure {
                        let again = payments.iter().filter(|payment| payment.id(network) == id);
                        sender
                            .send(&ToGateway::Submit(Attempt::Retry, again.copied().collect()))
                            .await
                            .unwrap();
                    } else {
                        assert!(open.remove(&id));
                        failures.push(failure);
                    }
                }
            }
        }
    }
    failures
}

#[test]
fn links_to_two_gateways_racing_with_the_same_payments_both_get_every_receipt() {
    let rig = Rig::bare();
    let mut payments: Vec<_> = (0..600).map(|offset| rig.payment(offset, 1)).collect();
    payments[300].signature.0[0] ^= 1;
    let reversed: Vec<_> = payments.iter().rev().copied().collect();
    let race = async {
        timeout(PATIENCE, async { tokio::join!(deliver(&rig, 0, &payments), deliver(&rig, 1, &reversed)) })
            .await
    };
    let forged = vec![Failure::Invalid(Invalid::ForgedPayment)];
    assert_eq!(rig.runtime.block_on(race).unwrap(), (forged.clone(), forged));
    rig.assert_audit(599);
}

#[test]
fn a_relay_with_no_gateway_reconnects_by_itself() {
    let mut rig = Rig::bare();
    rig.kill(Role::Gateway, 0..2);
    let network = rig.devnet.network().clone();
    let relay = rig.runtime.block_on(async { Relay::start(network.clone(), None) });
    for offset in 0..2 {
        let payment = rig.payment(offset, 1);
        let receipt =
            eventually("the relay has a receipt", || rig.runtime.block_on(relay.confirm(payment)).ok());
        assert!(
            matches!(receipt.verify(&network), Ok(Verdict::Confirmed(it)) if it.id() == payment.id(&network))
        );
        rig.kill(Role::Validator, 0..3);
        rig.restart(Role::Validator, 0..3);
    }
}

#[test]
fn a_crowd_of_clients_leaves_a_gateway_the_descriptors_to_reach_validators_again() {
    let mut rig = Rig::bare();
    let gateway = rig.node(Role::Gateway.node(0)).clone();
    let shell = ["/bin/sh", "-c", "ulimit -n 256; exec \"$@\"", "sh"].map(str::to_owned);
    rig.kill(Role::Gateway, 0..1);
    rig.processes.start_with(&gateway, [&shell[..], &gateway.argv(Path::new(TALLYLINE))].concat()).unwrap();
    rig.wait_ready();

    rig.kill(Role::Validator, 0..3);
    let doors =
        [gateway.http.trim_start_matches("http://"), &rig.devnet.network().file().gateways[0].address];
    let _crowd: Vec<_> = (0..600).map(|client| TcpStream::connect(doors[client % 2]).unwrap()).collect();
    rig.restart(Role::Validator, 0..3);
    // Sooner than the crowd's connections time out.
    let paid = async { timeout(PATIENCE / 6, deliver(&rig, 0, &[rig.payment(0, 1)])).await };
    assert_eq!(rig.runtime.block_on(paid).unwrap(), []);
}

#[test]
fn the_http_api_speaks_json_and_describes_itself() {
    let rig = Rig::bare();
    let (network, base) = (rig.devnet.network(), &rig.node(Role::Gateway.node(0)).http);
    let client = reqwest::Client::builder().no_proxy().timeout(PATIENCE).build().unwrap();
    let payment = rig.payment(0, 1);
    rig.submit(0, &payment).unwrap();
    let post = |body: Value| {
        rig.runtime.block_on(async {
            let response = client.post(format!("{base}/v1/payments")).json(&body).send().await.unwrap();
            response.json::<Value>().await.unwrap()
        })
    };
    let get = |path: &str| {
        rig.runtime.block_on(async {
            client.get(format!("{base}{path}")).send().await.unwrap().json::<Value>().await.unwrap()
        })
    };

    let confirmed: Confirmed = eventually("the retry is answered", || {
        serde_json::from_value(post(json!(Submission::from(&payment)))).ok()
    });
    let verdict = ProofFile::decode(network, &confirmed.receipt.0).unwrap().verify(network).unwrap();
    assert!(
        matches!(verdict, Verdict::Confirmed(it) if it.id() == confirmed.id && it.id() == payment.id(network))
    );

    for (body, code) in
        [(json!({"payment": "AAAA"}), "malformed_payment"), (json!({"payment": 1}), "malformed")]
    {
        let problem: Problem = serde_json::from_value(post(body)).unwrap();
        assert_eq!((problem.code.as_str(), problem.retry), (code, false));
    }
    let described: NetworkDescription = serde_json::from_value(get("/v1/network")).unwrap();
    assert_eq!((described.id, &described.file), (network.id(), network.file()));
    assert!(get("/openapi.json")["paths"]["/v1/payments"]["post"]["responses"]["409"].is_object());
}

/// A validator that has forgotten a payment refuses it just as one that has stamped a rival does.
#[test]
fn a_confirmed_payment_gets_its_receipt_while_one_validator_is_down_and_another_refuses_it() {
    let mut rig = Rig::without_banks();
    let (payment, rival) = (rig.payment(0, 1), rig.payment(0, 1));
    // Or they might pass the rival on.
    rig.kill(Role::Archive, 0..3);
    rig.stamp_at(5..6, rival);
    rig.submit(0, &payment).unwrap();
    rig.restart(Role::Archive, 0..3);
    let (network, http) = (rig.devnet.network(), rig.http());
    for archive in &network.file().archives {
        let url = format!("{}/v1/payments/{}/receipt", archive.http, payment.id(network));
        let _: Proof =
            eventually("the archive has it", || rig.runtime.block_on(call(http.get(&url), PATIENCE)).ok());
    }
    rig.kill(Role::Validator, 0..1);
    rig.submit(1, &payment).unwrap();
}

#[test]
fn a_gateway_is_not_ready_while_too_many_of_its_validators_are_silent() {
    let mut rig = Rig::bare();
    let gateways = [0, 1].map(|index| rig.node(Role::Gateway.node(index)).clone());
    let becomes_unready = |rig: &Rig, gateway| {
        eventually("the gateway says that validators are silent", || {
            rig.readiness(gateway).err().filter(|why| why.contains("validators answer"))
        })
    };
    let set_paused = |rig: &mut Rig, role: Role, is_paused| {
        for node in (0..2).map(|index| role.node(index)) {
            if is_paused { rig.processes.pause(node) } else { rig.processes.resume(node) }.unwrap();
        }
    };

    set_paused(&mut rig, Role::Validator, true);
    gateways.iter().for_each(|gateway| _ = becomes_unready(&rig, gateway));
    set_paused(&mut rig, Role::Validator, false);
    rig.wait_ready();

    set_paused(&mut rig, Role::Witness, true);
    let payment = rig.payment(0, 1);
    rig.runtime.block_on(rig.post(0, &payment)).unwrap_err();
    becomes_unready(&rig, &gateways[0]);
    set_paused(&mut rig, Role::Witness, false);
    rig.wait_ready();
    rig.submit(0, &payment).unwrap();
}

#[test]
fn nor_is_an_idle_one_while_too_many_of_them_cannot_sign() {
    let mut rig = Rig::bare();
    let becomes_unready = |rig: &Rig| {
        eventually("the gateway says that validators are silent", || {
            rig.readiness(rig.node(Role::Gateway.node(0)))
                .err()
                .filter(|why| why.contains("validators answer"))
        })
    };
    let witnesses = [0, 1].map(|index| Role::Witness.node(index));
    witnesses.iter().for_each(|&it| rig.processes.pause(it).unwrap());
    becomes_unready(&rig);
    witnesses.iter().for_each(|&it| rig.processes.resume(it).unwrap());
    rig.wait_ready();

    rig.kill(Role::Witness, 0..2);
    becomes_unready(&rig);
    rig.restart(Role::Witness, 0..2);
    rig.wait_ready();
    rig.submit(0, &rig.payment(0, 1)).unwrap();

    rig.kill(Role::Validator, 0..2);
    for file in (0..2).map(|index| &rig.node(Role::Validator.node(index)).config) {
        let config = std::fs::read_to_string(file).unwrap();
        std::fs::write(file, format!("{config}\n[tuning]\nreserve_mib = 1_000_000_000\n")).unwrap();
    }
    rig.restart(Role::Validator, 0..2);
    becomes_unready(&rig);
}

#[test]
fn a_wallet_that_can_reach_only_http_ports_pays() {
    let rig = Rig::whole();
    let silent = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut file = rig.devnet.network().file().clone();
    let services = file.gateways.iter_mut().chain(&mut file.archives).map(|it| &mut it.address);
    for address in services.chain(file.validators.iter_mut().map(|it| &mut it.address)) {
        *address = silent.local_addr().unwrap().to_string();
    }
    let walled = rig.devnet.dir().join("walled.toml");
    std::fs::write(&walled, toml::to_string(&file).unwrap()).unwrap();
    let [alice, bob] = ["alice", "bob"].map(|name| rig.devnet.dir().join("wallets").join(name));
    let bob = tallyline_wallet::Wallet::account_in(bob).unwrap().to_string();
    let mut pay = std::process::Command::new(TALLYLINE);
    pay.args(["pay", "--to", &bob, "--amount", "5", "--network"]).arg(walled).arg("--wallet").arg(alice);
    let paid = pay.output().unwrap();
    assert!(paid.status.success(), "{}", String::from_utf8_lossy(&paid.stderr));
}

/// A payment that was issued a minute ago, and has so many seconds left.
fn with_time_left(rig: &Rig, offset: u64, left_s: i64) -> Payment {
    let terms = rig.terms(offset, 1);
    let deadline = Timestamp(terms.issued_at.0.saturating_add_signed(left_s * 1_000_000));
    let issued_at = terms.issued_at - Duration::from_secs(60);
    Terms { issued_at, deadline, ..terms }.sign(rig.devnet.network(), &payer())
}

#[test]
fn an_expired_payment_gets_a_proof_of_death_by_every_way_in_with_no_archive() {
    let rig = Rig::bare();
    let network = rig.devnet.network();
    let gateway = network.file().gateways[0].clone();
    let only_http = ServiceInfo { address: String::new(), ..gateway.clone() };
    rig.runtime.block_on(async {
        for route in [Route::Gateway(gateway), Route::Gateway(only_http), Route::direct(network.clone())] {
            let (courier, mut deliveries) = Courier::start(network.clone(), vec![route], Default::default());
            let payment = with_time_left(&rig, 0, -30);
            courier.submit([payment.into()]).unwrap();
            let delivery = timeout(PATIENCE, deliveries.next()).await.unwrap().unwrap().remove(0);
            let Outcome::Dead(dead) = delivery.outcome else { panic!("{delivery:?}") };
            assert_eq!(dead.proof(network).verify(network).unwrap().id(), payment.id(network));
        }
    });
    rig.submit(0, &rig.payment(0, 1)).expect("the dead took no range");
}

#[test]
fn a_split_is_reported_and_the_gateway_has_both_proofs_once_the_archives_have_ended_it() {
    let mut rig = Rig::without_banks();
    let rivals = [rig.payment(0, 1), rig.payment(0, 1)];
    rig.kill(Role::Archive, 0..3);
    rig.stamp_at(0..4, rivals[0]);
    rig.stamp_at(4..5, rivals[1]);
    rig.kill(Role::Validator, 5..6);
    let post = |rig: &Rig, payment| rig.runtime.block_on(rig.post(0, payment));
    eventually("it is called split", || {
        post(&rig, &rivals[0]).err().filter(|it| it.code == "split" && it.retry)
    });
    rig.restart(Role::Archive, 0..3);
    let confirmation = eventually("the first is confirmed", || post(&rig, &rivals[0]).ok());
    assert!(confirmation.round() > Round::FIRST);
    eventually("the second is dead", || post(&rig, &rivals[1]).err().filter(|it| it.code == "dead"));
}

#[test]
fn with_no_quorum_a_payment_with_under_a_minute_left_reaches_no_validator() {
    let mut rig = Rig::bare();
    rig.kill(Role::Validator, 0..2);
    eventually("the gateway notices", || rig.readiness(rig.node(Role::Gateway.node(0))).err());
    let refusal = rig.runtime.block_on(rig.post(0, &with_time_left(&rig, 0, 59))).unwrap_err();
    assert_eq!((refusal.code.as_str(), refusal.retry), ("no_quorum", true));
    rig.stamp_at(2..6, rig.payment(0, 1));
}
