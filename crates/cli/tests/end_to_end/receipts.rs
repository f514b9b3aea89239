//! A receipt that rests on a vote which is in no log still ends as a credit.

use std::fs;
use std::sync::mpsc;

use serde_json::Value;
use tallyline_api::archive::Proof;
use tallyline_api::text::Base64;
use tallyline_devnet::Role;
use tallyline_protocol::{Amount, Bundle, Endorsement, Part, ProofFile, Receipt, Reference, Terms};
use tallyline_wallet::{Route, Wallet, WalletOptions};
use tokio::runtime::Runtime;

use crate::client::payer;
use crate::liar::Liar;
use crate::program::{Background, PATIENCE, command, eventually, finish};
use crate::rig::Rig;

/// Pays Bob 100 for each file, and writes the receipt there. Four honest validators vote, and the liar hides its own
/// vote. A false floor silences the other validator, so that neither sending the payment again nor a later round can help.
fn pay_bob_unseen(rig: &mut Rig, files: &[&str]) -> Liar {
    let (network, bob) = (rig.devnet.network().clone(), rig.devnet.customers().unwrap()[1].account);
    // No archive may spread a payment while the votes are being arranged.
    rig.kill(Role::Archive, 0..3);
    rig.stamp_at(4..5, rig.with_floor(rig.terms(500, 1)).sign(&network, &payer()));
    let arrange = |offset| {
        let payment = Terms { payee: bob, ..rig.terms(offset, 100) }.sign(&network, &payer());
        let votes: Vec<_> =
            (0..4).map(|validator| rig.offer(validator, &[payment]).unwrap().vote.unwrap()).collect();
        (payment, votes)
    };
    let payments: Vec<_> = (0..).step_by(100).take(files.len()).map(arrange).collect();
    rig.restart(Role::Archive, 0..3);
    let liar = Liar::start(rig, &[], &[]);
    for (file, (payment, mut votes)) in files.iter().zip(payments) {
        let bundle = Bundle::new(&network, vec![payment]);
        votes.push(liar.hidden_vote(&bundle));
        let receipt = Receipt(Endorsement { payment, parts: vec![Part { place: bundle.place(0), votes }] });
        fs::write(rig.devnet.dir().join(file), ProofFile::Receipt(receipt).encode(&network)).unwrap();
    }
    liar
}

fn bobs_gain(rig: &Rig) -> Option<u64> {
    let ran = rig.run("wallet balance --dir . --name bob --json");
    (ran.code == Some(0)).then(|| ran.json()["spendable"].as_u64().unwrap() - 1_000_000)
}

/// Gateways can get only four yeses, since one validator is away and the liar denies its own.
#[test]
fn a_payer_finds_a_receipt_of_round_0_that_only_the_archives_have() {
    let mut rig = Rig::without_delivery();
    let (network, bob) = (rig.devnet.network().clone(), rig.devnet.customers().unwrap()[1].account);
    let (liar, runtime) = (Liar::start(&mut rig, &[], &[]), Runtime::new().unwrap());
    let options = WalletOptions { routes: Route::gateways(&network), patience: PATIENCE, resume: true };
    let wallet =
        runtime.block_on(Wallet::open(rig.devnet.wallet("alice"), network.clone(), options)).unwrap();
    eventually("it has its allowance", || {
        runtime.block_on(wallet.refresh()).ok().filter(|it| it.spendable.0 > 0)
    });

    // Nobody may spread the payment while the votes are being arranged.
    let spreaders = [(Role::Gateway, network.file().gateways.len()), (Role::Archive, 3)];
    spreaders.into_iter().for_each(|(role, all)| rig.kill(role, 0..all));
    rig.kill(Role::Validator, 4..5);
    let id = runtime.block_on(wallet.begin(bob, Amount(100), Reference::EMPTY)).unwrap();
    let payment = wallet.payment(id).unwrap().payment;
    let bundle = Bundle::new(&network, vec![payment]);
    let honest = (0..4).map(|validator| rig.offer(validator, &[payment]).unwrap().vote.unwrap());
    let votes = honest.chain([liar.hidden_vote(&bundle)]).collect();
    let receipt = Receipt(Endorsement { payment, parts: vec![Part { place: bundle.place(0), votes }] });
    spreaders.into_iter().for_each(|(role, all)| rig.restart(role, 0..all));

    let proof = Proof { proof: Base64(ProofFile::Receipt(receipt).encode(&network)) };
    eventually("an archive takes the receipt", || {
        let post = rig.http().post(format!("{}/v1/receipts", rig.node(Role::Archive.node(2)).http));
        rig.runtime.block_on(async { post.json(&proof).send().await }).ok()?.error_for_status().ok()
    });
    assert_eq!(runtime.block_on(wallet.receipt_within(id, PATIENCE)).unwrap().confirmation.id(), id);
}

#[test]
fn pay_offers_the_archives_its_receipt_before_it_exits() {
    let mut rig = Rig::without_delivery();
    rig.kill(Role::Archive, 0..1);
    let (sender, offers) = mpsc::channel();
    let note = async move |axum::Json(Proof { proof })| _ = sender.send(proof.0);
    let router = axum::Router::new().route("/v1/receipts", axum::routing::post(note));
    let (blind, address) = (Runtime::new().unwrap(), rig.node(Role::Archive.node(0)).http_listen);
    let listener = blind.block_on(tokio::net::TcpListener::bind(address)).unwrap();
    blind.spawn(async { axum::serve(listener, router).await });

    // On a machine that is too slow for the command's patience, it says so, and the test pays again.
    eventually("the archive has been offered a receipt by the time that its payer exits", || {
        let ran = rig.run("pay --dir . --from alice --to bob --amount 1 --receipt paid").expect(0);
        assert!(ran.stderr.contains("Not every archive has the receipt"), "it has taken none");
        let paid = fs::read(rig.devnet.dir().join("paid")).unwrap();
        offers.try_iter().any(|offer| offer[..] == paid[..]).then_some(())
    });
}

#[test]
fn a_merchant_who_accepts_a_receipt_is_credited_though_a_liar_hides_its_vote() {
    let mut rig = Rig::without_delivery();
    let _liar = pay_bob_unseen(&mut rig, &["first", "second", "third"]);
    assert_eq!(eventually("the bank answers", || bobs_gain(&rig)), 0);
    rig.run("wallet accept --dir . --name alice first").expect(1);
    rig.run("wallet accept --dir . --name bob first --timeout-s 100").expect(0);
    eventually("the first is credited", || (bobs_gain(&rig)? == 100).then_some(()));

    // The second is accepted while no archive is up, by a till that then crashes.
    rig.kill(Role::Archive, 0..3);
    let mut till = Background::start(rig.devnet.dir(), "wallet watch --dir . --name bob --json");
    let mut takings = till.events();
    takings.next();
    let second = rig.run("wallet accept --dir . --name bob second --json").json();
    assert_eq!(takings.next().unwrap()["id"], second["id"]);
    drop(takings);
    drop(till);
    let warning = rig.run("wallet accept --dir . --name bob third --timeout-s 1").expect(0).stderr;
    assert!(warning.contains("No archive"), "{warning}");

    rig.restart(Role::Archive, 0..3);
    let _till = Background::start(rig.devnet.dir(), "wallet watch --dir . --name bob --json");
    eventually("all are credited", || (bobs_gain(&rig)? == 300).then_some(()));
}

#[test]
fn an_audit_confirms_by_its_receipt_a_payment_that_the_logs_never_will() {
    let mut rig = Rig::whole();
    let _liar = pay_bob_unseen(&mut rig, &["receipt"]);
    let accepted = rig.run("wallet accept --dir . --name bob receipt --timeout-s 100 --json").json();
    let audit = |options: &str| {
        let ran = rig.run(&format!("audit --network network.toml --json --jsonl log.jsonl {options}"));
        let log = (ran.code == Some(0)).then(|| fs::read_to_string(rig.devnet.dir().join("log.jsonl")))?;
        let rows =
            Vec::from_iter(log.unwrap().lines().map(|row| serde_json::from_str::<Value>(row).unwrap()));
        let row = rows.into_iter().find(|row| row["id"] == accepted["id"])?;
        Some((row["state"] == "confirmed", ran.json()["digest"].clone()))
    };
    let (_, digest) = eventually("an audit confirms it", || {
        audit("--save-cut cut.json --export exported").filter(|(is_confirmed, _)| *is_confirmed)
    });
    assert_eq!(audit("--cut cut.json --from exported"), Some((false, digest)), "the cut alone says no more");

    // The next period must not count it again, even from a cut that does not say what was counted.
    let mut cut: Value =
        serde_json::from_slice(&fs::read(rig.devnet.dir().join("cut.json")).unwrap()).unwrap();
    let counted = cut.as_object_mut().unwrap().remove("audited").unwrap()["confirmed"].clone();
    fs::write(rig.devnet.dir().join("bare.json"), cut.to_string()).unwrap();
    for since in ["cut.json", "bare.json"] {
        let period = rig.run(&format!("audit --network network.toml --json --since {since}")).json();
        assert_eq!((&period["confirmed_before"], &period["by_receipt"]), (&counted, &0.into()), "{since}");
    }
}

#[test]
fn a_strangers_audit_also_confirms_by_its_receipt_a_payment_that_the_logs_never_will() {
    let mut rig = Rig::start(&tallyline_devnet::Plan { closed: true, ..Default::default() });
    let _liar = pay_bob_unseen(&mut rig, &["receipt"]);
    let accepted = rig.run("wallet accept --dir . --name bob receipt --timeout-s 100 --json").json();
    eventually("an audit confirms it", || {
        let mut audit = command(rig.devnet.dir(), "audit --network network.toml --jsonl log.jsonl");
        audit.env_remove("TALLYLINE_KEYS");
        finish(audit);
        let log = fs::read_to_string(rig.devnet.dir().join("log.jsonl")).ok()?;
        let mut rows = log.lines().map(|row| serde_json::from_str::<Value>(row).unwrap());
        rows.any(|row| row["id"] == accepted["id"] && row["state"] == "confirmed" && row["payer"].is_null())
            .then_some(())
    });
}

#[test]
fn an_audit_lists_as_dead_a_double_spend_that_ended_on_the_archives_side_of_a_fork() {
    let mut rig = Rig::whole();
    let network = rig.devnet.network().clone();
    rig.kill(Role::Archive, 0..3);
    let [loser, winner] = [100, 101].map(|amount| rig.terms(0, amount).sign(&network, &payer()));
    rig.stamp_at(0..1, loser);
    rig.stamp_at(1..5, winner);
    rig.restart(Role::Archive, 0..3);
    let _liar = Liar::start(&mut rig, &[Bundle::new(&network, vec![winner])], &[]);
    let id = loser.id(&network).to_string();
    eventually("an audit calls it dead", || {
        rig.run("audit --network network.toml --json --jsonl log.jsonl");
        let log = fs::read_to_string(rig.devnet.dir().join("log.jsonl")).ok()?;
        let mut rows = log.lines().map(|row| serde_json::from_str::<Value>(row).unwrap());
        rows.any(|row| row["id"] == id && row["state"] == "dead").then_some(())
    });
}
