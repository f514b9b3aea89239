//! Receipts.

use std::ops::Range;

use serde_json::Value;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Bundle, Endorsement, Gap, Part, Payment, ProofFile, Receipt, Stamp, Term, ValidatorIndex, Vote, VoteProof,
};

use crate::{SAMPLE, at, bundle_with, network, proof_case, stamp, stamp_in};

const INDEX: usize = 2;

fn payment() -> Payment {
    SAMPLE.payment(0, 1, 500, 250)
}

fn bundle() -> Bundle {
    bundle_with(payment(), INDEX as u64, 11)
}

fn time_of(validator: u16) -> u64 {
    u64::from(validator * 7 % 11) * 1000
}

fn signed(validator: u16, stamp: &Stamp) -> Vote {
    SAMPLE.vote(validator, 300, at(time_of(validator)), stamp)
}

/// The stamp is the last of up to three in its seal, and odd validators declare a gap.
fn sealed(validator: u16, stamp: &Stamp) -> Vote {
    let other = |count| crate::stamp(&bundle_with(SAMPLE.payment(7, 8, count, 1), 0, 1), &[]);
    let stamps: Vec<_> = (0..u64::from(validator % 3)).map(other).chain([stamp.clone()]).collect();
    let (first, time) = (SAMPLE.record(validator, None, Sample::EPOCH, Vec::new()), at(time_of(validator)));
    let mut record = SAMPLE.record(validator, Some(&first), time, stamps);
    record.seal.header.gap = (validator % 2 == 1).then_some(Gap { from: Sample::EPOCH, to: time });
    record.seal = record.seal.header.sign(network(), &SAMPLE.validators[usize::from(validator)]);
    record.vote(record.stamps.len() - 1)
}

fn part(voters: Range<u16>, form: fn(u16, &Stamp) -> Vote, left_out: &[usize]) -> Part {
    let (place, stamp) = (bundle().place(INDEX), stamp(&bundle(), left_out));
    Part { place, votes: voters.map(|voter| form(voter, &stamp)).collect() }
}

/// Votes for the same payment in a bundle of its own.
fn retried(voters: Range<u16>, form: fn(u16, &Stamp) -> Vote) -> Part {
    let bundle = bundle_with(payment(), 0, 1);
    Part { place: bundle.place(0), votes: voters.map(|voter| form(voter, &stamp(&bundle, &[]))).collect() }
}

fn file(payment: Payment, parts: Vec<Part>) -> Vec<u8> {
    ProofFile::Receipt(Receipt(Endorsement { payment, parts })).encode(network()).into()
}

fn case(name: &str, intended: &str, parts: Vec<Part>) -> Value {
    proof_case(&format!("receipt: {name}"), &file(payment(), parts), intended)
}

pub fn good() -> Vec<Value> {
    vec![
        case("a bare quorum of signed votes", "confirmed", vec![part(0..9, signed, &[])]),
        case("every validator, signed", "confirmed", vec![part(0..11, signed, &[])]),
        case("ten sealed votes", "confirmed", vec![part(1..11, sealed, &[])]),
        case("its neighbours left out", "confirmed", vec![part(0..9, signed, &[1, 3, 10])]),
        case("the longest exclusions", "confirmed", vec![part(0..9, signed, &[1023])]),
        case("two bundles, both forms", "confirmed", vec![part(0..4, signed, &[0]), retried(4..9, sealed)]),
    ]
}

pub fn bad() -> Vec<Value> {
    let changed = |name, intended, form, change: fn(&mut Part)| {
        let mut part = part(0..10, form, &[]);
        change(&mut part);
        case(name, intended, vec![part])
    };
    let forged = Payment { signature: SAMPLE.payment(0, 1, 0, 1).signature, ..payment() };
    vec![
        case("one vote short", "too_few_votes", vec![part(0..8, signed, &[])]),
        case("no parts", "too_few_votes", Vec::new()),
        case("an empty part", "no_votes", vec![part(0..9, signed, &[]), retried(0..0, signed)]),
        case(
            "a voter in two bundles",
            "repeated_validator",
            vec![part(0..8, signed, &[]), retried(7..8, sealed)],
        ),
        case("votes that leave it out", "excluded", vec![part(0..9, signed, &[INDEX])]),
        changed("a vote twice", "repeated_validator", signed, |part| part.votes[9] = part.votes[0].clone()),
        changed("a stranger", "unknown_validator", signed, |part| {
            part.votes[9].validator = ValidatorIndex(11)
        }),
        changed("a key of another term", "unknown_term", signed, |part| part.votes[9].term = Term(1)),
        changed("a signed time changed", "bad_signature", signed, |part| part.votes[9].timestamp.0 += 1),
        changed("a sealed time changed", "bad_signature", sealed, |part| part.votes[9].timestamp.0 += 1),
        changed("exclusions changed", "bad_signature", signed, |part| part.votes[9].ballot.abstain(0)),
        changed("another position", "bad_signature", signed, |part| part.place.path.index += 1),
        changed("another leaf count", "bad_signature", signed, |part| part.place.path.count += 1),
        changed("a sibling short", "bad_path", signed, |part| part.place.path.siblings.truncate(3)),
        changed("a sibling over", "bad_path", signed, |part| {
            part.place.path.siblings.extend_from_within(..1)
        }),
        changed("a stamp outside its seal", "bad_path", sealed, |part| {
            if let VoteProof::Sealed { path, .. } = &mut part.votes[0].proof {
                path.index = path.count;
            }
        }),
        proof_case(
            "receipt: a forged payment",
            &file(forged, vec![part(0..9, signed, &[])]),
            "forged_payment",
        ),
    ]
}

pub fn damaged() -> Vec<Value> {
    let good = file(payment(), vec![part(0..9, signed, &[8])]);
    let spliced = |at: usize, bytes: &[u8]| [&good[..at], bytes, &good[at + 1..]].concat();
    // The last vote ends with its exclusions, the form of its proof, and its signature.
    let last_exclusion = good.len() - 66;
    vec![
        proof_case("file: empty", &[], "not_a_proof"),
        proof_case("file: another version", &spliced(3, b"2"), "not_a_proof"),
        proof_case("file: another network", &spliced(35, &[!good[35]]), "wrong_network"),
        proof_case("file: an unknown kind", &spliced(36, &[6]), "malformed"),
        proof_case("file: a padded integer", &spliced(36, &[0x80, 0]), "malformed"),
        proof_case("file: exclusions that end in zero", &spliced(last_exclusion, &[0]), "malformed"),
        proof_case("file: cut short", &good[..good.len() - 1], "malformed"),
        proof_case("file: a byte after its end", &[&good[..], &[0]].concat(), "malformed"),
    ]
}

pub fn later() -> Vec<Value> {
    // Each validator's first yes is before its seal, and differs from those that it gave the payment's neighbours.
    let part_in = |round, voters: Range<u16>, form: fn(u16, &Stamp) -> Vote, noes: &[usize]| {
        let dates =
            |voter| if round == 0 { Vec::new() } else { vec![(1, 0), (INDEX, time_of(voter) / 2), (3, 0)] };
        let vote = |voter| form(voter, &stamp_in(&bundle(), round, noes, &dates(voter)));
        Part { place: bundle().place(INDEX), votes: voters.map(vote).collect() }
    };
    let unlogged: fn(u16, &Stamp) -> Vote = |voter, stamp| {
        Vote::sign_unlogged(
            network(),
            &SAMPLE.validators[usize::from(voter)],
            ValidatorIndex(voter),
            at(0),
            stamp,
        )
    };
    vec![
        case("round 1", "confirmed", vec![part_in(1, 0..11, signed, &[0])]),
        case("round 300, sealed", "confirmed", vec![part_in(300, 0..9, sealed, &[])]),
        case("noes to its neighbours", "confirmed", vec![part_in(0, 0..9, sealed, &[1, 3])]),
        case("two rounds", "wrong_round", vec![part_in(1, 0..5, signed, &[]), retried(5..11, signed)]),
        case("noes", "excluded", vec![part_in(0, 0..9, signed, &[INDEX])]),
        case("unlogged votes are never yeses", "excluded", vec![part_in(0, 0..9, unlogged, &[0])]),
    ]
}
