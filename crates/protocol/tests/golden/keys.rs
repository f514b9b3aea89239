//! Proofs on a network whose keys have all changed, and what the retired keys can and cannot sign.

use std::time::Duration;

use serde_json::{Value, json};
use tallyline_protocol::sample::{Sample, key};
use tallyline_protocol::{
    Amendment, Ballot, Bundle, DeathProof, Endorsement, Evidence, Grant, Network, Part, Payment, PaymentVote,
    ProofFile, Receipt, ReleaseProof, Round, SealOrVote, Stamp, Subject, Term, Terms, ValidatorIndex,
    VoidVotes,
};

use crate::{SAMPLE, at, code, network, pin};

const SEAT: ValidatorIndex = ValidatorIndex(10);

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
    let (founder, newcomer) = (new.clone(), {
        new.hand_over(SEAT, "east");
        new.clone()
    });
    new.change_key(SEAT, retired_at);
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
        case("a receipt with a newcomer's vote", "ok", ProofFile::Receipt(Receipt(endorse(late, 2..11, 0)))),
    ];
    pin(
        "new-keys.jsonl",
        &Vec::from_iter(
            new.network.amendments().iter().map(|it| json!({"name": it.amendment.topic(), "signed": it})),
        ),
    );
    pin("new-key-proofs.jsonl", &cases);
    pin("holders.jsonl", &holders([old, &founder, &newcomer, &new]));
}

/// Who is to blame for evidence by the seat's keys of these four terms. The first two are its founder's.
fn holders(terms: [&Sample; 4]) -> Vec<Value> {
    let (amended, founder) =
        (&terms[3].network, Some(&network().file().validators[SEAT.as_usize()].name[..]));
    let seal =
        |term: usize, time| SealOrVote::Seal(terms[term].record(SEAT.0, None, at(time), Vec::new()).seal);
    let yes = |term: usize, amount, round, first_yes| {
        let payment = SAMPLE.payment(0, 1, 0, amount);
        let (bundle, mut ballot) = (Bundle::new(network(), vec![payment]), Ballot::new(Round(round)));
        if round > 0 {
            ballot.date_yes(0, at(first_yes));
        }
        let vote = terms[term].vote(SEAT.0, 7, at(10), &Stamp { bundle: bundle.root(), ballot });
        PaymentVote { payment, place: bundle.place(0), vote }
    };
    let fork = |first, second| Evidence::Fork(seal(first, 10), seal(second, 11));
    let rivals =
        |first, second, round| Evidence::OverlappingVotes(yes(first, 5, round, 9), yes(second, 6, round, 9));
    let redated = |first, second| Evidence::TwoFirstYeses(yes(first, 5, 0, 0), yes(second, 5, 1, 9));
    let case = |(name, holder, evidence): (&str, Option<&str>, Evidence)| {
        assert_eq!(evidence.verify(amended).unwrap().validator(), SEAT, "{name}");
        assert_eq!(evidence.holder(amended).map(|it| &it.name[..]), holder, "{name}");
        let bytes = hex::encode(ProofFile::Evidence(Box::new(evidence)).encode(network()));
        json!({"name": name, "bytes": bytes, "expect": {"holder": holder}})
    };
    let cases = [
        ("a fork by the founder's two keys", founder, fork(0, 1)),
        ("a fork by the newcomer's two keys", Some("east"), fork(3, 2)),
        ("a fork by a key of each", None, fork(1, 2)),
        ("the same, with the newcomer's first", None, fork(3, 0)),
        ("the newcomer's yeses for rivals", Some("east"), rivals(2, 2, 0)),
        ("a yes of each for rivals", None, rivals(1, 2, 0)),
        ("the founder's yeses for rivals in a later round", founder, rivals(1, 1, 1)),
        ("the newcomer's, which it may have inherited", None, rivals(2, 2, 1)),
        ("the founder's two first yeses", founder, redated(1, 1)),
        ("the newcomer's two first yeses", None, redated(2, 2)),
    ];
    cases.map(case).into()
}
