//! Payments on a healthy network, and races between them.

use std::fs;

use tallyline_devnet::{Plan, Role};

use crate::program::{Background, eventually};
use crate::rig::Rig;

#[test]
fn payer_and_payee_each_verify_a_payment_alone() {
    let mut rig = Rig::whole();
    let mut payee = Background::start(rig.devnet.dir(), "follow --network network.toml --json");
    rig.run("pay --dir . --from alice --to bob --amount 100 --receipt paid").expect(0);
    let receipt = rig.run("verify --network network.toml paid --json").json();
    let bob = rig.devnet.customers().unwrap()[1].account.to_string();
    assert_eq!((&receipt["amount"], &receipt["payee"]), (&100.into(), &bob.into()));

    let mut events = payee.events();
    let seen = events.find(|event| event["event"] == "confirmed" && event["id"] == receipt["id"]).unwrap();
    let time = |event: &serde_json::Value, field| event[field].as_u64().unwrap_or(u64::MAX);
    rig.assert_audit(1);
    assert!((time(&receipt, "min")..=time(&receipt, "max")).contains(&time(&seen, "timestamp")));
    events.find(|event| {
        event["event"] == "past_perfect" && time(event, "timestamp") > time(&seen, "timestamp")
    });

    let (archive, id) = (&rig.node(Role::Archive.node(0)).http, receipt["id"].as_str().unwrap());
    let url = format!("{archive}/v1/payments/{id}/receipt?packed=true");
    let fetch = async || rig.http().get(&url).send().await?.error_for_status()?.bytes().await;
    let packed = eventually("an archive has the receipt", || rig.runtime.block_on(fetch()).ok());
    fs::write(rig.devnet.dir().join("packed"), packed).unwrap();
    assert_eq!(rig.run("verify --network network.toml packed --json").json()["id"], id);

    assert_eq!(rig.runtime.block_on(rig.processes.stop()), [], "every node stops cleanly on SIGTERM");
    rig.run("verify --network network.toml paid").expect(0);
    let mut receipt = fs::read(rig.devnet.dir().join("paid")).unwrap();
    *receipt.last_mut().unwrap() ^= 1;
    fs::write(rig.devnet.dir().join("paid"), receipt).unwrap();
    assert!(rig.run("verify --network network.toml paid").expect(1).stderr.contains("cannot help"));
}

#[test]
fn a_mistyped_or_unchecked_address_is_not_paid() {
    let rig = Rig::whole();
    let bob = rig.devnet.customers().unwrap()[1].account;
    let (good, unchecked) = (bob.to_string(), format!("{}:{}", bob.bank, bob.key));
    let typo =
        |at: usize| [&good[..at], if &good[at..=at] == "q" { "p" } else { "q" }, &good[at + 1..]].concat();
    for address in (0..good.len()).step_by(2).map(typo).chain([unchecked]) {
        rig.run(&format!("pay --dir . --from alice --to {address} --amount 1")).expect(2);
    }
    rig.run(&format!("pay --dir . --from alice --to {good} --amount 1")).expect(0);
    rig.assert_audit(1);
}

#[test]
fn with_a_bill_verify_passes_only_the_receipt_that_pays_it() {
    let rig = Rig::whole();
    let paid = rig
        .run("pay --dir . --from alice --to bob --amount 100 --reference lunch --receipt paid --json")
        .json();
    let [alice, bob] = ["payer", "payee"].map(|party| paid[party].as_str().unwrap());
    let verify = |bill: &str| rig.run(&format!("verify --network network.toml {bill} paid"));
    verify(&format!("--payee {bob} --amount 100 --reference lunch")).expect(0);
    for (bill, reason) in [
        (format!("--payee {alice} --amount 100 --reference lunch"), "its payee is"),
        (format!("--payee {bob} --amount 99 --reference lunch"), "its amount is 100"),
        ("--amount 101".into(), "its amount is 100"),
        ("--reference lunc".into(), "its reference is"),
        ("--reference=".into(), "its reference is"),
    ] {
        let refused = verify(&format!("{bill} --json")).expect(1);
        assert!(
            refused.stderr.contains(reason) && refused.stdout.contains(r#""valid":false"#),
            "{refused:?}"
        );
    }
}

#[test]
fn a_payer_who_is_kept_waiting_is_told_that_the_payment_is_saved() {
    let mut rig = Rig::whole();
    rig.run("wallet balance --dir . --name alice").expect(0);
    rig.kill(Role::Gateway, 0..2);
    rig.kill(Role::Validator, 0..6);
    let stderr = rig.run("pay --dir . --from alice --to bob --amount 1 --timeout-s 5").expect(1).stderr;
    assert!(stderr.contains("Ctrl-C does not call it off"), "{stderr}");
}

#[test]
fn money_received_can_be_spent_and_no_more() {
    let rig = Rig::whole();
    rig.run("pay --dir . --from bob --to alice --amount 1000001").expect(1);
    rig.run("pay --dir . --from alice --to bob --amount 100").expect(0);
    eventually("bob's bank has credited him", || {
        (rig.run("pay --dir . --from bob --to alice --amount 1000100").code == Some(0)).then_some(())
    });
    rig.run("pay --dir . --from bob --to alice --amount 1").expect(1);
    rig.assert_audit(2);
}

#[test]
fn a_payment_through_two_gateways_is_logged_once() {
    let rig = Rig::bare();
    for offset in 0..10 {
        let payment = rig.payment(offset, 1);
        let raced =
            rig.runtime.block_on(async { tokio::join!(rig.post(0, &payment), rig.post(1, &payment)) });
        for (gateway, outcome) in [raced.0, raced.1].into_iter().enumerate() {
            assert!(outcome.as_ref().err().is_none_or(|why| why.retry), "{outcome:?}");
            rig.submit(gateway, &payment).unwrap();
        }
    }
    rig.assert_audit(10);
}

#[test]
fn a_payment_that_half_the_validators_stamped_and_forgot_still_gets_its_receipt() {
    let tuning = [(Role::Validator, toml::toml! { tuning = { recent_payments = 40 } })].into();
    let mut rig = Rig::start(&Plan { archives: 1, tuning, ..Plan::default() });
    let payment = rig.payment(0, 10);
    // An archive would take it to the other validators by itself.
    rig.kill(Role::Archive, 0..1);
    rig.stamp_at(0..3, payment);
    (10..30).for_each(|offset| rig.stamp_at(0..3, rig.payment(offset, 1)));
    let answer = rig.offer(0, &[payment]).unwrap();
    assert!(answer.vote.is_none() && answer.earlier.is_empty(), "it is not forgotten: {answer:?}");
    assert!(rig.runtime.block_on(rig.post(0, &payment)).is_err());

    rig.restart(Role::Archive, 0..1);
    eventually("the payer has a receipt", || rig.runtime.block_on(rig.post(0, &payment)).ok());
}

#[test]
fn a_payment_whose_gateway_died_in_mid_broadcast_gets_a_receipt_across_bundles() {
    let mut rig = Rig::bare();
    let payment = rig.payment(0, 10);
    for validator in 0..3 {
        assert!(
            rig.offer(validator, &[rig.payment(10 + validator as u64, 1), payment]).unwrap().vote.is_some()
        );
    }
    rig.kill(Role::Gateway, 0..1);
    rig.submit(1, &payment).unwrap();
    rig.assert_audit(1);
}

#[test]
fn so_does_one_that_a_gateway_gave_each_validator_in_another_bundle() {
    let rig = Rig::bare();
    let payment = rig.payment(0, 10);
    for validator in 0..6 {
        let mut padded: Vec<_> = (10..16).map(|offset| rig.payment(offset, 1)).collect();
        padded.insert(validator, payment);
        assert!(rig.offer(validator, &padded).unwrap().vote.is_some());
    }
    rig.submit(1, &payment).unwrap();
}

#[test]
fn of_two_payments_for_the_same_money_at_most_one_confirms() {
    let rig = Rig::bare();
    for offset in (0..100).step_by(20) {
        let (one, other) = (rig.payment(offset, 10), rig.payment(offset + 5, 10));
        let raced = rig.runtime.block_on(async { tokio::join!(rig.post(0, &one), rig.post(1, &other)) });
        assert!(raced.0.is_err() || raced.1.is_err(), "{raced:?}");
    }
    rig.submit(0, &rig.payment(100, 10)).unwrap();
    assert_eq!(rig.submit(1, &rig.payment(109, 1)).unwrap_err().code, "overlaps");
}

#[test]
fn an_evenly_split_vote_ends_both_rivals_with_proofs_and_locks_no_account() {
    let mut rig = Rig::whole();
    let (one, other) = (rig.payment(0, 10), rig.payment(0, 10));
    // On a slow machine, a running archive would re-send the first to every validator before the second arrived.
    rig.kill(Role::Archive, 0..3);
    rig.stamp_at(0..3, one);
    rig.stamp_at(3..6, other);
    rig.restart(Role::Archive, 0..3);
    let ends = [one, other].map(|payment| {
        let end = || {
            Some(rig.submit(0, &payment)).filter(|end| end.as_ref().err().is_none_or(|it| it.code == "dead"))
        };
        eventually("an archive has the proof", end).err().map(|dead| (payment, dead))
    });
    let ([Some((one, dead)), None] | [None, Some((one, dead))]) = ends else {
        panic!("one must win: {ends:?}")
    };
    let proof =
        base64::Engine::decode(&base64::prelude::BASE64_STANDARD, dead.extensions["proof"].as_str().unwrap());
    fs::write(rig.devnet.dir().join("dead"), proof.unwrap()).unwrap();
    let verdict = rig.run("verify --network network.toml --kind dead dead --json").json();
    assert_eq!(
        (&verdict["kind"], &verdict["id"]),
        (&"dead".into(), &one.id(rig.devnet.network()).to_string().into())
    );
    for bill in [format!("--payee {}", one.terms.payee), "--amount 10".into(), String::new()] {
        let refused = rig.run(&format!("verify --network network.toml {bill} dead")).expect(1);
        assert!(refused.stderr.contains("not a receipt"), "{refused:?}");
    }
    rig.submit(0, &rig.payment(10, 10)).unwrap();
    rig.assert_audit(2);
}
