//! Every kind of evidence, and for each kind honest output arranged to look like it.

use serde_json::Value;
use tallyline_protocol::Evidence::{
    BrokenLink, DoubleVote, ForgedAllowance, Fork, InvalidVote, OverlappingVotes, TimeReversed,
    TwoFirstYeses, UnloggedVote, YesAndNo,
};
use tallyline_protocol::{
    BankIndex, Evidence, Offset, Payment, PaymentVote, ProofFile, Record, SealOrVote, Terms, ValidatorIndex,
    Vote,
};

use crate::{SAMPLE, at, bundle_with, network, proof_case, sign, stamp, stamp_in};

const GUILTY: &str = "convicted";
const INNOCENT: &str = "no_contradiction";

fn case(name: &str, intended: &str, evidence: Evidence) -> Value {
    let name = format!("{}: {name}", evidence.kind());
    proof_case(&name, &ProofFile::Evidence(Box::new(evidence)).encode(network()), intended)
}

pub fn about_seals() -> Vec<Value> {
    let bundle = bundle_with(SAMPLE.payment(0, 1, 0, 5), 0, 2);
    let (root, whole, partial) = (bundle.root(), stamp(&bundle, &[]), stamp(&bundle, &[1]));
    let first = SAMPLE.record(3, None, at(10), vec![whole.clone()]);
    let twin = SAMPLE.record(3, None, at(10), Vec::new());
    let neighbour = SAMPLE.record(4, None, at(11), Vec::new());
    let next = |previous: &Record, time| SAMPLE.record(3, Some(previous), at(time), Vec::new());
    let seal = |record: &Record| SealOrVote::Seal(record.seal);
    let vote = |sequence, time, stamp| SAMPLE.vote(3, sequence, at(time), stamp);
    let signed = |sequence, time, stamp| SealOrVote::Vote(root, vote(sequence, time, stamp));
    let sealed = || SealOrVote::Vote(root, first.vote(0));
    let mut forged = first.clone();
    forged.seal.header.timestamp = at(11);
    let emptied = Record { stamps: Vec::new(), ..first.clone() };
    vec![
        case("two seals", GUILTY, Fork(seal(&first), seal(&twin))),
        case("a sealed vote and another seal", GUILTY, Fork(sealed(), seal(&twin))),
        case("a signed vote at another time", GUILTY, Fork(seal(&first), signed(0, 11, &whole))),
        case("a seal and its sealed vote", INNOCENT, Fork(seal(&first), sealed())),
        case("a seal and its signed vote", INNOCENT, Fork(seal(&first), signed(0, 10, &whole))),
        case("two signed votes of one seal", INNOCENT, Fork(signed(0, 10, &whole), signed(0, 10, &partial))),
        case("consecutive seals", INNOCENT, Fork(seal(&first), seal(&next(&first, 20)))),
        case("two validators", INNOCENT, Fork(seal(&first), seal(&neighbour))),
        case("a forged seal", "bad_signature", Fork(seal(&first), seal(&forged))),
        case("the next names another", GUILTY, BrokenLink(first.seal, next(&twin, 20).seal)),
        case("a sound link", INNOCENT, BrokenLink(first.seal, next(&first, 20).seal)),
        case("a seal skipped", INNOCENT, BrokenLink(first.seal, next(&next(&first, 20), 30).seal)),
        case("seals", GUILTY, TimeReversed(seal(&first), seal(&next(&first, 9)))),
        case("votes", GUILTY, TimeReversed(sealed(), signed(7, 9, &partial))),
        case("equal times", INNOCENT, TimeReversed(seal(&first), seal(&next(&first, 10)))),
        case("honest seals swapped", INNOCENT, TimeReversed(seal(&next(&first, 20)), seal(&first))),
        case("not in its seal", GUILTY, UnloggedVote(twin.clone(), root, vote(0, 10, &whole))),
        case("other exclusions", GUILTY, UnloggedVote(first.clone(), root, vote(0, 10, &partial))),
        case("in its seal", INNOCENT, UnloggedVote(first.clone(), root, vote(0, 10, &whole))),
        case("another seal", INNOCENT, UnloggedVote(next(&first, 20), root, vote(0, 10, &whole))),
        case("another's seal", INNOCENT, UnloggedVote(neighbour.clone(), root, vote(0, 10, &whole))),
        case("the stamp removed", "wrong_stamps", UnloggedVote(emptied, root, vote(0, 10, &whole))),
    ]
}

fn cast(validator: u16, payment: Payment, sequence: u64, left_out: &[usize]) -> PaymentVote {
    let bundle = bundle_with(payment, 1, 3);
    let vote = SAMPLE.vote(validator, sequence, at(10), &stamp(&bundle, left_out));
    PaymentVote { payment, place: bundle.place(1), vote }
}

pub fn about_payments() -> Vec<Value> {
    let pay = |offset, amount| SAMPLE.payment(0, 1, offset, amount);
    let (payment, vote) = (pay(500, 250), || cast(3, pay(500, 250), 0, &[]));
    let record = SAMPLE.record(3, None, at(10), vec![stamp(&bundle_with(payment, 1, 3), &[])]);
    let forged = Payment { signature: pay(0, 1).signature, ..payment };
    let added = SAMPLE.payment_between([BankIndex(9), BankIndex(0)], 0, 0, 5);
    let mut terms = added.terms;
    terms.allowance.limit.0 += 1;
    let raised = || cast(3, terms.sign(network(), &SAMPLE.wallet(0)), 0, &[]);
    let adds = |bank| SAMPLE.signed(SAMPLE.amendment(BankIndex(bank), 1, false));
    let mut draft = adds(9);
    draft.signatures.pop();
    vec![
        case("a limit raised", GUILTY, ForgedAllowance(raised(), adds(9))),
        case("a true allowance", INNOCENT, ForgedAllowance(cast(3, added, 0, &[]), adds(9))),
        case("another bank's key", INNOCENT, ForgedAllowance(cast(3, added, 0, &[]), adds(8))),
        case("an amendment without a quorum", INNOCENT, ForgedAllowance(raised(), draft)),
        case("in two seals", GUILTY, DoubleVote(vote(), cast(3, payment, 1, &[]))),
        case("two stamps of one seal", GUILTY, DoubleVote(vote(), cast(3, payment, 0, &[2]))),
        case(
            "one stamp in both forms",
            INNOCENT,
            DoubleVote(vote(), PaymentVote { vote: record.vote(0), ..vote() }),
        ),
        case("the second leaves it out", "excluded", DoubleVote(vote(), cast(3, payment, 1, &[1]))),
        case("two payments", INNOCENT, DoubleVote(vote(), cast(3, pay(0, 1), 1, &[]))),
        case("one point shared", GUILTY, OverlappingVotes(vote(), cast(3, pay(749, 9), 1, &[]))),
        case("a range that overflows", GUILTY, OverlappingVotes(vote(), cast(3, pay(1, u64::MAX), 1, &[]))),
        case(
            "an empty range",
            INNOCENT,
            OverlappingVotes(vote(), cast(3, SAMPLE.payment(0, 0, 600, 0), 1, &[])),
        ),
        case("neighbouring ranges", INNOCENT, OverlappingVotes(vote(), cast(3, pay(750, 9), 1, &[]))),
        case("one payment twice", INNOCENT, OverlappingVotes(vote(), vote())),
        case("two validators", INNOCENT, OverlappingVotes(vote(), cast(4, pay(749, 9), 1, &[]))),
        case("a forged payment", GUILTY, InvalidVote(cast(3, forged, 0, &[]))),
        case("an unfunded payment", GUILTY, InvalidVote(cast(3, pay(1 << 40, 1), 0, &[]))),
        case("a valid payment", INNOCENT, InvalidVote(vote())),
        case("its signature spoiled later", INNOCENT, InvalidVote(PaymentVote { payment: forged, ..vote() })),
    ]
}

pub fn about_rounds() -> Vec<Value> {
    let (payment, rival) = (SAMPLE.payment(0, 1, 500, 250), SAMPLE.payment(0, 2, 749, 9));
    let unaware = sign(Terms { known: Offset(500), ..SAMPLE.terms(0, 2, 750, 9) });
    let vote = |payment, round: u32, noes: &[usize], dates: &[(usize, u64)]| {
        let (bundle, later) = (bundle_with(payment, 1, 3), u64::from(round));
        let vote = SAMPLE.vote(3, later, at(10 + later), &stamp_in(&bundle, round, noes, dates));
        PaymentVote { payment, place: bundle.place(1), vote }
    };
    let first = |payment| vote(payment, 0, &[], &[]);
    let yes = |payment, round, first_yes| vote(payment, round, &[], &[(0, first_yes)]);
    let no = |payment, round| vote(payment, round, &[1], &[]);
    let bundle = bundle_with(payment, 1, 3);
    let noes = stamp_in(&bundle, 0, &[1], &[]);
    let unlogged = || Vote::sign_unlogged(network(), &SAMPLE.validators[3], ValidatorIndex(3), at(99), &noes);
    let record = SAMPLE.record(3, None, at(10), Vec::new());
    let repeated = vote(payment, 1, &[2], &[(0, 10)]);
    let in_run = |offset| first(SAMPLE.run_payment(0, 1, offset, 5));
    vec![
        case("in round 0", GUILTY, YesAndNo(first(payment), no(payment, 0))),
        case(
            "an unlogged no",
            GUILTY,
            YesAndNo(first(payment), PaymentVote { vote: unlogged(), ..first(payment) }),
        ),
        case("in round 2", GUILTY, YesAndNo(yes(payment, 2, 10), no(payment, 2))),
        case("in two rounds", INNOCENT, YesAndNo(first(payment), no(payment, 1))),
        case("two payments", INNOCENT, YesAndNo(first(payment), no(rival, 0))),
        case("no vote is not a no", "not_a_no", YesAndNo(first(payment), cast(3, payment, 1, &[1]))),
        case("the no first", "excluded", YesAndNo(no(payment, 0), first(payment))),
        case("another than round 0's", GUILTY, TwoFirstYeses(first(payment), yes(payment, 1, 11))),
        case("two later rounds", GUILTY, TwoFirstYeses(yes(payment, 1, 11), yes(payment, 2, 12))),
        case("round 0's", INNOCENT, TwoFirstYeses(first(payment), yes(payment, 1, 10))),
        case("two payments", INNOCENT, TwoFirstYeses(first(payment), yes(rival, 1, 11))),
        case("in two rounds", INNOCENT, DoubleVote(first(payment), yes(payment, 1, 10))),
        case("a later vote repeated", INNOCENT, DoubleVote(yes(payment, 1, 10), repeated)),
        case("in round 1", GUILTY, OverlappingVotes(yes(payment, 1, 10), yes(rival, 1, 10))),
        case("in two rounds", INNOCENT, OverlappingVotes(first(payment), yes(rival, 1, 11))),
        case("rivals by their runs", GUILTY, OverlappingVotes(first(payment), first(unaware))),
        case("one run", INNOCENT, OverlappingVotes(in_run(0), in_run(5))),
        case(
            "two formats",
            INNOCENT,
            OverlappingVotes(first(payment), first(SAMPLE.old_payment(0, 1, 500, 250))),
        ),
        case("noes that claim no seal", INNOCENT, UnloggedVote(record.clone(), bundle.root(), unlogged())),
        case(
            "noes that claim no seal",
            INNOCENT,
            Fork(SealOrVote::Seal(record.seal), SealOrVote::Vote(bundle.root(), unlogged())),
        ),
    ]
}
