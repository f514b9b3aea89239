//! Every message of every link.

use serde::Serialize;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tallyline_protocol::wire::{
    self, Answer, Attempt, Failure, FromArchive, FromGateway, FromValidator, Greeting, PlacesWanted, Refusal,
    Start, ToArchive, ToGateway, ToValidator,
};
use tallyline_protocol::{
    BankRefusal, BatchEntry, BatchPlace, Bundle, BundleError, Certificate, Choice, DeathBatch, Evidence,
    Invalid, LossNotice, LostBody, Offset, Part, Proposal, ProposalBuilder, ProposalError, Range,
    ReceiptBatch, Record, Round, Sequence, Term, ValidatorIndex, Vote,
};

use crate::{SAMPLE, at, bundle_with, encoded, network, pin, stamp, stamp_in};

const HOLE: Range = Range { start: Offset(100), end: Offset(350) };

fn loss(bundle: &Bundle) -> Box<LossNotice> {
    let (validator, sequence, ids) = (ValidatorIndex(3), Sequence(300), bundle.ids().to_vec());
    let lost =
        LostBody { validator, term: Term::FIRST, sequence, timestamp: at(10), bundle: bundle.root(), ids };
    Box::new(lost.sign(network(), &SAMPLE.validators[3]))
}

fn batch(bundle: &Bundle, choice: Choice) -> ReceiptBatch {
    let Part { place, votes } = SAMPLE.part(bundle, 0, Round::FIRST, choice, 0..9);
    ReceiptBatch {
        certificates: vec![Certificate { bundle: bundle.root(), votes: votes.into() }],
        entries: vec![BatchEntry { id: bundle.ids()[0], places: vec![BatchPlace { certificate: 0, place }] }],
    }
}

fn proposal(bundle: &Bundle) -> Proposal {
    let rival = SAMPLE.endorsement(&bundle_with(SAMPLE.payment(0, 2, 500, 1), 1, 2), 1, 0..5);
    let mut builder = ProposalBuilder::new(Round(1), bundle);
    builder.ask(0, Choice::No);
    builder.ask(1, Choice::Yes);
    for shown in [rival, SAMPLE.endorsement(bundle, 1, 5..10)] {
        builder.show(network(), &shown.payment.terms, &shown.parts);
    }
    builder.finish()
}

/// The messages, then the first of them cut short, then a variant that does not exist.
fn cases<T: Serialize + DeserializeOwned>(messages: &[T]) -> Vec<Value> {
    let kind = std::any::type_name::<T>().rsplit("::").next();
    let good = |message| json!({"type": kind, "bytes": encoded(message), "value": message});
    let bad = |bytes: &[u8]| {
        assert!(wire::decode::<T>(bytes).is_err());
        json!({"type": kind, "bytes": hex::encode(bytes), "error": "malformed"})
    };
    let first = wire::encode(&messages[0]);
    messages.iter().map(good).chain([bad(&first[..first.len() - 1]), bad(&[0x7f])]).collect()
}

fn to_validator(bundle: &Bundle, record: &Record) -> Vec<Value> {
    let (root, newest_seal) = (bundle.root(), Some(record.seal));
    let newest_vote = Some((root, record.vote(0)));
    cases(&[
        ToValidator::Greeting(Box::new(Greeting {
            network: network().id(),
            newest_seal,
            newest_vote,
            submits: true,
        })),
        ToValidator::Submit(root, bundle.body().clone()),
        ToValidator::Follow(Start::At(Sequence(300))),
        ToValidator::Follow(Start::Before(at(0))),
        ToValidator::Follow(Start::Newest),
        ToValidator::GetBodies(vec![(Sequence(300), root)]),
        ToValidator::Archived(Sequence(300)),
        ToValidator::Describe,
        ToValidator::GetPlaces(Box::new(PlacesWanted {
            bundle: root,
            ids: bundle.ids()[..2].to_vec(),
            stamps: vec![(Sequence(300), stamp(bundle, &[0]))],
        })),
        ToValidator::Propose(Box::new(proposal(bundle))),
    ])
}

fn from_validator(bundle: &Bundle, record: &Record) -> Vec<Value> {
    let root = bundle.root();
    let answer = Answer {
        bundle: root,
        vote: Some(SAMPLE.vote(3, 300, at(20), &stamp(bundle, &[0]))),
        earlier: vec![(root, record.vote(0))],
        refusals: vec![
            (1, Refusal::Overlaps),
            (2, Refusal::Early),
            (3, Refusal::Bank(BankRefusal::Suspended)),
            (4, Refusal::Bank(BankRefusal::OverQuota)),
            (200, Refusal::TooManyHoles(vec![HOLE])),
        ],
    };
    let noes = stamp_in(bundle, 0, &[0, 1], &[]);
    let noes = Vote::sign_unlogged(network(), &SAMPLE.validators[3], ValidatorIndex(3), at(20), &noes);
    let noes = Answer { bundle: root, vote: Some(noes), earlier: Vec::new(), refusals: Vec::new() };
    let reasons = [
        Refusal::BelowFloor,
        Refusal::OutOfTurn,
        Refusal::OwnYesNeeded,
        Refusal::ProposalQuota,
        Refusal::BallotFull,
    ];
    let vote = Some(SAMPLE.vote(3, 301, at(30), &stamp_in(bundle, 1, &[0], &[(1, 20)])));
    let voted = Answer { bundle: root, vote, earlier: Vec::new(), refusals: (2..).zip(reasons).collect() };
    let bad = |error| FromValidator::Rejected(root, error);
    cases(&[
        FromValidator::Welcome { first: Sequence(7), next: Sequence(300) },
        FromValidator::Answer(Box::new(answer)),
        bad(BundleError::Malformed),
        bad(BundleError::WrongRoot),
        bad(BundleError::Repeated { index: 1 }),
        bad(BundleError::Invalid { index: 1, reason: Invalid::Unfunded }),
        FromValidator::Record(Box::new(record.clone())),
        FromValidator::Pruned(Sequence(7)),
        FromValidator::Body(root, Some(bundle.body().clone())),
        FromValidator::Lost(loss(bundle)),
        FromValidator::Places(root, vec![(1, bundle.place(1))]),
        FromValidator::Answer(Box::new(noes)),
        FromValidator::Voted(Round(1), Box::new(voted)),
        FromValidator::Declined(root, Round(1), ProposalError::Unsupported { index: 1 }),
    ])
}

fn from_gateway(bundle: &Bundle) -> Vec<Value> {
    use Invalid::*;
    let id = bundle.ids()[0];
    let of_terms = [WrongNetwork, UnknownBank, WeakKey, ZeroAmount, Overflow, FloorAboveOffset, Unfunded];
    let invalid = of_terms
        .into_iter()
        .chain([ForgedPayment, ForgedAllowance, KnownOutOfRange, BadDeadline, UnknownTerm, OldFormat])
        .map(Failure::Invalid);
    let others = [
        Failure::Busy { retry_after_ms: 1500 },
        Failure::NoQuorum,
        Failure::Overlaps,
        Failure::Early,
        Failure::Bank(BankRefusal::UnknownBank),
        Failure::TooManyHoles(vec![HOLE]),
        Failure::Split,
    ];
    let failed = invalid.chain(others).map(|failure| (id, failure)).collect();
    let of_banks = [
        BankRefusal::Suspended,
        BankRefusal::ForgedAllowance,
        BankRefusal::OverQuota,
        BankRefusal::OverLimit,
    ];
    let of_banks = FromGateway::Failed(of_banks.map(|refusal| (id, Failure::Bank(refusal))).into());
    cases(&[
        FromGateway::Receipts(batch(bundle, Choice::Yes)),
        FromGateway::Failed(failed),
        FromGateway::Alive,
        of_banks,
        FromGateway::Deaths(DeathBatch(batch(bundle, Choice::No))),
        FromGateway::Outage(tallyline_protocol::OutageNotice(vec![crate::outages::word(0, 9)])),
    ])
}

#[test]
fn messages() {
    let bundle = bundle_with(SAMPLE.payment(0, 1, 500, 250), 0, 2);
    let record = SAMPLE.record(3, None, at(10), vec![stamp(&bundle, &[1])]);
    let all = [
        to_validator(&bundle, &record),
        from_validator(&bundle, &record),
        cases(
            &[Attempt::First, Attempt::Retry, Attempt::Backlog]
                .map(|attempt| ToGateway::Submit(attempt, bundle.payments().to_vec())),
        ),
        from_gateway(&bundle),
        cases(&[wire::Forwarded { attempt: Attempt::Retry, lane: 5, payment: bundle.payments()[0] }]),
        cases(&[
            ToArchive::NewestSeal(ValidatorIndex(3)),
            ToArchive::Heads,
            ToArchive::Records(ValidatorIndex(3), Sequence(300)),
            ToArchive::Bodies(vec![bundle.root()]),
            ToArchive::RecordsSince(ValidatorIndex(3), at(10)),
            ToArchive::Receipts(bundle.ids().to_vec()),
            ToArchive::Imported("1f-400".to_owned()),
            ToArchive::FirstHeld(vec![Sequence(0), Sequence(300)]),
            ToArchive::Deaths(bundle.ids().to_vec()),
            ToArchive::newest_vote(ValidatorIndex(3)),
        ]),
        cases(&[
            FromArchive::NewestSeal(Some(Box::new(record.seal))),
            FromArchive::Heads(vec![None, Some(record.seal)]),
            FromArchive::Records(vec![record.clone()]),
            FromArchive::Body(bundle.root(), None),
            FromArchive::Receipts(vec![SAMPLE.receipt(&bundle, 0)], vec![bundle.body().clone()]),
            FromArchive::Lost(loss(&bundle)),
            FromArchive::Imported {
                receipts: vec![SAMPLE.receipt(&bundle, 0)],
                awaited: vec![SAMPLE.endorsement(&bundle, 0, [3])],
                evidence: vec![Evidence::BrokenLink(record.seal, record.seal)],
                proofs: Vec::new(),
                cursor: "1f-800".to_owned(),
            },
            FromArchive::FirstHeld(vec![None, Some(Sequence(310))]),
            FromArchive::Deaths(
                DeathBatch(batch(&bundle, Choice::No)),
                vec![SAMPLE.death(&bundle, 1, Round(1))],
            ),
            FromArchive::NewestVote(
                SAMPLE
                    .endorsement(&bundle, 0, [3])
                    .votes()
                    .next()
                    .map(|it| Box::new((bundle.root(), it.clone()))),
            ),
        ]),
    ];
    pin("messages.jsonl", &all.concat());
}
