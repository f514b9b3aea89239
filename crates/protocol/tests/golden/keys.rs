//! Proofs on a network whose keys have all changed, and what the retired keys can and cannot sign.

use std::time::Duration;

use serde_json::json;
use tallyline_protocol::sample::key;
use tallyline_protocol::{
    Amendment, Bundle, DeathProof, Endorsement, Grant, Network, Part, Payment, ProofFile, Receipt,
    ReleaseProof, Stamp, Subject, Term, Terms, ValidatorIndex, VoidVotes,
};

use crate::{SAMPLE, at, code, network, pin};

#[test]
fn keys() {
    let (old, retired_at) = (&*SAMPLE, at(5_000_000));
    let mut new = old.clone();
    new.network = Network::new(network().file().clone()).unwrap();
    for validator in (0..11).chain([4]) {
        new.change_key(ValidatorIndex(validator), retired_at);
    }
    let (early, bank_key) =
        (old.payment(0, 1, 0, 5).terms.dated(retired_at - Duration::from_micros(1)), key(1, "new", 0));
    let subject = Subject::BankKey {
        bank: early.payer.bank,
        term: Term(1),
        replaces: Term::FIRST,
        old_until: retired_at,
    };
    new.network.amend(&new.signed(Amendment::of_key(network(), subject, bank_key.public()))).unwrap();
    let allowance =
        Grant { term: Term(1), ..early.allowance.grant() }.sign(network(), &bank_key, &early.payer);
    let [early, late, rekeyed] = [early, early.dated(retired_at), Terms { allowance, ..early }]
        .map(|it| it.sign(network(), &old.wallet(0)));

    let endorse = |payment: Payment, voters: std::ops::Range<u16>, retired: u16| {
        let bundle = Bundle::new(network(), vec![payment]);
        let vote = |validator| {
            let (keys, stamp) = (if validator < retired { old } else { &new }, Stamp::all(bundle.root()));
            match validator % 2 {
                0 => keys.vote(validator, 7, at(6_000_000), &stamp),
                _ => keys.record(validator, None, at(6_000_000), vec![stamp]).vote(0),
            }
        };
        Endorsement {
            payment,
            parts: vec![Part { place: bundle.place(0), votes: voters.map(vote).collect() }],
        }
    };
    let case = |name: &str, intended: &str, proof: ProofFile| {
        let expect = proof
            .verify(&new.network)
            .map_or_else(|error| json!({"error": code(error)}), |_| json!({"holds": true}));
        assert_eq!(expect["error"].as_str().unwrap_or("ok"), intended, "{name}");
        json!({"name": name, "bytes": hex::encode(proof.encode(network())), "expect": expect})
    };
    let receipt = |payment, retired| ProofFile::Receipt(Receipt(endorse(payment, 0..9, retired)));
    let (cancel, halves) =
        (old.payment(0, 0, 0, 5), |payment, rest| [endorse(payment, 0..5, 5), endorse(payment, rest, 0)]);
    let death = |rest| {
        ProofFile::Death(DeathProof { payment: late, rivals: halves(cancel, rest).into(), noes: Vec::new() })
    };
    let void = |endorsement| VoidVotes { endorsement, rivals: Vec::new(), noes: Vec::new() };
    let release = |rest| ProofFile::Release(ReleaseProof { voids: halves(cancel, rest).map(void).into() });
    let parts = halves(early, 4..8).into_iter().flat_map(|half| half.parts).collect();
    let cases = [
        case("every vote is by a new key", "ok", receipt(late, 0)),
        case("an old receipt", "ok", receipt(early, 9)),
        case("as many retired keys as there may be liars", "ok", receipt(late, 2)),
        case("one retired key more", "retired_keys", receipt(late, 3)),
        case("only retired keys", "retired_keys", receipt(late, 9)),
        case("an allowance by a bank's new key", "ok", receipt(rekeyed, 0)),
        case(
            "a receipt with two keys of one validator",
            "repeated_validator",
            ProofFile::Receipt(Receipt(Endorsement { payment: early, parts })),
        ),
        case("a death by old and new keys", "ok", death(5..9)),
        case("a death with two keys of one validator", "too_few_votes", death(4..8)),
        case("a release by old and new keys", "ok", release(5..9)),
        case("a release with two keys of one validator", "nothing_to_release", release(4..8)),
    ];
    pin(
        "new-keys.jsonl",
        &Vec::from_iter(
            new.network.amendments().iter().map(|it| json!({"name": it.amendment.topic(), "signed": it})),
        ),
    );
    pin("new-key-proofs.jsonl", &cases);
}
