//! A liar says that it has lost bodies, and neither hides a payment nor parts two auditors by it.

use std::fs;
use std::process::Command;

use rustix::process::Signal;
use serde_json::Value;
use tallyline_devnet::{OPENING_DEPOSIT, Role};
use tallyline_protocol::{Bundle, BundleRoot, PaymentId, Terms, Timestamp};
use tallyline_service::{Clock, SystemClock};

use crate::client::payer;
use crate::liar::Liar;
use crate::lying::alone;
use crate::program::{Background, Ran, eventually, signal};
use crate::rig::Rig;

fn audit(rig: &Rig, options: &str) -> Ran {
    rig.run(&format!("audit --network network.toml --json {options}"))
}

fn settle(rig: &Rig, folder: &str, options: &str) -> Ran {
    rig.run(&format!("settle --network network.toml --statements {folder} --json {options}"))
}

fn read(rig: &Rig, file: &str) -> Value {
    serde_json::from_slice(&fs::read(rig.devnet.dir().join(file)).unwrap()).unwrap()
}

#[test]
fn false_loss_notices_hide_no_payment_and_stop_no_archive() {
    let (mut rig, by_banks) = Rig::whole_and_unanimous();
    let (network, bob) = (rig.devnet.network().clone(), rig.devnet.customers().unwrap()[1].account);
    let liar = Liar::start(&mut rig, &[], &[]);
    let [early, late] = [0, 10].map(|at| Terms { payee: bob, ..rig.terms(at, 10) }.sign(&network, &payer()));
    let ids = [early, late].map(|payment| payment.id(&network));
    let mut reader = Background::start(rig.devnet.dir(), "follow --network network.toml --json");
    let mut events = reader.events();
    rig.stamp_at(0..5, early);

    // The second payment's bundle is given up first, and then comes from the honest validators.
    let odd = [PaymentId([0; 32]), PaymentId([0xff; 32]), ids[0], ids[1], ids[1]];
    liar.lose(&[
        (alone(&rig, early).root(), Vec::new(), Timestamp::ZERO),
        (alone(&rig, late).root(), odd.to_vec(), Timestamp::ZERO),
        (alone(&rig, late).root(), odd.to_vec(), Timestamp::ZERO),
        (BundleRoot([0xff; 32]), odd.to_vec(), Timestamp(u64::MAX)),
        (BundleRoot([0; 32]), vec![ids[0]; 1024], Timestamp::ZERO),
    ]);
    liar.lose(&[(BundleRoot([0; 32]), odd.to_vec(), Timestamp(u64::MAX))]);
    events.find(|event| event["event"] == "lost" && event["id"] == ids[1].to_string()).unwrap();
    let cut = eventually("the archive has passed the losses", || {
        audit(&rig, "--from archive-0 --save-cut cut.json");
        Some(read(&rig, "cut.json")).filter(|cut| cut["losses"].as_array().unwrap().len() == 4)
    });
    rig.stamp_at(0..5, late);
    events.find(|event| event["event"] == "confirmed" && event["id"] == ids[1].to_string()).unwrap();
    rig.assert_spendable("bob", OPENING_DEPOSIT.0 + 20);

    let first = audit(&rig, "--cut cut.json --from archive-0").json();
    assert_eq!(first["confirmed"], by_banks + 1, "{cut}");
    rig.kill(Role::Archive, 0..3);
    fs::remove_dir_all(rig.node(Role::Archive.node(0)).data.join("index")).unwrap();
    rig.wipe(Role::Archive, 1..2);
    rig.restart(Role::Archive, 0..3);
    rig.wait_ready();
    for source in ["validators", "archive-0", "archive-1"] {
        let again = || audit(&rig, &format!("--cut cut.json --from {source}"));
        assert_eq!(
            eventually("it has the cut", || Some(again()).filter(|it| it.code == Some(0))).json(),
            first
        );
    }
    assert_eq!(audit(&rig, "").json()["confirmed"], by_banks + 2);
    assert_eq!(settle(&rig, "books", "").json()["payments"], by_banks + 2);
    settle(&rig, "books", "--check").expect(0);
}

/// A payment has four honest votes, and the liar's in a bundle of its own. The bank `east` is told that this bundle is lost,
/// and `west` is given it. Each has settled once.
fn two_banks_that_were_told_differently() -> (Rig, Liar) {
    let mut rig = Rig::without_banks();
    let liar = Liar::start(&mut rig, &[], &[]);
    rig.kill(Role::Archive, 0..3);
    let payment = rig.payment(0, 10);
    let own = Bundle::new(rig.devnet.network(), vec![payment, rig.payment(10, 1)]);
    rig.stamp_at(0..4, payment);
    liar.lose(&[(own.root(), own.ids().to_vec(), Timestamp::ZERO)]);
    assert_eq!(settle(&rig, "east", "--from validators").json()["payments"], 0);
    liar.find(&own);
    assert_eq!(settle(&rig, "west", "--from validators").json()["payments"], 1);
    (rig, liar)
}

/// One bank takes the other's statement in place of its own, and keeps its own copy of the log.
fn adopt(rig: &Rig, from: &str, to: &str) {
    let file = format!("{from}/statement-000000.json");
    assert!(Command::new("cp").args([&file, to]).current_dir(rig.devnet.dir()).status().unwrap().success());
}

#[test]
fn a_bank_that_was_told_of_a_loss_continues_the_statements_of_one_that_was_given_the_body() {
    let (rig, _liar) = two_banks_that_were_told_differently();
    adopt(&rig, "west", "east");
    assert_eq!(settle(&rig, "east", "--from validators").json()["payments"], 0);
    settle(&rig, "east", "--check").expect(0);
    assert_eq!(audit(&rig, "--cut east --from east/log").json()["confirmed"], 1);
}

#[test]
fn the_statements_hold_just_what_the_last_cut_confirms_whoever_was_given_a_body() {
    let (rig, _liar) = two_banks_that_were_told_differently();
    adopt(&rig, "east", "west");
    let settled = settle(&rig, "west", "--from validators").json()["payments"].take();
    assert_eq!(audit(&rig, "--cut west --from west/log").json()["confirmed"], settled);
}

#[test]
fn a_liars_notice_does_not_keep_a_contested_cancel_pending() {
    let mut rig = Rig::without_banks();
    let liar = Liar::start(&mut rig, &[], &[]);
    let (terms, rival) = (rig.terms(0, 10), rig.payment(0, 10));
    let payment = Terms { payee: terms.payer, ..terms }.sign(rig.devnet.network(), &payer());
    let id = payment.id(rig.devnet.network());
    let mut reader = Background::start(rig.devnet.dir(), "follow --network network.toml --json");
    let (pid, mut events) = (reader.0.id(), reader.events());
    events.find(|event| event["event"] == "past_perfect").unwrap();
    liar.lose(&[(BundleRoot([7; 32]), vec![id], SystemClock.now())]);
    events.find(|event| event["event"] == "lost").unwrap();
    // Neither is sent on to the other side before that has voted.
    rig.kill(Role::Archive, 0..3);
    signal(pid, Signal::STOP);
    rig.stamp_at(0..3, payment);
    rig.stamp_at(3..5, rival);
    signal(pid, Signal::CONT);
    events.find(|event| event["event"] == "contested" && event["id"] == id.to_string()).unwrap();
}

#[test]
fn each_statement_takes_a_bounded_number_of_new_notices_until_the_log_counts_again() {
    let mut rig = Rig::without_banks();
    let liar = Liar::start(&mut rig, &[], &[]);
    for round in 0..6 {
        let lost = |at| (BundleRoot([5 * round + at; 32]), vec![PaymentId([at; 32]); 1000], Timestamp::ZERO);
        liar.lose(&(0..5).map(lost).collect::<Vec<_>>());
    }
    for round in 0..4 {
        rig.stamp_at(0..5, rig.payment(round, 1));
        let settled = settle(&rig, "books", "--from validators");
        let notices = read(&rig, &format!("books/statement-00000{round}.json"))["cut"]["losses"].take();
        assert_eq!(notices.as_array().unwrap().len(), if round < 3 { 10 } else { 0 });
        assert_eq!(settled.stderr.contains("--max-lost-payments"), round < 2, "{}", settled.stderr);
        assert_eq!(settled.json()["payments"], 1);
    }
    settle(&rig, "books", "--check").expect(0);
    assert_eq!(audit(&rig, "--from validators").json()["cut_short"], serde_json::json!([]));

    // An archive serves four notices of a validator for one bundle, and is not blamed for lacking the fifth.
    (0..5).for_each(|_| liar.lose(&[(BundleRoot([0xee; 32]), Vec::new(), Timestamp::ZERO)]));
    for options in ["--max-lost-payments 8192", ""] {
        eventually("an archive that has passed them all is not blamed", || {
            let report = audit(&rig, &format!("--from archive-0 {options}"));
            (report.code == Some(0) && report.json()["cut_short"][0]["validator"] == 5).then_some(())
        });
    }
}
