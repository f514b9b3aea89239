//! What a proposal must show, and whose turn it is. There are 11 validators, so 5 votes are support.

use std::ops::Range;
use std::sync::LazyLock;

use tallyline_protocol::Choice::{No, Yes};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, ToValidator};
use tallyline_protocol::{
    Bundle, Choice, Motion, Offset, OwnYes, Payment, Proposal, ProposalBuilder, ProposalError, Round, Terms,
    Timestamp, ValidatorIndex,
};

static SAMPLE: LazyLock<Sample> = LazyLock::new(|| Sample::new(1, 11).with_archives(3));
const UNSUPPORTED: Result<Choice, ProposalError> = Err(ProposalError::Unsupported { index: 0 });

/// A payment, a round, a choice, and who made it.
type Votes = (Payment, u32, Choice, Range<u16>);

fn own() -> Payment {
    SAMPLE.payment(0, 1, 0, 10)
}

fn rival() -> Payment {
    SAMPLE.payment(0, 2, 5, 10)
}

/// A rival by its run alone.
fn unaware() -> Payment {
    Terms { known: Offset(0), ..SAMPLE.terms(0, 2, 10, 10) }.sign(&SAMPLE.network, &SAMPLE.wallet(0))
}

/// A proposal on a bundle of `payment` alone, whose votes were cast on other bundles.
fn propose(payment: Payment, round: u32, choice: Choice, votes: &[Votes]) -> Proposal {
    let mut builder = ProposalBuilder::new(Round(round), &Bundle::new(&SAMPLE.network, vec![payment]));
    builder.ask(0, choice);
    for (payment, round, choice, voters) in votes.iter().cloned() {
        let bundle = Bundle::new(&SAMPLE.network, vec![SAMPLE.payment(9, 1, 0, 1), payment]);
        builder.show(
            &SAMPLE.network,
            &payment.terms,
            &[SAMPLE.part(&bundle, 1, Round(round), choice, voters)],
        );
    }
    let (most, proposal) = (builder.bytes(), builder.finish());
    assert!(wire::encode(&ToValidator::Propose(Box::new(proposal.clone()))).len() <= most);
    proposal
}

fn motions(proposal: &Proposal, validator: u16) -> Result<Vec<Option<Motion>>, ProposalError> {
    let bundle = Bundle::decode(&SAMPLE.network, proposal.body.clone())?;
    proposal.verify(&SAMPLE.network, &bundle, ValidatorIndex(validator))
}

fn verdict(proposal: Proposal) -> Result<Choice, ProposalError> {
    Ok(motions(&proposal, 0)?[0].unwrap().choice())
}

#[test]
fn support_is_enough_votes_for_that_choice_from_the_round_before() {
    for (choice, other) in [(Yes, No), (No, Yes)] {
        let asking = |round, votes: &[Votes]| verdict(propose(own(), round, choice, votes));
        assert_eq!(asking(1, &[(own(), 0, choice, 0..5)]), Ok(choice));
        assert_eq!(asking(3, &[(own(), 2, choice, 0..5)]), Ok(choice));
        assert_eq!(asking(1, &[(own(), 0, choice, 0..4), (own(), 0, other, 4..11)]), UNSUPPORTED);
        assert_eq!(asking(2, &[(own(), 0, choice, 0..11), (own(), 1, choice, 1..5)]), UNSUPPORTED);
        assert_eq!(asking(1, &[(own(), 1, choice, 0..11)]), UNSUPPORTED);
    }
}

#[test]
fn only_a_yes_for_a_rival_counts_as_a_no() {
    let with = |choice, votes| verdict(propose(own(), 1, choice, &[(own(), 0, choice, 0..3), votes]));
    for rival in [rival(), unaware(), SAMPLE.payment(0, 0, 9, 1)] {
        assert_eq!(with(No, (rival, 0, Yes, 3..5)), Ok(No));
        assert_eq!(with(No, (rival, 0, Yes, 0..4)), UNSUPPORTED);
        assert_eq!(with(No, (rival, 0, No, 3..11)), UNSUPPORTED);
        assert_eq!(with(Yes, (rival, 0, Yes, 3..11)), UNSUPPORTED);
    }
    for other in [SAMPLE.payment(0, 2, 10, 1), SAMPLE.payment(3, 2, 0, 10), SAMPLE.old_payment(0, 2, 0, 10)] {
        assert_eq!(with(No, (other, 0, Yes, 3..11)), UNSUPPORTED);
    }
}

#[test]
fn a_payment_cannot_pose_as_its_own_rival() {
    let mut proposal = propose(own(), 1, No, &[(own(), 0, Yes, 0..11)]);
    proposal.others.push(own().terms);
    proposal.places[0].0 = 1;
    assert_eq!(verdict(proposal), Err(ProposalError::Malformed));
}

#[test]
fn a_cancel_and_a_payment_of_format_1_have_no_later_rounds() {
    for payment in [SAMPLE.payment(0, 0, 0, 10), SAMPLE.old_payment(0, 1, 0, 10)] {
        let proposal = propose(payment, 1, Yes, &[(payment, 0, Yes, 0..8)]);
        assert_eq!(verdict(proposal), Err(ProposalError::NoLaterRounds { index: 0 }));
    }
}

#[test]
fn a_spoiled_proposal_is_declined() {
    let spoiled = |change: fn(&mut Proposal)| {
        let mut proposal = propose(own(), 1, No, &[(rival(), 0, Yes, 0..5)]);
        change(&mut proposal);
        verdict(proposal).unwrap_err()
    };
    let malformed = [
        spoiled(|it| it.round = Round::FIRST),
        spoiled(|it| it.ask(0, Yes)),
        spoiled(|it| it.ask(1, No)),
        spoiled(|it| it.no = Default::default()),
        spoiled(|it| it.places[0].0 = 2),
        spoiled(|it| it.places[0].1.certificate = 1),
        spoiled(|it| it.places.extend_from_within(..)),
        spoiled(|it| it.certificates.extend_from_within(..)),
    ];
    assert_eq!(malformed, [ProposalError::Malformed; 8]);
    let forged = spoiled(|it| {
        let mut votes = it.certificates[0].votes.to_vec();
        votes[4].timestamp.0 -= 1;
        it.certificates[0].votes = votes.into();
    });
    assert_eq!([forged, spoiled(|it| it.others[0].amount.0 += 1)], [ProposalError::BadVote; 2]);
}

#[test]
fn a_validator_is_reminded_only_of_its_own_yes_of_round_0_on_the_range() {
    let first =
        [(own(), 0, Yes, 0..1), (rival(), 0, Yes, 1..2), (unaware(), 0, Yes, 2..3), (rival(), 0, No, 3..4)];
    let proposal =
        propose(own(), 2, Yes, &[&first[..], &[(rival(), 1, Yes, 4..5), (own(), 1, Yes, 5..10)]].concat());
    let shown: Vec<_> = (0..6).map(|validator| motions(&proposal, validator).unwrap()[0].unwrap()).collect();
    assert_eq!(
        [shown[0].own_yes(), shown[1].own_yes()],
        [OwnYes::ForThis(Sample::EPOCH), OwnYes::ForOverlapping]
    );
    assert!(shown[2..].iter().all(|motion| motion.own_yes() == OwnYes::NotShown));
    assert_eq!(shown[0].supported_at(), Timestamp(Sample::EPOCH.0 + 1_000_007));
}

#[test]
fn votes_on_the_proposed_bundle_serve_all_of_its_payments_with_no_places() {
    let bundle =
        Bundle::new(&SAMPLE.network, (0..100).map(|payer| SAMPLE.payment(payer, 200, 0, 1)).collect());
    let (mut builder, mut part) =
        (ProposalBuilder::new(Round(1), &bundle), SAMPLE.part(&bundle, 0, Round(0), Yes, 0..5));
    for index in 1..100 {
        part.place = bundle.place(index);
        builder.ask(index, Yes);
        builder.show(&SAMPLE.network, &bundle.payments()[index].terms, std::slice::from_ref(&part));
    }
    let proposal = builder.finish();
    assert_eq!((proposal.certificates[0].votes.len(), proposal.places.len()), (5, 0));
    assert!(motions(&proposal, 0).unwrap().iter().map(Option::is_some).eq((0..100).map(|index| index > 0)));
}

#[test]
fn any_number_of_archives_come_one_by_one_within_two_seconds() {
    for archives in [4, 8, 15] {
        let sample = Sample::new(1, 6).with_archives(archives);
        let wait = |archive| sample.network.wait_for_turn(archive, &sample.account(0), Round(1)).as_millis();
        let mut waits = Vec::from_iter((0..archives as usize).map(wait));
        waits.sort_unstable();
        assert!(waits.is_sorted_by(|one, next| one < next));
        assert_eq!([waits[0], waits[1], waits[waits.len() - 1]], [0, 1000, 2000]);
    }
}

#[test]
fn archives_take_turns_and_the_others_wait_twice_as_long_in_each_round() {
    let (network, payer) = (&SAMPLE.network, SAMPLE.account(0));
    let first = network.turn(&payer, Round(1));
    for (round, seconds) in [(1, [0, 1, 2]), (2, [4, 0, 2]), (3, [4, 8, 0]), (u32::MAX, [4096, 8192, 0])] {
        let wait = |after| network.wait_for_turn((first + after) % 3, &payer, Round(round)).as_secs();
        assert_eq!([0, 1, 2].map(wait), seconds);
    }
}
