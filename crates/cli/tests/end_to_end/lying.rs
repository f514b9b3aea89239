//! A validator lies over real links, and what it did ends in a file that anyone can check.

use std::fs;

use serde_json::{Value, json};
use tallyline_devnet::Role;
use tallyline_protocol::{Bundle, Endorsement, Part, Payment, ProofFile, Receipt, Signature, Timestamp};

use crate::liar::{LIAR, Liar};
use crate::program::{Background, eventually};
use crate::rig::Rig;

pub fn alone(rig: &Rig, payment: Payment) -> Bundle {
    Bundle::new(rig.devnet.network(), vec![payment])
}

/// Stops the network, and returns the offences that the files in `folder` prove.
pub fn offences(mut rig: Rig, folder: &str) -> Vec<Value> {
    rig.runtime.block_on(rig.processes.stop());
    let mut files: Vec<_> =
        fs::read_dir(rig.devnet.dir().join(folder)).unwrap().map(|it| it.unwrap().path()).collect();
    files.sort();
    let verify = |file: &std::path::PathBuf| {
        let mut verdict = rig
            .run(&format!("verify --network network.toml --kind evidence --json {}", file.display()))
            .json();
        assert_eq!(verdict["validator"], LIAR.0);
        verdict["offence"].take()
    };
    files.iter().map(verify).collect()
}

#[test]
fn a_fork_whose_sides_went_to_different_readers_is_saved_as_evidence() {
    let mut rig = Rig::without_banks();
    let sides = [0, 10].map(|offset| [alone(&rig, rig.payment(offset, 10))]);
    let _liar = Liar::start(&mut rig, &sides[0], &sides[1]);
    // An archive that answered first would give the reader its own side, and the liar's short log would add nothing.
    (0..3).for_each(|archive| rig.processes.pause(Role::Archive.node(archive)).unwrap());
    let mut reader =
        Background::start(rig.devnet.dir(), "follow --network network.toml --json --evidence found");
    let (mut events, shown) = (reader.events(), sides[1][0].ids()[0].to_string());
    events.find(|event| event["id"] == shown).unwrap();
    (0..3).for_each(|archive| rig.processes.resume(Role::Archive.node(archive)).unwrap());
    events.find(|event| event["event"] == "evidence").unwrap();
    drop(events);
    drop(reader);
    assert_eq!(offences(rig, "found"), ["fork"]);
}

#[test]
fn so_it_is_at_the_liar_s_next_seal_if_the_archives_side_came_first() {
    let mut rig = Rig::without_banks();
    let sides = [0, 10].map(|offset| [alone(&rig, rig.payment(offset, 10))]);
    let liar = Liar::start(&mut rig, &sides[0], &sides[1]);
    liar.strangers_log().go_away();
    let mut reader =
        Background::start(rig.devnet.dir(), "follow --network network.toml --json --evidence found");
    let (mut events, shown) = (reader.events(), sides[0][0].ids()[0].to_string());
    events.find(|event| event["id"] == shown).unwrap();
    liar.strangers_log().seal(Timestamp::ZERO, Vec::new());
    liar.strangers_log().come_back();
    events.find(|event| event["event"] == "evidence").unwrap();
    drop(events);
    drop(reader);
    // Which it is depends on whether the reader meets the liar's earlier seal or its next one first.
    let found = offences(rig, "found");
    assert!(found == ["broken_link"] || found == ["fork"], "{found:?}");
}

#[test]
fn an_audit_saves_evidence_of_each_offence_in_a_log() {
    let mut rig = Rig::without_banks();
    let (payment, rival) = (rig.payment(0, 10), rig.payment(5, 10));
    let forged = Payment { signature: Signature([9; 64]), ..rig.payment(100, 1) };
    let again = Bundle::new(rig.devnet.network(), vec![rig.payment(200, 1), payment]);
    let log = [alone(&rig, payment), alone(&rig, rival), alone(&rig, forged), again];
    let _liar = Liar::start(&mut rig, &[], &log);
    assert_eq!(rig.run("audit --network network.toml --evidence found --json").json()["evidence"], 3);
    assert_eq!(offences(rig, "found"), ["double_vote", "invalid_vote", "overlapping_votes"]);
}

/// Has four honest validators vote for a new payment, and the fifth for a rival, so that only the liar can confirm it.
fn one_vote_short(rig: &Rig, payment: Payment) -> Endorsement {
    rig.stamp_at(4..5, rig.payment(payment.terms.offset.0, 1));
    let votes = (0..4).map(|validator| rig.offer(validator, &[payment]).unwrap().vote.unwrap()).collect();
    Endorsement { payment, parts: vec![Part { place: alone(rig, payment).place(0), votes }] }
}

#[test]
fn payments_that_are_final_on_votes_outside_every_cut_are_each_settled_once() {
    let mut rig = Rig::without_banks();
    let (forked, hidden) = (rig.payment(0, 10), rig.payment(10, 7));
    let to_archives = [alone(&rig, forked)];
    // No archive may spread a payment while the votes are being arranged.
    rig.kill(Role::Archive, 0..3);
    one_vote_short(&rig, forked);
    rig.restart(Role::Archive, 0..3);
    let liar = Liar::start(&mut rig, &to_archives, &[]);
    let settle = |rig: &Rig, more: &str| {
        rig.run(&format!("settle --network network.toml --statements books --json {more}"))
    };
    let owed =
        |mut statement: Value| json!([statement["payments"].take(), statement["positions"][1]["net"].take()]);

    // The archives have confirmed the first, on their side of the fork.
    let first =
        eventually("the first is overdue", || Some(owed(settle(&rig, "").json())).filter(|it| it[0] != 0));
    assert_eq!(first, json!([1, 10]));

    // Only its payer has the receipt of the second, and the settlement says that it is missing. An archive would end it.
    rig.kill(Role::Archive, 0..3);
    let mut receipt = one_vote_short(&rig, hidden);
    let id = hidden.id(rig.devnet.network()).to_string();
    eventually("the second is overdue", || {
        let ran = settle(&rig, "");
        let is_named = ran.stderr.contains(&id);
        assert_eq!(owed(ran.json()), json!([0, 0]));
        is_named.then_some(())
    });
    receipt.parts[0].votes.push(liar.hidden_vote(&alone(&rig, hidden)));
    let file = ProofFile::Receipt(Receipt(receipt)).encode(rig.devnet.network());
    fs::write(rig.devnet.dir().join("late"), file).unwrap();
    assert_eq!(owed(settle(&rig, "--receipt late").json()), json!([1, 7]));
    let again = settle(&rig, "--receipt late");
    assert!(!again.stderr.contains(&id));
    assert_eq!(owed(again.json()), json!([0, 0]));

    // The archives then have it confirmed again in a later round, which the logs do show.
    rig.restart(Role::Archive, 0..3);
    eventually("the logs confirm both", || {
        (rig.run("audit --network network.toml --json").json()["confirmed"] == 2).then_some(())
    });
    assert_eq!(owed(settle(&rig, "").json()), json!([0, 0]));
    settle(&rig, "--check").expect(0);
}
