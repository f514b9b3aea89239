//! Audits and statements, from validators, from archives and from a folder.

use std::fs;

use serde_json::Value;
use tallyline_devnet::{Plan, Role};

use crate::program::{Background, Ran, eventually};
use crate::rig::Rig;

fn audit(rig: &Rig, options: &str) -> Ran {
    rig.run(&format!("audit --network network.toml --json {options}"))
}

fn settle(rig: &Rig, options: &str) -> Ran {
    rig.run(&format!("settle --network network.toml --statements books --json {options}"))
}

/// An archive that is behind cannot give a cut yet, and says so.
fn once_caught_up(attempt: impl Fn() -> Ran) -> Value {
    eventually("the archive has caught up", || Some(attempt()).filter(|ran| !ran.stderr.contains("missing")))
        .json()
}

#[test]
fn an_audit_replaces_its_own_earlier_files_and_no_other() {
    let rig = Rig::bare();
    rig.stamp_at(0..6, rig.payment(0, 10));
    let notes = rig.devnet.dir().join("notes");
    fs::write(&notes, "mine").unwrap();
    for option in ["--save-cut", "--jsonl", "--csv"] {
        (0..2).for_each(|_| drop(audit(&rig, &format!("{option} own{option}")).expect(0)));
        assert!(audit(&rig, &format!("{option} notes")).expect(2).stderr.contains("is not replaced"));
    }
    assert_eq!(fs::read_to_string(notes).unwrap(), "mine");
}

#[test]
fn one_cut_gives_one_digest_from_every_source() {
    let mut rig = Rig::without_banks();
    let [first, second] = [rig.payment(0, 10), rig.payment(10, 10)];
    rig.stamp_at(0..6, first);
    rig.stamp_at(0..6, second);
    let [first, second] = [first, second].map(|payment| payment.id(rig.devnet.network()));

    let live = audit(&rig, "--from validators --save-cut cut.json --export exported").json();
    assert_eq!((&live["confirmed"], &live["evidence"]), (&2.into(), &0.into()));
    assert!(audit(&rig, "--cut exported").expect(2).stderr.contains("no statements"));
    rig.stamp_at(0..6, rig.payment(20, 10));
    for source in ["validators", "archive-0", "archive-1"] {
        assert_eq!(once_caught_up(|| audit(&rig, &format!("--cut cut.json --from {source}"))), live);
    }

    rig.kill(Role::Validator, 0..2);
    assert!(
        audit(&rig, "--cut cut.json --from validators").expect(1).stderr.contains("validator 0, sequence 0")
    );
    assert_eq!(audit(&rig, "--cut cut.json").json(), live, "the archives stand in");

    rig.runtime.block_on(rig.processes.stop());
    assert!(audit(&rig, "").expect(1).stderr.contains("quorum"));
    assert_eq!(audit(&rig, "--from exported --csv log.csv").json(), live);
    assert_eq!(fs::read_to_string(rig.devnet.dir().join("log.csv")).unwrap().lines().count(), 3);
    assert_eq!(audit(&rig, &format!("--from exported --order {second} {first}")).json()["order"], "after");

    let path = rig.devnet.dir().join("exported/logs/3.bin");
    let mut log = fs::read(&path).unwrap();
    log[30] ^= 1;
    fs::write(path, log).unwrap();
    assert!(audit(&rig, "--from exported").expect(1).stderr.contains("validator 3, sequence 0"));
}

#[test]
fn periods_add_up_with_a_payment_across_a_cut_and_from_a_cut_that_carries_nothing() {
    let mut rig = Rig::without_banks();
    rig.kill(Role::Archive, 0..3);
    let [late, across, new] = [0, 10, 20].map(|offset| rig.payment(offset, 10));
    rig.stamp_at(0..5, late);
    rig.stamp_at(0..3, across);
    assert_eq!(audit(&rig, "--from validators --save-cut first.json").json()["confirmed"], 1);
    rig.stamp_at(5..6, late);
    rig.stamp_at(3..5, across);
    rig.stamp_at(0..6, new);
    let counts =
        |it: &Value| ["confirmed_before", "confirmed", "unplaced"].map(|name| it[name].as_u64().unwrap());
    let ran = audit(&rig, "--from validators --since first.json --save-cut second.json --export day");
    assert!(!ran.stderr.contains("once more"), "{}", ran.stderr);
    let period = ran.json();
    assert_eq!(counts(&period), [1, 2, 1]);
    assert_eq!(audit(&rig, "--from validators --cut second.json").json()["confirmed"], 3);

    let mut bare: Value =
        serde_json::from_slice(&fs::read(rig.devnet.dir().join("first.json")).unwrap()).unwrap();
    bare.as_object_mut().unwrap().remove("audited").unwrap();
    fs::write(rig.devnet.dir().join("bare.json"), bare.to_string()).unwrap();
    let ran = audit(&rig, "--from validators --since bare.json --cut second.json");
    assert!(ran.stderr.contains("once more"), "{}", ran.stderr);
    assert_eq!(ran.json(), period);

    assert_eq!(
        counts(&audit(&rig, "--from validators --since second.json --save-cut second.json").json()),
        [3, 0, 0]
    );
    assert!(
        audit(&rig, "--from validators --since second.json --cut first.json")
            .expect(1)
            .stderr
            .contains("behind")
    );
    assert_eq!(settle(&rig, "--from validators --cut second.json").json()["payments"], 3);
    audit(&rig, "--since first.json --cut books").expect(2);

    rig.runtime.block_on(rig.processes.stop());
    assert_eq!(audit(&rig, "--from day --since first.json").json(), period);
    assert!(audit(&rig, "--from day").expect(1).stderr.contains("--since"));
}

#[test]
fn a_reader_an_audit_and_the_statements_agree_on_a_split_vote_that_a_later_round_ends() {
    let mut rig = Rig::without_banks();
    let (winner, loser) = (rig.payment(0, 10), rig.payment(0, 7));
    let [won, lost] = [winner, loser].map(|it| Value::from(it.id(rig.devnet.network()).to_string()));
    rig.kill(Role::Archive, 0..3);
    rig.stamp_at(0..4, winner);
    rig.stamp_at(4..6, loser);
    assert_eq!(audit(&rig, "--from validators").json()["pending"], 2);
    assert_eq!(settle(&rig, "--from validators").json()["payments"], 0);

    let mut reader = Background::start(rig.devnet.dir(), "follow --network network.toml --json");
    rig.restart(Role::Archive, 0..3);
    let (mut events, mut confirmed, mut dead) = (reader.events(), Value::Null, Value::Null);
    while confirmed.is_null() || dead.is_null() {
        let event = events.next().unwrap();
        match event["event"].as_str().unwrap() {
            "confirmed" if confirmed.is_null() => confirmed = event,
            "dead" => dead = event,
            name => assert!(!matches!(name, "evidence" | "contested"), "{event}"),
        }
    }
    assert_eq!((&confirmed["id"], &dead["id"]), (&won, &lost));

    let log = audit(&rig, "--from validators --jsonl log.jsonl").json();
    assert_eq!(
        ["confirmed", "dead", "pending", "evidence"].map(|it| log[it].as_u64().unwrap()),
        [1, 1, 0, 0]
    );
    let rows = fs::read_to_string(rig.devnet.dir().join("log.jsonl")).unwrap();
    let row: Value = serde_json::from_str(rows.lines().next().unwrap()).unwrap();
    let first_reported = confirmed["min"].as_u64().unwrap()..=confirmed["max"].as_u64().unwrap_or(u64::MAX);
    assert!(
        row["id"] == won && row["round"] != 0 && first_reported.contains(&row["timestamp"].as_u64().unwrap())
    );
    assert_eq!(settle(&rig, "--from validators").json()["positions"][1]["net"], 10);
    settle(&rig, "--check").expect(0);
}

#[test]
fn statements_chain_while_a_validator_is_away_and_anyone_rechecks_them() {
    let mut rig = Rig::without_banks();
    rig.stamp_at(0..6, rig.payment(0, 10));
    let first = settle(&rig, "").json();
    rig.kill(Role::Validator, 5..6);
    rig.stamp_at(0..5, rig.payment(10, 7));
    let second = settle(&rig, "--from validators").json();
    assert_eq!(second["previous"], first["hash"]);
    for (statement, owed) in [(&first, 10), (&second, 7)] {
        let positions = &statement["positions"];
        assert_eq!(statement["payments"], 1);
        assert_eq!((&positions[0]["net"], &positions[1]["net"]), (&(-owed).into(), &owed.into()));
    }
    rig.restart(Role::Validator, 5..6);
    assert_eq!(once_caught_up(|| settle(&rig, "--check --from archive-0")), second);

    rig.runtime.block_on(rig.processes.stop());
    assert_eq!(settle(&rig, "--check").json(), second);
    let path = rig.devnet.dir().join("books/statement-000000.json");
    fs::write(&path, fs::read_to_string(&path).unwrap().replace("\"net\": -10", "\"net\": -9")).unwrap();
    assert!(settle(&rig, "--check").expect(1).stderr.contains("statement 0 is wrong: `positions`"));
}

#[test]
fn what_validators_have_pruned_comes_from_whichever_archive_still_has_it() {
    let eager = toml::toml! { retention_s = 0 [tuning] segment_kib = 1 checkpoint_cycle_kib = 1 };
    let mut rig = Rig::start(&Plan {
        tuning: [(Role::Validator, eager)].into(),
        banks: 0,
        key_only_banks: 2,
        ..Plan::default()
    });
    let payments = [rig.payment(0, 10), rig.payment(10, 10)];
    rig.stamp_at(0..6, payments[0]);
    let cut = eventually("the payment is under a cut", || {
        Some(audit(&rig, "--from archive-1 --save-cut cut.json").json()).filter(|it| it["confirmed"] == 1)
    });
    let heads: Value = serde_json::from_slice(&fs::read(rig.devnet.dir().join("cut.json")).unwrap()).unwrap();
    for validator in 0..6 {
        let head = heads["heads"][validator]["header"]["sequence"].as_u64().unwrap();
        eventually("the cut is pruned", || (rig.oldest_record(validator).0 > head).then_some(()));
    }
    assert!(audit(&rig, "--from validators").expect(1).stderr.contains("pruned"));
    assert_eq!(audit(&rig, "--cut cut.json --export exported").json(), cut);

    // An archive that answers, but from an empty disk, must not pass for the end of the logs.
    rig.kill(Role::Archive, 0..3);
    rig.wipe(Role::Archive, 0..1);
    rig.restart(Role::Archive, 0..1);
    eventually("the empty archive answers", || {
        (audit(&rig, "--from archive-0").code == Some(0)).then_some(())
    });
    assert!(audit(&rig, "").expect(1).stderr.contains("quorum"));
    assert!(audit(&rig, "--from archive-0").stderr.contains("hiding records"));
    assert_eq!(audit(&rig, "--from archive-0 --from exported").json(), cut);

    rig.restart(Role::Archive, 1..3);
    rig.stamp_at(0..6, payments[1]);
    rig.wait_ready();
    assert_eq!(audit(&rig, "--jsonl log.jsonl").json()["confirmed"], 2);
    let listed = fs::read_to_string(rig.devnet.dir().join("log.jsonl")).unwrap();
    let listed = listed.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()["id"].take());
    assert!(listed.eq(payments.map(|payment| Value::from(payment.id(rig.devnet.network()).to_string()))));
    assert_eq!(audit(&rig, "--cut cut.json --from archive-0").json(), cut, "it has refilled");
}
