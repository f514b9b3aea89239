//! Validators and banks change their keys while payments go on, as docs/operations.md says. No network file is ever updated.

use std::fs;

use tallyline_devnet::Role::{Archive, Bank, Gateway, Validator, Witness};
use tallyline_devnet::{OPENING_DEPOSIT, Plan};
use tallyline_protocol::wire::{FromValidator, Greeting, ToValidator};
use tallyline_protocol::{
    Allowance, BankIndex, Bundle, Endorsement, Evidence, Holder, Offset, Part, Pass, Payment, ProofFile,
    Receipt, SealHash, SealHeader, SealOrVote, SecretKey, Sequence, Stamp, Term, Times, ValidatorIndex, Vote,
};
use tallyline_service::amendments::latest_blocking;
use tallyline_service::{Clock, SystemClock};

use crate::amending::{enact, publish, sign};
use crate::client::{dial, payer};
use crate::program::{Background, eventually};
use crate::rig::Rig;
use crate::steady::{SteadyLoad, await_balance};

const SETTLE: &str = "settle --network network.toml --statements books";

pub fn publish_new_key(rig: &Rig, validator: usize) {
    rig.run(&format!("amendment new-key --config config/validator-{validator}.toml --out draft")).expect(0);
    (0..5).for_each(|signer| drop(sign(rig, signer, "draft").expect(0)));
    publish(rig, "draft", 0..5).expect(0);
}

fn destroy_old_key(rig: &Rig, validator: usize) {
    let keys = &rig.node(Validator.node(validator)).keys;
    fs::rename(keys.with_added_extension("next"), keys).unwrap();
}

pub fn pay(rig: &Rig, bill: &str) {
    rig.run(&format!("pay --dir . --from alice --to bob --amount 7 --reference {bill} --receipt {bill}"))
        .expect(0);
}

fn save(rig: &Rig, name: &str, proof: &ProofFile) {
    fs::write(rig.devnet.dir().join(name), proof.encode(rig.devnet.network())).unwrap();
}

fn receipt_by(rig: &Rig, keys: &[SecretKey], payment: Payment) -> ProofFile {
    let (network, bundle) = (rig.devnet.network(), Bundle::new(rig.devnet.network(), vec![payment]));
    let vote = |(index, key)| {
        Vote::sign(
            network,
            key,
            (ValidatorIndex(index), Sequence(1), SystemClock.now()),
            &Stamp::all(bundle.root()),
        )
    };
    let parts = vec![Part { place: bundle.place(0), votes: (0..).zip(keys).map(vote).collect() }];
    ProofFile::Receipt(Receipt(Endorsement { payment, parts }))
}

#[test]
fn every_validator_changes_its_key_under_load() {
    let mut rig = Rig::whole();
    let founding = Vec::from_iter((0..6).map(|it| rig.devnet.keys(Validator.node(it)).unwrap().signing));
    let mut reader = Background::start(rig.devnet.dir(), "follow --network network.toml --json");
    let (mut events, load) = (reader.events(), SteadyLoad::start(&rig));
    pay(&rig, "before");
    // Both cut-offs precede every change of key. Payments may be in flight at the first, and none is at the second.
    let busy = SystemClock.now();
    let (paid_first, quiet) = (load.finish(), SystemClock.now());
    let load = SteadyLoad::resume(&rig, paid_first);
    for (step, validator) in [0, 1, 2, 3, 4, 5, 0].into_iter().enumerate() {
        let seat = || validator..validator + 1;
        publish_new_key(&rig, validator);
        rig.kill(Validator, seat());
        match step {
            // Neither disk's loss makes the other forget the new key.
            1 => rig.wipe(Validator, seat()),
            2 => {
                rig.kill(Witness, seat());
                rig.wipe(Witness, seat());
                rig.restart(Witness, seat());
            }
            _ => {}
        }
        // It may restart before or after its operator has moved the key file.
        (step % 2 == 1).then(|| destroy_old_key(&rig, validator));
        rig.restart(Validator, seat());
        rig.wait_ready();
        (step % 2 == 0).then(|| destroy_old_key(&rig, validator));
        pay(&rig, &format!("after-{step}"));
        (step % 3 == 0).then(|| rig.run(SETTLE).expect(0));
    }
    let (paid, ended) = (paid_first + load.finish(), SystemClock.now());
    await_balance(&rig, "bob", OPENING_DEPOSIT.0 + paid + 8 * 7);
    let is_past = |event: &serde_json::Value| {
        event["event"] == "past_perfect" && event["timestamp"].as_u64() > Some(ended.0)
    };
    let seen = Vec::from_iter(events.by_ref().take_while(|it| !is_past(it)));
    let confirmed = std::collections::BTreeSet::from_iter(
        seen.iter().filter(|it| it["event"] == "confirmed").map(|it| it["id"].as_str()),
    );
    assert!(confirmed.len() as u64 >= paid && seen.iter().all(|it| it["event"] != "evidence"));

    // An archive that starts afresh gets every seal under the new keys, and must not take that for a fork of the others' copies.
    rig.kill(Archive, 0..1);
    rig.wipe(Archive, 0..1);
    rig.restart(Archive, 0..1);
    rig.kill(Gateway, 0..2);
    rig.restart(Gateway, 0..2);
    rig.wait_ready();
    rig.run(SETTLE).expect(0);
    for source in ["network", "archive-0", "archive-1"] {
        eventually("the source has caught up", || {
            (rig.run(&format!("{SETTLE} --check --from {source}")).code == Some(0)).then_some(())
        });
    }
    for cut_off in [busy, quiet] {
        let settle = |source| {
            rig.run(&format!("{SETTLE}-{source}-{cut_off} --from {source} --until {cut_off} --json"))
        };
        let whole = settle("network").json();
        assert!(cut_off == busy || whole["payments"].as_u64() > Some(paid_first), "{whole}");
        for source in ["validators", "archive-0", "archive-1"] {
            assert_eq!(settle(source).json()["hash"], whole["hash"], "{source} until {cut_off}");
        }
    }
    rig.assert_audit(paid + 8);
    for archive in 0..3 {
        let url = format!("{}/v1/evidence", rig.node(Archive.node(archive)).http);
        let ask = async || rig.http().get(&url).send().await?.error_for_status()?.text().await;
        assert_eq!(eventually("it has heard the others", || rig.runtime.block_on(ask()).ok()), "[]");
    }
    for receipt in ["before", "after-2", "after-6"] {
        rig.run(&format!("verify --network network.toml {receipt}")).expect(0);
    }
    let network = latest_blocking(rig.devnet.network().clone());
    rig.assert_taken(0, 1);

    // All the founding keys together make no receipt for a payment that is dated after their time.
    let terms = rig.terms(500, 1).dated(SystemClock.now() + std::time::Duration::from_secs(31));
    save(&rig, "forged", &receipt_by(&rig, &founding, terms.sign(&network, &payer())));
    // A file that has not heard of the changes cannot know that, and this receipt names no key that would make it ask.
    fs::copy(rig.devnet.network_file(), rig.devnet.dir().join("fetched.toml")).unwrap();
    rig.run("amendment fetch --network fetched.toml").expect(0);
    assert!(rig.run("verify --network fetched.toml forged").expect(1).stderr.contains("retired"));
    // One of them can neither stop its validator nor accuse the new key.
    let (validator, timestamp, stamps) = (ValidatorIndex(3), SystemClock.now(), SealHeader::stamps_root(&[]));
    let header = SealHeader {
        validator,
        term: Term::FIRST,
        sequence: Sequence(1 << 30),
        timestamp,
        previous: SealHash::GENESIS,
        stamps,
        gap: None,
    };
    let (seal, info) = (header.sign(&network, &founding[3]), network.validator(validator).unwrap());
    rig.runtime.block_on(async {
        let (mut receiver, mut sender) = dial(&info.address, &info.link_key, None).await;
        let greeting = Greeting { newest_seal: Some(seal), ..Greeting::to_read(network.id()) };
        sender.send(&ToValidator::Greeting(Box::new(greeting))).await.unwrap();
        assert!(matches!(receiver.next().await, Ok(FromValidator::Welcome { .. })));
    });
    let honest = SealHeader { timestamp: ended, ..header }
        .sign(&network, &rig.devnet.keys(Validator.node(3)).unwrap().signing);
    save(
        &rig,
        "framed",
        &ProofFile::Evidence(Box::new(Evidence::Fork(SealOrVote::Seal(honest), SealOrVote::Seal(seal)))),
    );
    let framed = rig.run("verify --network network.toml --kind evidence framed").expect(0);
    assert!(framed.stdout.contains("nothing against its present key"));
    rig.wait_ready();
}

#[test]
fn a_new_key_starts_no_second_log_and_is_learned_without_the_archives() {
    let mut rig = Rig::whole();
    let (keys, validator) = (rig.node(Validator.node(5)).keys.clone(), Validator.node(5));
    let old = fs::read(&keys).unwrap();
    let mut till = Background::start(rig.devnet.dir(), "wallet watch --dir . --name bob --count 2 --json");
    let mut takings = till.events();
    pay(&rig, "before");
    takings.next();
    publish_new_key(&rig, 5);
    eventually("it asks for a restart", || {
        rig.readiness(rig.node(validator)).err().filter(|it| it.contains("restart"))
    });
    assert!(
        rig.run("amendment new-key --config config/validator-5.toml --out again")
            .expect(2)
            .stderr
            .contains("first move")
    );
    destroy_old_key(&rig, 5);
    rig.kill(Validator, 5..6);
    let new = fs::read_to_string(&keys).unwrap();
    let refuses = |rig: &Rig, option: &str, why: &str| {
        assert!(
            rig.run(&format!("validator --config config/validator-5.toml {option}"))
                .expect(2)
                .stderr
                .contains(why)
        );
    };
    refuses(&rig, "--create-log", "cannot start another");
    fs::write(&keys, old).unwrap();
    refuses(&rig, "", "retired");
    fs::write(&keys, new.split_once("salt").unwrap().0).unwrap();
    refuses(&rig, "", "`salt`");
    fs::write(&keys, new).unwrap();
    rig.restart(Validator, 5..6);
    rig.wait_ready();
    for gateway in 0..2 {
        let url = format!("{}/v1/amendments/key-5-1", rig.node(Gateway.node(gateway)).http);
        eventually("the gateway has heard", || {
            rig.runtime.block_on(async { rig.http().get(&url).send().await?.error_for_status() }).ok()
        });
    }

    // Every receipt now has a vote by the new key, of which the wallet and the till have not heard.
    rig.kill(Validator, 0..1);
    rig.kill(Archive, 0..3);
    pay(&rig, "after");
    assert_eq!(takings.next().unwrap()["amount"].to_string().trim_matches('"'), "7");
}

#[test]
fn a_validator_that_starts_before_all_others_waits_to_learn_of_its_new_key() {
    let mut rig = Rig::whole();
    let others = [(Witness, 5..6), (Validator, 0..5), (Archive, 0..3), (Gateway, 0..2)];
    publish_new_key(&rig, 5);
    for has_old_key in [true, false] {
        rig.kill(Validator, 5..6);
        others.iter().for_each(|(role, nodes)| rig.kill(*role, nodes.clone()));
        rig.wipe(Validator, 5..6);
        (!has_old_key).then(|| destroy_old_key(&rig, 5));
        rig.restart(Validator, 5..6);
        eventually("it has asked everyone in vain", || {
            rig.readiness(rig.node(Validator.node(5)))
                .err()
                .filter(|it| it.contains("waiting for the witness"))
        });
        others.iter().for_each(|(role, nodes)| rig.restart(*role, nodes.clone()));
        rig.wait_ready();
    }
    rig.kill(Validator, 0..1);
    pay(&rig, "after");
}

#[test]
fn a_validator_that_was_off_does_not_wait_for_archives_that_were_removed_meanwhile() {
    let mut rig = Rig::start(&Plan { archives: 6, ..Plan::default() });
    [Validator, Witness].into_iter().for_each(|role| rig.kill(role, 5..6));
    for archive in 0..3 {
        enact(&rig, &format!("--remove {}", rig.devnet.network().file().archives[archive].link_key))
            .expect(0);
    }
    rig.kill(Archive, 0..3);
    [Validator, Witness].into_iter().for_each(|role| rig.restart(role, 5..6));
    eventually("it is ready", || rig.readiness(rig.node(Validator.node(5))).ok());
}

#[test]
fn a_bank_changes_its_key_and_every_address_stays() {
    let times = Times { longest_deadline_s: 600, floor_age_s: 1 };
    let mut rig = Rig::start(&Plan { closed: true, times, ..Plan::default() });
    let (bank, load) = (Bank.node(1), SteadyLoad::start(&rig));
    let (keys, stolen) = (rig.node(bank).keys.clone(), rig.devnet.keys(bank).unwrap().signing);
    let bob_pays = |rig: &Rig, bill: &str| {
        rig.run(&format!("pay --dir . --from bob --to alice --amount 5 --reference {bill} --receipt {bill}"))
            .expect(0);
        rig.run(&format!("verify --network network.toml {bill}")).expect(0);
    };
    let install = |rig: &mut Rig| {
        fs::rename(rig.devnet.dir().join("new.key"), &keys).unwrap();
        rig.restart(Bank, 1..2);
        rig.wait_ready();
    };
    let pass = Pass::issue(rig.devnet.network(), &stolen, Holder::Bank(BankIndex(1)), SystemClock.now());
    let opens_doors = |rig: &Rig| {
        let url = format!("{}/v1/positions", rig.node(Archive.node(0)).http);
        rig.runtime
            .block_on(async { rig.http().get(url).bearer_auth(pass.to_text()).send().await })
            .unwrap()
            .status()
            != 401
    };
    bob_pays(&rig, "first");

    enact(&rig, "--bank-key 1 --new-keys new.key --overlap-s 3600").expect(0);
    rig.kill(Bank, 1..2);
    bob_pays(&rig, "overlap");
    install(&mut rig);
    assert!(opens_doors(&rig));

    // After a theft the old keys end at once. Bob's wallet still has an allowance by the first.
    enact(&rig, "--bank-key 1 --new-keys new.key --overlap-s 0").expect(0);
    eventually("it says so", || rig.readiness(rig.node(bank)).err().filter(|it| it.contains("replaced")));
    rig.kill(Bank, 1..2);
    assert!(rig.run("bank --config config/bank-1.toml").expect(2).stderr.contains("has been replaced"));
    install(&mut rig);
    bob_pays(&rig, "second");
    bob_pays(&rig, "first");
    assert!(!opens_doors(&rig));
    for term in [0, 2, 3] {
        let mut terms = rig.terms(0, 100);
        terms.payer.bank = BankIndex(1);
        terms.allowance = Allowance {
            term: Term(term),
            ..Allowance::issue(rig.devnet.network(), &stolen, &terms.payer, Offset(100))
        };
        for validator in 0..6 {
            let answer = rig.offer(validator, &[terms.sign(rig.devnet.network(), &payer())]).unwrap();
            assert!(answer.vote.is_none_or(|vote| !vote.covers(0)), "term {term}");
        }
    }

    // With no disk left, the bank finds the deposits that its first key signed.
    let paid = load.finish();
    rig.kill(Bank, 1..2);
    rig.wipe(Bank, 1..2);
    let config: toml::Table = fs::read_to_string(&rig.node(bank).config).unwrap().parse().unwrap();
    _ = fs::remove_dir_all(rig.node(bank).config.parent().unwrap().join(config["mirror"].as_str().unwrap()));
    rig.restart(Bank, 1..2);
    rig.wait_ready();
    bob_pays(&rig, "third");
    await_balance(&rig, "bob", OPENING_DEPOSIT.0 + paid - 4 * 5);
    await_balance(&rig, "alice", OPENING_DEPOSIT.0 + 4 * 5);
}

#[test]
fn status_fails_while_the_only_bank_has_a_replaced_key() {
    let mut rig = Rig::whole();
    enact(&rig, "--bank-key 1 --new-keys new.key --overlap-s 0").expect(0);
    rig.kill(Bank, 0..1);
    eventually("it says so", || {
        rig.readiness(rig.node(Bank.node(1))).err().filter(|it| it.contains("replaced"))
    });
    let status = rig.run("status --network network.toml").expect(1);
    assert!((status.stdout + &status.stderr).contains("no bank is ready"));
}

#[test]
fn a_bank_with_a_new_key_and_an_empty_disk_waits_for_an_archive() {
    let mut rig = Rig::whole();
    enact(&rig, "--bank-key 0 --new-keys new.key --overlap-s 0").expect(0);
    let nodes = [(Bank, 0..1), (Validator, 0..6), (Archive, 0..3), (Gateway, 0..2)];
    nodes.iter().for_each(|(role, nodes)| rig.kill(*role, nodes.clone()));
    fs::rename(rig.devnet.dir().join("new.key"), &rig.node(Bank.node(0)).keys).unwrap();
    rig.wipe(Bank, 0..1);
    rig.restart(Bank, 0..1);
    eventually("it has asked in vain", || {
        fs::read_to_string(&rig.node(Bank.node(0)).log).ok().filter(|it| it.contains("signing key"))
    });
    nodes[1..].iter().for_each(|(role, nodes)| rig.restart(*role, nodes.clone()));
    rig.wait_ready();
    pay(&rig, "after");
}

#[test]
fn one_archive_cannot_tell_a_bank_that_its_key_is_unknown() {
    let mut rig = Rig::whole();
    rig.run(
        "amendment propose --network network.toml --bank-key 0 --new-keys new.key --overlap-s 0 --out draft",
    )
    .expect(0);
    rig.await_page(&format!("{}/v1/amendments", rig.node(Archive.node(0)).http));
    rig.kill(Bank, 0..1);
    rig.kill(Archive, 1..3);
    fs::rename(rig.devnet.dir().join("new.key"), &rig.node(Bank.node(0)).keys).unwrap();
    rig.restart(Bank, 0..1);
    let said = eventually("it has asked", || {
        fs::read_to_string(&rig.node(Bank.node(0)).log).ok().filter(|it| it.contains("signing key"))
    });
    assert!(said.contains("waiting for most archives"), "{said}");
}
