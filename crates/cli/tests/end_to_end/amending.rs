//! Banks are added, suspended and resumed while payments go on, as docs/operations.md says.

use std::fs;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use tallyline_devnet::Role::{self, Archive, Validator, Witness};
use tallyline_devnet::{Devnet, OPENING_DEPOSIT, Plan};
use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{
    Allowance, BankIndex, BankRefusal, Network, Offset, SecretKey, SignedAmendment, SignedDraft, Terms,
    ValidatorIndex,
};
use tallyline_service::{Clock, SystemClock};
use tallyline_wallet::{Courier, CourierOptions, Delivery, Outcome, Route};
use tokio::time::timeout;

use crate::client::payer;
use crate::forming::fund;
use crate::liar::Liar;
use crate::lying::{alone, offences};
use crate::program::{Background, PATIENCE, Ran, eventually, run};
use crate::rig::Rig;

pub fn propose(rig: &Rig, change: &str, draft: &str) {
    rig.run(&format!("amendment propose --network network.toml {change} --out {draft}")).expect(0);
}

pub fn sign(rig: &Rig, validator: usize, draft: &str) -> Ran {
    rig.run(&format!(
        "amendment sign --config config/validator-{validator}.toml {draft} --out {draft}-{validator}"
    ))
}

pub fn publish(rig: &Rig, draft: &str, signers: std::ops::Range<usize>) -> Ran {
    let copies: Vec<_> = signers.map(|validator| format!("{draft}-{validator}")).collect();
    rig.run(&format!("amendment publish --network network.toml {}", copies.join(" ")))
}

/// Validator 5 takes no part.
pub fn enact(rig: &Rig, change: &str) -> Ran {
    propose(rig, change, "draft");
    (0..5).for_each(|validator| drop(sign(rig, validator, "draft").expect(0)));
    // A validator whose disks are slow may answer only after the command has stopped waiting.
    let is_late = |line: &str| line.starts_with("validator") && !line.contains("Connection refused");
    eventually("every running validator takes it", || {
        Some(publish(rig, "draft", 0..5)).filter(|ran| !ran.stderr.lines().any(is_late))
    })
}

/// Pays bob in bursts, from the offset of `terms`, until it is told to stop, and returns how often. Every payment must be confirmed.
#[tokio::main(flavor = "current_thread")]
pub async fn keep_paying(network: Arc<Network>, terms: Terms, stop: Arc<AtomicBool>) -> u64 {
    const BURST: u64 = 100;
    let (courier, mut deliveries) =
        Courier::start(network.clone(), Route::gateways(&network), CourierOptions::default());
    let (payer, mut pace, mut paid) = (payer(), tokio::time::interval(Duration::from_millis(100)), 0);
    let mut slowest = Duration::ZERO;
    while !stop.load(Ordering::Relaxed) {
        pace.tick().await;
        let sign =
            |offset| Terms { offset: Offset(terms.offset.0 + offset), ..terms }.sign(&network, &payer).into();
        let (goal, began) = (paid + BURST, std::time::Instant::now());
        courier.submit((paid..goal).map(sign)).unwrap();
        while paid < goal {
            for Delivery { outcome, .. } in timeout(PATIENCE, deliveries.next()).await.unwrap().unwrap() {
                assert!(matches!(outcome, Outcome::Confirmed(_)), "{outcome:?}");
                paid += 1;
            }
        }
        slowest = slowest.max(began.elapsed());
    }
    eprintln!("The slowest of {paid} payments took {slowest:?}.");
    paid
}

#[test]
fn a_bank_is_added_suspended_and_resumed_while_others_pay() {
    let mut rig = Rig::whole();
    let (dir, stop) = (rig.devnet.dir().to_owned(), Arc::new(AtomicBool::new(false)));
    let bob = rig.devnet.customers().unwrap()[1].account;
    let load = {
        let (network, stop, terms) = (Network::clone(rig.devnet.network()), stop.clone(), rig.terms(0, 1));
        let bank = rig.devnet.keys(Role::Bank.node(0)).unwrap().signing;
        let allowance = Allowance::issue(&network, &bank, &terms.payer, Offset(1 << 30));
        std::thread::spawn(move || {
            keep_paying(Arc::new(network), Terms { payee: bob, allowance, ..terms }, stop)
        })
    };

    // A devnet that is never started lends a free port. The first network file is never updated.
    let ports = Devnet::create(dir.join("unused"), &Plan::default()).unwrap();
    let bank = ports.node(Role::Bank.node(0)).unwrap();
    rig.run(&format!(
        "member init --dir west --name west --data data --one-disk --bank {}",
        bank.http_listen
    ))
    .expect(0);
    fs::copy(dir.join("network.toml"), dir.join("west/network.toml")).unwrap();
    assert!(rig.run("member check --dir west").expect(1).stdout.contains("amendment fetch"));

    // One validator and one archive miss the amendment, and the validator is then needed for a quorum.
    rig.kill(Validator, 5..6);
    rig.kill(Archive, 1..2);
    enact(&rig, "--add west/public.toml").expect(0);
    enact(&rig, "--resume 2").expect(0);
    rig.restart(Validator, 5..6);
    rig.restart(Archive, 1..2);
    rig.wait_ready();
    rig.kill(Validator, 0..1);
    rig.run("amendment fetch --network west/network.toml").expect(0);
    rig.run("member check --dir west").expect(0);
    let _bank = Background::start(&dir, "bank --config west/bank.toml");
    eventually("the new bank is ready", || {
        rig.run("status --network network.toml")
            .stdout
            .lines()
            .find(|row| row.contains("west"))?
            .ends_with("ready")
            .then_some(())
    });
    let create =
        |name| rig.run(&format!("wallet create --network west/network.toml --wallet {name} --bank 2 --json"));
    let [carol, dave] =
        ["carol", "dave"].map(|name| create(name).json()["account"].as_str().unwrap().to_owned());
    for account in [&carol, &dave] {
        fund(&bank.http, &fs::read_to_string(dir.join("west/bank.token")).unwrap(), account);
    }
    let carol_pays =
        |rest: &str| run(&dir, &format!("pay --network west/network.toml --wallet carol {rest}"));

    rig.run(&format!("pay --dir . --from bob --to {carol} --amount 700")).expect(0);
    eventually("the new bank credits it", || {
        (carol_pays(&format!("--to {bob} --amount 5500 --reference first --receipt paid")).code == Some(0))
            .then_some(())
    });
    rig.run(&format!("verify --network network.toml --payee {bob} --amount 5500 paid")).expect(0);
    rig.restart(Validator, 0..1);
    rig.wait_ready();

    enact(&rig, "--suspend 2").expect(0);
    rig.status_once(|status| status.stdout.contains("Bank 2 is suspended"));
    let waiting = format!("--to {bob} --amount 10 --reference second");
    eventually("the wallet hears why it waits", || {
        carol_pays(&format!("{waiting} --timeout-s 3")).expect(1).stderr.contains("suspended").then_some(())
    });
    // Payments within the bank go on, even from the wallet that has tried to pay another bank.
    carol_pays(&format!("--to {dave} --amount 20")).expect(0);
    rig.run(&format!("pay --network west/network.toml --wallet dave --to {carol} --amount 20")).expect(0);
    rig.run(&format!("pay --dir . --from bob --to {carol} --amount 1")).expect(0);
    // A wallet that knows signs nothing new, but still shows what it has paid.
    rig.run("amendment fetch --network west/network.toml").expect(0);
    assert!(carol_pays(&format!("--to {bob} --amount 30")).expect(1).stderr.contains("nothing was paid"));
    carol_pays(&format!("--to {bob} --amount 5500 --reference first")).expect(0);

    enact(&rig, "--resume 2").expect(0);
    carol_pays(&waiting).expect(0);
    carol_pays(&format!("--to {bob} --amount 40")).expect(0);
    stop.store(true, Ordering::Relaxed);
    // If Carol's wallet signed before it had heard of the suspension, it has cancelled that payment.
    let listed = rig.run("wallet list --network west/network.toml --wallet carol --json").expect(0).stdout;
    let rows = listed.lines().map(|line| serde_json::from_str::<serde_json::Value>(line).unwrap());
    let (confirmed, others): (Vec<_>, Vec<_>) = rows.partition(|it| it["state"] == "confirmed");
    let (cancels, transfers): (Vec<_>, Vec<_>) = confirmed.iter().partition(|it| it["payer"] == it["payee"]);
    assert_eq!(transfers.len(), 4);
    for cancel in &cancels {
        let mut barred = others.iter().filter(|it| it["payee"] == bob.to_string() && it["amount"] == 10);
        assert!(cancel["amount"] == 10 && barred.any(|it| it["offset"] == cancel["offset"]), "{listed}");
    }
    rig.assert_audit(load.join().unwrap() + 7 + cancels.len() as u64);

    // Whoever has heard of no amendment gets the same statement as one who has them all.
    let statement = rig.run("settle --network network.toml --statements books --json").json();
    assert_eq!(statement["positions"][2]["net"], 701 - 5550);
    rig.run("settle --network west/network.toml --statements books --check").expect(0);
    rig.run("verify --network network.toml --kind statement books/statement-000000.json").expect(0);
}

#[test]
fn a_false_or_under_signed_amendment_is_refused_with_its_reason() {
    let rig = Rig::whole();
    let dir = rig.devnet.dir();
    propose(&rig, "--suspend 0", "draft");
    (0..5).for_each(|validator| drop(sign(&rig, validator, "draft").expect(0)));
    assert!(
        publish(&rig, "draft", 0..4).expect(1).stderr.contains("has 4 validators' signatures, and needs 5")
    );

    let honest = fs::read_to_string(dir.join("draft-4")).unwrap();
    let key = rig.devnet.keys(Validator.node(4)).unwrap().signing;
    let signature = serde_json::from_str::<SignedDraft>(&honest).unwrap().amendment.sign(
        rig.devnet.network(),
        ValidatorIndex(4),
        &key,
    );
    let (client, url) =
        (reqwest::Client::builder().no_proxy().build().unwrap(), &rig.node(Archive.node(0)).http);
    for (text, words) in
        [(honest.clone(), "needs 5"), (honest.replace("true", "false"), "changed after signing")]
    {
        fs::write(dir.join("draft-4"), &text).unwrap();
        assert!(publish(&rig, "draft", 4..5).expect(1).stderr.contains(words));
        let amendment = serde_json::from_str::<SignedDraft>(&text).unwrap().amendment;
        let post = client
            .post(format!("{url}/v1/amendments"))
            .json(&SignedAmendment { amendment, signatures: vec![signature] });
        let answer = rig.runtime.block_on(async { post.send().await?.text().await }).unwrap();
        assert!(answer.contains("invalid_amendment") && answer.contains(words), "{answer}");
    }
    rig.run("pay --dir . --from alice --to bob --amount 1").expect(0);
}

#[test]
fn a_validator_signs_no_rival_after_losing_one_disk_and_then_the_other() {
    let mut rig = Rig::bare();
    for name in ["west", "east"] {
        rig.run(&format!("member init --dir {name} --name {name} --bank host --one-disk")).expect(0);
    }
    propose(&rig, "--add west/public.toml", "ours");
    propose(&rig, "--add east/public.toml --version 2", "rival");
    sign(&rig, 0, "ours").expect(0);
    let copy = |rig: &Rig, role: Role| rig.node(role.node(0)).data.join("amendments/signed");
    for role in [Validator, Witness, Validator] {
        rig.kill(role, 0..1);
        rig.wipe(role, 0..1);
        rig.restart(role, 0..1);
        rig.wait_ready();
        eventually("the record is copied back", || copy(&rig, role).exists().then_some(()));
    }
    fs::write(copy(&rig, Validator), "damaged").unwrap();
    assert!(sign(&rig, 0, "rival").expect(1).stderr.contains("has signed another key for bank 2"));
    sign(&rig, 0, "ours").expect(0);

    rig.kill(Witness, 1..2);
    assert!(sign(&rig, 1, "ours").expect(1).stderr.contains("witness"));
    assert!(!rig.devnet.dir().join("ours-1").exists());
}

/// The witness's backup has a draft whose signing failed. Here it comes from another validator's witness.
#[test]
fn a_witness_that_comes_back_with_a_rival_draft_turns_ready_and_the_rival_is_never_signed() {
    let mut rig = Rig::bare();
    for (validator, name) in [(0, "west"), (1, "east")] {
        rig.run(&format!("member init --dir {name} --name {name} --bank host --one-disk")).expect(0);
        propose(&rig, &format!("--add {name}/public.toml"), &format!("add-{name}"));
        sign(&rig, validator, &format!("add-{name}")).expect(0);
    }
    rig.kill(Witness, 0..1);
    let [ours, backup] = [0, 1].map(|index| rig.node(Witness.node(index)).data.join("amendments/signed"));
    fs::copy(backup, ours).unwrap();
    rig.restart(Witness, 0..1);
    rig.wait_ready();
    rig.kill(Validator, 0..1);
    rig.wipe(Validator, 0..1);
    assert!(sign(&rig, 0, "add-east").expect(1).stderr.contains("has signed another key for bank 2"));
}

#[test]
fn signing_outlasts_a_witness_that_hangs_up_during_the_handshake() {
    let rig = Rig::bare();
    propose(&rig, "--suspend 0", "draft");
    let (door, witness) = (TcpListener::bind("127.0.0.1:0").unwrap(), rig.node(Witness.node(0)).listen);
    let path = &rig.node(Validator.node(0)).config;
    let mut config: toml::Table = fs::read_to_string(path).unwrap().parse().unwrap();
    config["witness"]["address"] = door.local_addr().unwrap().to_string().into();
    fs::write(path, config.to_string()).unwrap();
    std::thread::spawn(move || {
        let hung_up = door.accept().unwrap().0;
        hung_up.shutdown(Shutdown::Write).unwrap();
        for signer in door.incoming().map(Result::unwrap) {
            let ends = [signer, TcpStream::connect(witness).unwrap()];
            for side in 0..2 {
                let [mut from, mut to] = [side, 1 - side].map(|end| ends[end].try_clone().unwrap());
                std::thread::spawn(move || (std::io::copy(&mut from, &mut to), to.shutdown(Shutdown::Write)));
            }
        }
    });
    sign(&rig, 0, "draft").expect(0);
}

#[test]
fn with_no_archive_a_suspension_outlasts_a_restart_and_an_added_bank_s_allowance_is_still_checked() {
    let mut rig = Rig::bare();
    let reason = |rig: &Rig, payment| {
        let refusal = || rig.runtime.block_on(rig.post(0, &payment)).unwrap_err();
        eventually("the validators answer", || Some(refusal()).filter(|it| it.code == "bank_refused"))
            .extensions["reason"]
            .clone()
    };
    let (mut terms, network) = (rig.terms(0, 1), rig.devnet.network().clone());
    let bank = terms.payer.bank;
    assert_ne!(bank, terms.payee.bank);
    terms.payer.bank = BankIndex(2);
    terms.allowance = Allowance::issue(&network, &SecretKey::generate(), &terms.payer, terms.allowance.limit);
    let forged = terms.sign(&network, &payer());
    assert_eq!(reason(&rig, forged), "unknown_bank");
    rig.run("member init --dir west --name west --bank host --one-disk").expect(0);
    enact(&rig, "--add west/public.toml").expect(0);
    enact(&rig, "--resume 2").expect(0);
    // A gateway that has learned of the bank would refuse it first.
    for validator in 0..6 {
        let refusals = rig.offer(validator, &[forged]).unwrap().refusals;
        assert_eq!(refusals, [(0, Refusal::Bank(BankRefusal::ForgedAllowance))]);
    }

    let earlier = rig.payment(0, 1);
    rig.submit(0, &earlier).unwrap();
    enact(&rig, &format!("--suspend {bank}")).expect(0);
    rig.kill(Validator, 0..6);
    rig.restart(Validator, 0..6);
    rig.wait_ready();
    rig.submit(0, &earlier).unwrap();
    assert_eq!(reason(&rig, rig.payment(1, 1)), "suspended");
    rig.assert_audit(1);
}

#[test]
fn with_no_archive_a_suspension_outlasts_the_loss_of_each_disk_in_turn() {
    let mut rig = Rig::bare();
    let bank = rig.terms(0, 1).payer.bank;
    enact(&rig, &format!("--suspend {bank}")).expect(0);
    let last_copy =
        |rig: &Rig, index| rig.node(Witness.node(index)).data.join(format!("amendments/bank-{bank}.json"));
    for role in [Validator, Witness, Validator] {
        rig.kill(role, 0..6);
        rig.wipe(role, 0..6);
        rig.restart(role, 0..6);
        rig.wait_ready();
        for validator in 0..6 {
            let answer = rig.offer(validator, &[rig.payment(1, 1)]).unwrap();
            assert_eq!(answer.refusals, [(0, Refusal::Bank(BankRefusal::Suspended))]);
            eventually("the witness has it", || last_copy(&rig, validator).exists().then_some(()));
        }
    }
    rig.assert_audit(0);
}

/// Only root can try this, or give a folder away.
#[test]
fn root_signs_nothing_in_the_folder_of_a_validator_that_runs_as_another_user() {
    let rig = Rig::bare();
    let data = &rig.node(Validator.node(0)).data;
    propose(&rig, "--suspend 1", "draft");
    if !rustix::process::geteuid().is_root() || std::os::unix::fs::chown(data, Some(65534), None).is_err() {
        return;
    }
    assert!(sign(&rig, 0, "draft").expect(2).stderr.contains("sign as that user"));
    assert!(!data.join("amendments").exists());
    sign(&rig, 1, "draft").expect(0);
}

/// A folder in the place of the file stands for a full disk: the write fails, and nothing else does.
#[test]
fn a_validator_starts_with_an_amendment_that_it_or_its_witness_cannot_save() {
    let mut rig = Rig::bare();
    let bank = rig.terms(0, 1).payer.bank;
    enact(&rig, &format!("--suspend {bank}")).expect(0);
    for role in [Validator, Witness] {
        rig.kill(role, 0..2);
    }
    let files = [Validator.node(0), Witness.node(1)]
        .map(|node| rig.node(node).data.join(format!("amendments/bank-{bank}.json")));
    files.iter().for_each(|file| fs::remove_file(file).and_then(|()| fs::create_dir(file)).unwrap());
    for role in [Witness, Validator] {
        rig.restart(role, 0..2);
    }
    for validator in 0..2 {
        eventually("it is ready", || rig.readiness(rig.node(Validator.node(validator))).ok());
        let answer = rig.offer(validator, &[rig.payment(1, 1)]).unwrap();
        assert_eq!(answer.refusals, [(0, Refusal::Bank(BankRefusal::Suspended))]);
        // The amendment is on one disk, so the operator must not be told that either can be replaced.
        assert!(rig.readiness(rig.node(Witness.node(validator))).is_err());
    }
    files.iter().for_each(|file| fs::remove_dir(file).unwrap());
    rig.wait_ready();
    eventually("both are saved", || files.iter().all(|file| file.is_file()).then_some(()));
}

#[test]
fn a_validator_that_may_not_vote_declares_a_gap() {
    let mut rig = Rig::bare();
    let folder = rig.node(Witness.node(5)).data.join("amendments");
    let _absent = fs::remove_dir_all(&folder);
    std::os::unix::fs::symlink("not-mounted/amendments", folder).unwrap();
    propose(&rig, "--bank-key 1 --new-keys new.key --overlap-s 604800", "draft");
    (0..5).for_each(|validator| drop(sign(&rig, validator, "draft").expect(0)));
    publish(&rig, "draft", 0..5);
    let saved = rig.node(Validator.node(5)).data.join("amendments");
    eventually("it has the bank's new key", || fs::read_dir(&saved).ok()?.next()?.ok());
    rig.kill(Validator, 5..6);
    rig.restart(Validator, 5..6);
    let says_why = |reason: &String| reason.contains("not yet on both disks");
    eventually("it says why it is out", || rig.readiness(rig.node(Validator.node(5))).err().filter(says_why));
    eventually("both gateways are back", || {
        (rig.metric(Validator, 5, "validator_clients") >= 2).then_some(())
    });

    let await_seals = || {
        let next = || rig.metric(Validator, 5, "validator_next_sequence");
        let end = next() + 5;
        eventually("it seals on", || (next() >= end).then_some(()));
    };
    await_seals();
    let out_at = Some(SystemClock.now().0);
    await_seals();
    let audit = rig.run("audit --network network.toml --json").json();
    let covers = |gap: &serde_json::Value| {
        gap["validator"] == 5 && (gap["from"].as_u64()..=gap["to"].as_u64()).contains(&out_at)
    };
    assert!(audit["gaps"].as_array().unwrap().iter().any(covers), "{out_at:?} is in no gap: {audit}");
}

#[test]
fn a_witness_is_not_ready_while_either_disk_lacks_a_later_amendment() {
    let mut rig = Rig::bare();
    let files =
        [Validator.node(0), Witness.node(1)].map(|node| rig.node(node).data.join("amendments/bank-0.json"));
    files.iter().for_each(|file| fs::create_dir_all(file).unwrap());
    propose(&rig, "--suspend 0", "draft");
    (0..5).for_each(|validator| drop(sign(&rig, validator, "draft").expect(0)));
    let is_ready = |index| rig.readiness(rig.node(Witness.node(index))).is_ok();
    eventually("both witnesses say so", || {
        publish(&rig, "draft", 0..5);
        (!is_ready(0) && !is_ready(1)).then_some(())
    });
    files.iter().for_each(|file| fs::remove_dir(file).unwrap());
    rig.wait_ready();
    assert!(files.iter().all(|file| file.is_file()));
}

#[test]
fn signing_makes_no_witness_ready() {
    let mut rig = Rig::bare();
    enact(&rig, "--suspend 0").expect(0);
    rig.kill(Validator, 0..1);
    let file = rig.node(Validator.node(0)).data.join("amendments/bank-0.json");
    fs::remove_file(&file).and_then(|()| fs::create_dir(&file)).unwrap();
    rig.restart(Validator, 0..1);
    eventually("the validator is ready", || rig.readiness(rig.node(Validator.node(0))).ok());
    // It is stopped, so that no comparison of its own puts the witness right.
    rig.kill(Validator, 0..1);
    propose(&rig, "--suspend 1", "next");
    sign(&rig, 0, "next").expect(0);
    assert!(rig.readiness(rig.node(Witness.node(0))).is_err());
}

#[test]
fn a_suspended_bank_pays_back_once_it_is_resumed_and_the_old_suspension_cannot_be_replayed() {
    let rig = Rig::exactly(&Plan::default());
    propose(&rig, "--suspend 0", "old");
    (0..5).for_each(|validator| drop(sign(&rig, validator, "old").expect(0)));
    publish(&rig, "old", 0..5).expect(0);
    let unopened = rig.wallet("carol", "create --bank 0").remove(0)["account"].take();
    rig.run(&format!("pay --dir . --from bob --to {} --amount 7", unopened.as_str().unwrap())).expect(0);
    enact(&rig, "--resume 0").expect(0);
    assert!(publish(&rig, "old", 0..5).expect(1).stderr.contains("version 2 has replaced it"));
    rig.stamp_at(0..6, rig.payment(0, 1));
    rig.assert_spendable("bob", OPENING_DEPOSIT.0);
}

#[test]
fn a_liar_that_stamps_a_forged_allowance_of_an_added_bank_is_convicted_and_spoils_no_bundle_and_no_statement()
{
    let mut rig = Rig::without_banks();
    rig.run("member init --dir west --name west --bank host --one-disk").expect(0);
    enact(&rig, "--add west/public.toml").expect(0);
    enact(&rig, "--resume 2").expect(0);
    fs::copy(rig.devnet.dir().join("network.toml"), rig.devnet.dir().join("amended.toml")).unwrap();
    rig.run("amendment fetch --network amended.toml").expect(0);
    let (mut terms, honest) = (rig.terms(0, 500), rig.payment(0, 3));
    terms.payer.bank = BankIndex(2);
    let forged = terms.sign(rig.devnet.network(), &payer());
    let log = [alone(&rig, forged)];
    let _liar = Liar::start(&mut rig, &log, &log);
    for validator in 0..5 {
        let answer = rig.offer(validator, &[forged, honest]).unwrap();
        assert_eq!(answer.refusals, [(0, Refusal::Bank(BankRefusal::ForgedAllowance))]);
    }
    eventually("the audit has the honest payment", || {
        (rig.audit_of_customers()["confirmed"] == 1).then_some(())
    });
    let statement = rig.run("settle --network network.toml --statements books --json").json();
    assert_eq!((&statement["payments"], &statement["positions"][1]["net"]), (&1.into(), &3.into()));

    // It takes the amendment to find the evidence, but not to check it, and the digest is the same without.
    let audit = rig
        .run("audit --network amended.toml --save-cut cut.json --export copy --evidence found --json")
        .json();
    let unamended = rig.run("audit --network network.toml --cut cut.json --from copy --json").json();
    assert_eq!((&unamended["digest"], &unamended["evidence"]), (&audit["digest"], &0.into()));
    assert_eq!(offences(rig, "found"), ["forged_allowance"]);
}
