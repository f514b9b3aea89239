//! A program learns of new keys and nodes from whoever is up, and acts on them with no operator's help.

use std::fs;

use tallyline_devnet::Role::{Archive, Bank, Gateway, Validator, Witness};
use tallyline_devnet::{Devnet, OPENING_DEPOSIT, Plan};
use tallyline_protocol::{Amount, Grant, Reference, Term, Terms};
use tallyline_service::NodeKeys;
use tallyline_service::amendments::Amendments;
use tallyline_service::{Clock, SystemClock};
use tallyline_wallet::{Courier, CourierOptions, Delivery, Outcome, Route, Wallet, WalletOptions};

use crate::amending::{enact, publish, sign};
use crate::client::payer;
use crate::learning_keys::founding;
use crate::program::{Background, PATIENCE, eventually};
use crate::rekeying::{pay, publish_new_key};
use crate::rig::Rig;
use crate::steady::await_balance;

#[test]
fn with_every_archive_down_restarted_gateways_learn_all_the_new_keys_from_the_validators() {
    let mut rig = Rig::without_delivery();
    pay(&rig, "before");
    for validator in 0..6 {
        publish_new_key(&rig, validator);
        rig.kill(Validator, validator..validator + 1);
        rig.restart(Validator, validator..validator + 1);
        rig.wait_ready();
    }
    rig.kill(Archive, 0..3);
    rig.kill(Gateway, 0..2);
    rig.restart(Gateway, 0..2);
    eventually("a gateway has a quorum", || rig.readiness(rig.node(Gateway.node(0))).ok());
    pay(&rig, "after");
}

#[test]
fn a_validator_whose_witness_also_missed_its_new_key_changes_to_it() {
    let mut rig = Rig::without_delivery();
    rig.run("amendment new-key --config config/validator-5.toml --out draft").expect(0);
    [Validator, Witness].into_iter().for_each(|role| rig.kill(role, 5..6));
    (0..5).for_each(|signer| drop(sign(&rig, signer, "draft").expect(0)));
    publish(&rig, "draft", 0..5).expect(0);
    let others = [(Validator, 0..5), (Archive, 0..3), (Gateway, 0..2)];
    others.iter().for_each(|(role, nodes)| rig.kill(*role, nodes.clone()));
    [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 5..6));
    let (validator, old) = (rig.node(Validator.node(5)).clone(), &rig.devnet.network().file().validators[5]);
    eventually("it has chosen the old key", || {
        rig.runtime.block_on(tallyline_link::connect(&old.address, &old.link_key, None, 16)).ok()
    });
    others.iter().for_each(|(role, nodes)| rig.restart(*role, nodes.clone()));
    rig.await_page(&format!("{}/v1/amendments/retirement-5-1", rig.node(Archive.node(0)).http));
    eventually("it is ready", || rig.readiness(&validator).ok());
    rig.kill(Validator, 0..1);
    pay(&rig, "after");
}

#[test]
fn a_bank_that_is_put_back_with_its_old_key_does_not_start() {
    let mut rig = Rig::without_delivery();
    rig.kill(Bank, 0..1);
    enact(&rig, "--bank-key 0 --new-keys new.key --overlap-s 604800").expect(0);
    rig.kill(Archive, 0..3);
    assert!(rig.run("bank --config config/bank-0.toml").expect(2).stderr.contains("has been replaced"));
}

#[test]
fn a_bank_that_runs_with_its_old_key_stops_once_the_new_one_has_funded_a_payment() {
    let mut rig = Rig::without_delivery();
    enact(&rig, "--bank-key 0 --new-keys new.key --overlap-s 604800").expect(0);
    let (network, terms) = (rig.devnet.network(), rig.terms(0, 1));
    let next = NodeKeys::load(rig.devnet.dir().join("new.key")).unwrap().signing;
    let allowance = Grant { term: Term(1), ..Grant::default() }.sign(network, &next, &terms.payer);
    rig.stamp_at(0..6, Terms { payee: terms.payer, allowance, ..terms }.sign(network, &payer()));
    let words = rig.last_words_with(Bank.node(0), 2);
    assert!(words.contains("has been replaced"), "{words}");
}

#[test]
fn an_empty_witness_that_nobody_else_can_tell_learns_the_new_key_from_its_validator() {
    let mut rig = Rig::bare();
    publish_new_key(&rig, 5);
    rig.kill(Validator, 0..6);
    rig.kill(Witness, 5..6);
    rig.wipe(Witness, 5..6);
    [Witness, Validator].into_iter().for_each(|role| rig.restart(role, 5..6));
    eventually("the witness is ready", || rig.readiness(rig.node(Witness.node(5))).ok());
}

#[test]
fn with_every_archive_down_a_wallet_pays_after_its_bank_s_old_key_has_ended() {
    let mut rig = Rig::without_delivery();
    pay(&rig, "before");
    enact(&rig, "--bank-key 0 --new-keys new.key --overlap-s 0").expect(0);
    rig.kill(Bank, 0..1);
    fs::rename(rig.devnet.dir().join("new.key"), &rig.node(Bank.node(0)).keys).unwrap();
    rig.restart(Bank, 0..1);
    rig.wait_ready();
    rig.kill(Archive, 0..3);
    pay(&rig, "after");
}

/// Lists and starts the archive `west`, and removes and kills the first two. A majority is then `west` and the last.
fn replace_most_archives(rig: &mut Rig) -> Background {
    let dir = rig.devnet.dir().to_owned();
    // A devnet that is never started lends free ports.
    let ports = Devnet::create(dir.join("unused"), &Plan::default()).unwrap();
    let listen = ports.node(Archive.node(0)).unwrap().listen;
    rig.run(&format!("member init --dir west --name west --data data --archive {listen}")).expect(0);
    fs::copy(dir.join("network.toml"), dir.join("west/network.toml")).unwrap();
    enact(rig, "--add west/public.toml --role archive").expect(0);
    let west = Background::start(&dir, "archive --config west/archive.toml");
    eventually("it listens", || std::net::TcpStream::connect(listen).ok());
    for archive in &rig.devnet.network().file().archives[..2] {
        enact(rig, &format!("--remove {}", archive.link_key)).expect(0);
    }
    rig.kill(Archive, 0..2);
    west
}

#[test]
fn a_running_bank_till_and_wallet_turn_to_an_added_archive() {
    let mut rig = Rig::without_delivery();
    let (wallets, runtime) = (rig.devnet.dir().join("wallets"), tokio::runtime::Runtime::new().unwrap());
    let bob = Wallet::account_in(wallets.join("bob")).unwrap();
    let alice = Wallet::open(wallets.join("alice"), founding(&rig), WalletOptions::default());
    let alice = runtime.block_on(alice).unwrap();
    let pay = || runtime.block_on(alice.pay(bob, Amount(7), Reference::EMPTY)).unwrap();
    let mut till = Background::start(rig.devnet.dir(), "wallet watch --dir . --name bob --count 2 --json");
    let mut takings = till.events();
    pay();
    takings.next();

    let _west = replace_most_archives(&mut rig);
    eventually("the wallet has a majority", || {
        runtime.block_on(alice.refresh()).ok().filter(|it| !it.unchecked)
    });
    rig.kill(Archive, 2..3);
    let id = pay().confirmation.id();
    await_balance(&rig, "bob", OPENING_DEPOSIT.0 + 14);
    assert_eq!(takings.next().unwrap()["id"], id.to_string());
}

#[test]
fn a_request_that_is_awaited_expires_by_a_majority_of_the_new_list() {
    let mut rig = Rig::without_delivery();
    rig.kill(Archive, 0..2);
    let line = "request --dir . --name bob --amount 5 --reference tea --expires-in-s 6 --wait --json";
    let mut waiting = Background::start(rig.devnet.dir(), line);
    eventually("it has begun", || rig.devnet.dir().join("wallets/bob/till").exists().then_some(()));
    for archive in &rig.devnet.network().file().archives[..2] {
        enact(&rig, &format!("--remove {}", archive.link_key)).expect(0);
    }
    assert_eq!(waiting.wait(), Some(1));
    assert!(waiting.events().any(|it| it["state"] == "expired"));
}

#[test]
fn a_running_archive_stops_waiting_for_one_that_is_removed() {
    let mut rig = Rig::without_delivery();
    rig.kill(Archive, 0..2);
    rig.restart(Archive, 1..2);
    let url = format!("{}/metrics", rig.node(Archive.node(1)).http);
    let await_uncopied = |count| {
        let read = async || rig.http().get(&url).send().await?.text().await;
        let line = format!("peers_not_copied {count}\n");
        eventually(&line, || rig.runtime.block_on(read()).ok().filter(|it| it.contains(&line)));
    };
    await_uncopied(1);
    enact(&rig, &format!("--remove {}", rig.devnet.network().file().archives[0].link_key)).expect(0);
    await_uncopied(0);
}

#[test]
fn a_reader_that_has_lost_most_of_its_archives_goes_on_with_the_new_list() {
    let mut rig = Rig::without_delivery();
    let mut reader = Background::start(rig.devnet.dir(), "follow --network network.toml --summary --json");
    let mut summaries = reader.events().filter(|it| it["event"] == "summary");
    summaries.next().unwrap();
    for archive in &rig.devnet.network().file().archives[..2] {
        enact(&rig, &format!("--remove {}", archive.link_key)).expect(0);
    }
    rig.kill(Archive, 0..2);
    let later = SystemClock.now() + std::time::Duration::from_secs(5);
    assert!(summaries.any(|it| it["past_perfect"].as_u64().unwrap() > later.0), "it has stopped");
}

#[test]
fn a_courier_returns_to_a_gateway_that_is_listed_again() {
    let rig = Rig::start(&Plan { closed: true, ..Plan::default() });
    let (network, runtime) = (founding(&rig), tokio::runtime::Runtime::new().unwrap());
    let (gateway, amendments) = (network.file().gateways[0].clone(), Amendments::new(network.clone()));
    let part = format!("[[gateways]]\n{}", toml::to_string(&gateway).unwrap());
    fs::write(rig.devnet.dir().join("part.toml"), part).unwrap();
    let changes = [format!("--remove {}", gateway.link_key), "--add part.toml --role gateway".to_owned()];
    let options = CourierOptions { last_resort: false, ..CourierOptions::default() };
    let (courier, mut deliveries) =
        runtime.block_on(async { Courier::start(network, vec![Route::Gateway(gateway)], options) });
    courier.shun_removed(amendments.clone());
    for change in changes {
        enact(&rig, &change).expect(0);
        eventually("it has learned", || runtime.block_on(amendments.catch_up()).then_some(()));
    }
    courier.submit([rig.payment(0, 1).into()]).unwrap();
    let is_confirmed = |it: &Delivery| matches!(it.outcome, Outcome::Confirmed(_));
    let confirmed = async { while !deliveries.next().await.unwrap().iter().any(is_confirmed) {} };
    runtime.block_on(async { tokio::time::timeout(PATIENCE, confirmed).await }).expect("it is confirmed");
}
