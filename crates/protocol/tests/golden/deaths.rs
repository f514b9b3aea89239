//! Proofs of death.

use std::ops::Range;

use serde_json::Value;
use tallyline_protocol::{
    Choice, DeathProof, Endorsement, Offset, Part, Payment, ProofFile, Round, Terms, ValidatorIndex, Vote,
    VoteProof,
};

use crate::{SAMPLE, at, bundle_with, network, proof_case, sign, stamp, stamp_in};

fn payment() -> Payment {
    SAMPLE.payment(0, 1, 500, 250)
}

pub fn noes(payment: Payment, round: u32, voters: Range<u16>) -> Part {
    SAMPLE.part(&bundle_with(payment, 2, 3), 2, Round(round), Choice::No, voters)
}

pub fn yeses(payment: Payment, round: u32, voters: Range<u16>) -> Endorsement {
    let part = SAMPLE.part(&bundle_with(payment, 1, 2), 1, Round(round), Choice::Yes, voters);
    Endorsement { payment, parts: vec![part] }
}

fn unlogged(round: u32, voters: Range<u16>) -> Part {
    let bundle = bundle_with(payment(), 0, 1);
    let vote = |voter: u16| {
        let (key, stamp) = (&SAMPLE.validators[usize::from(voter)], stamp_in(&bundle, round, &[0], &[]));
        Vote::sign_unlogged(network(), key, ValidatorIndex(voter), at(1000 * u64::from(voter)), &stamp)
    };
    Part { place: bundle.place(0), votes: voters.map(vote).collect() }
}

fn case(name: &str, intended: &str, noes: &[Part], rivals: &[Endorsement]) -> Value {
    let proof = DeathProof { payment: payment(), rivals: rivals.into(), noes: noes.into() };
    proof_case(&format!("death: {name}"), &ProofFile::Death(proof).encode(network()), intended)
}

pub fn cases() -> Vec<Value> {
    let own = |round, voters| noes(payment(), round, voters);
    let rival = |offset, amount, voters| yeses(SAMPLE.payment(0, 2, offset, amount), 0, voters);
    let later_rival = |voters| yeses(SAMPLE.payment(0, 2, 500, 1), 1, voters);
    let unaware =
        |payee| yeses(sign(Terms { known: Offset(749), ..SAMPLE.terms(0, payee, 750, 1) }), 0, 0..9);
    let unvoted = Endorsement { parts: Vec::new(), ..rival(500, 1, 0..0) };
    let alone = bundle_with(payment(), 0, 1);
    let abstaining = (0..9).map(|voter| SAMPLE.vote(voter, 0, at(0), &stamp(&alone, &[0])));
    let abstaining = Part { place: alone.place(0), votes: abstaining.collect() };
    let mut relabelled = unlogged(0, 0..9);
    if let VoteProof::Unlogged(signature) = relabelled.votes[0].proof {
        relabelled.votes[0].proof = VoteProof::Signed(signature);
    }
    vec![
        case("nine logged noes", "dead", &[own(0, 0..9)], &[]),
        case("nine unlogged noes", "dead", &[unlogged(0, 0..9)], &[]),
        case("noes of round 2", "dead", &[own(2, 0..10)], &[]),
        case("a rival's receipt", "dead", &[], &[rival(500, 250, 0..9)]),
        case("a rival's receipt of round 1", "dead", &[], &[later_rival(0..9)]),
        case("a rival by its run", "dead", &[], &[unaware(2)]),
        case("a cancel", "dead", &[], &[yeses(SAMPLE.payment(0, 0, 600, 1), 0, 0..9)]),
        case(
            "noes, and a rival at each end",
            "dead",
            &[own(0, 5..7), unlogged(0, 7..9)],
            &[rival(0, 501, 0..3), rival(749, 9, 2..6)],
        ),
        case("more than n votes", "too_many_votes", &[own(0, 0..9)], &[rival(749, 9, 0..3)]),
        case("eight noes", "too_few_votes", &[own(0, 0..8)], &[]),
        case("support for a rival", "too_few_votes", &[], &[rival(500, 250, 0..5)]),
        case("the same five twice", "too_few_votes", &[own(0, 0..5)], &[rival(749, 9, 0..5)]),
        case("a no twice", "repeated_validator", &[own(0, 0..8), unlogged(0, 7..8)], &[]),
        case("noes of two rounds", "wrong_round", &[own(0, 0..5), own(1, 5..10)], &[]),
        case("a rival of another round", "wrong_round", &[own(0, 0..5)], &[later_rival(5..10)]),
        case("unlogged noes of round 1", "wrong_round", &[unlogged(1, 0..9)], &[]),
        case("an unlogged no under a vote's label", "bad_signature", &[relabelled], &[]),
        case("votes that leave it out", "not_a_no", &[abstaining], &[]),
        case("its yeses as noes", "not_a_no", &yeses(payment(), 0, 0..9).parts, &[]),
        case("the range before", "not_a_rival", &[], &[rival(0, 500, 0..9)]),
        case("the range after", "not_a_rival", &[], &[rival(750, 1, 0..9)]),
        case("a cancel of the range after", "not_a_rival", &[], &[unaware(0)]),
        case("another payer", "not_a_rival", &[], &[yeses(SAMPLE.payment(3, 2, 500, 250), 0, 0..9)]),
        case(
            "a payment of format 1",
            "not_a_rival",
            &[],
            &[yeses(SAMPLE.old_payment(0, 2, 500, 250), 0, 0..9)],
        ),
        case("its own votes", "not_a_rival", &[], &[yeses(payment(), 0, 0..9)]),
        case("a rival with no votes", "no_votes", &[own(0, 0..9)], &[unvoted]),
        case("a part with no noes", "no_votes", &[own(0, 0..9), unlogged(0, 0..0)], &[]),
    ]
}
