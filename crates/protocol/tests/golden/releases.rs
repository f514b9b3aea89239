//! Releases, at 11 validators, of which 9 are a quorum.

use std::ops::Range;

use serde_json::{Value, json};
use tallyline_protocol::{Endorsement, ProofFile, ReleaseProof, VoidVotes};

use crate::deaths::{noes, yeses};
use crate::{SAMPLE, network, pin, proof_case};

fn paying(payee: u64, points: Range<u64>, voters: Range<u16>) -> Endorsement {
    yeses(SAMPLE.payment(0, payee, points.start, points.end - points.start), 0, voters)
}

fn cancel(points: Range<u64>, voters: Range<u16>) -> VoidVotes {
    VoidVotes::of_cancel(paying(0, points, voters))
}

/// With a quorum of noes of round 2.
fn dead(endorsement: Endorsement) -> VoidVotes {
    VoidVotes { noes: vec![noes(endorsement.payment, 2, 0..9)], rivals: Vec::new(), endorsement }
}

fn case(name: &str, intended: &str, voids: &[VoidVotes]) -> Value {
    proof_case(name, &ProofFile::Release(ReleaseProof { voids: voids.into() }).encode(network()), intended)
}

fn releasing(name: &str, points: &[(u64, u64)], voids: &[VoidVotes]) -> Value {
    let case = case(name, "releasable", voids);
    let points: Value = points.iter().map(|(start, end)| json!({"start": start, "end": end})).collect();
    assert_eq!(case["expect"]["points"], points, "{name}");
    case
}

#[test]
fn releases() {
    const NOTHING: &str = "nothing_to_release";
    let beaten =
        VoidVotes { rivals: vec![paying(2, 0..4, 2..11)], ..VoidVotes::of_cancel(paying(1, 0..10, 0..2)) };
    let (old, mut forged) = (yeses(SAMPLE.old_payment(0, 0, 0, 10), 0, 0..9), cancel(0..10, 0..9));
    forged.endorsement.parts[0].votes[2].timestamp.0 += 1;
    let others = VoidVotes::of_cancel(yeses(SAMPLE.payment(1, 1, 0, 10), 0, 0..9));
    let cases = [
        releasing("a cancel with a quorum", &[(0, 10)], &[cancel(0..10, 0..9)]),
        releasing("two ranges", &[(0, 3), (5, 10)], &[cancel(5..10, 0..9), cancel(0..3, 2..11)]),
        releasing("where two cancels overlap", &[(5, 10)], &[cancel(0..10, 0..5), cancel(5..20, 5..9)]),
        releasing(
            "a dead payment and its cancel",
            &[(0, 10)],
            &[dead(paying(1, 0..10, 0..4)), cancel(0..10, 4..9)],
        ),
        releasing("what a confirmed rival leaves", &[(4, 10)], &[beaten.clone(), cancel(4..10, 2..9)]),
        case("a cancel one vote short", NOTHING, &[cancel(0..10, 0..8)]),
        case("a validator counts once", NOTHING, &[cancel(0..10, 0..8), cancel(0..9, 0..8)]),
        case("a dead payment alone", NOTHING, &[beaten]),
        case(
            "a payment that is not dead",
            "too_few_votes",
            &[VoidVotes::of_cancel(paying(1, 0..10, 0..4)), cancel(0..10, 4..9)],
        ),
        case(
            "yeses of round 1",
            "wrong_round",
            &[dead(yeses(SAMPLE.payment(0, 1, 0, 10), 1, 0..4)), cancel(0..10, 4..9)],
        ),
        case("two payers", "not_a_rival", &[cancel(0..10, 0..9), others]),
        case("a forged vote", "bad_signature", &[forged]),
        case("no payments", "no_votes", &[]),
        case("a cancel of format 1", "old_format", &[VoidVotes::of_cancel(old.clone())]),
        proof_case(
            "a release of format 1",
            &ProofFile::OldRelease(vec![old]).encode(network()),
            "old_format",
        ),
    ];
    pin("releases.jsonl", &cases);
}

#[test]
fn a_release_has_a_bounded_number_of_payments() {
    let voids = vec![cancel(0..10, 0..9); 257];
    case("the most", "releasable", &voids[1..]);
    case("one more", "too_many_votes", &voids);
}
