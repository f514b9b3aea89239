//! Writes the shared history in every format under `corpus/`, for the fuzzers to start from.

use std::sync::Arc;
use std::time::Duration;

use serde_json::json;
use tallyline_api::archive::FeedPage;
use tallyline_api::bank::AccountState;
use tallyline_api::delivery::Page;
use tallyline_api::text::Base64;
use tallyline_audit::{Books, Cut, Progress, Statement};
use tallyline_chain::{Entry, Extent, FromWitness, ToWitness, WitnessStatus};
use tallyline_fuzz::{HISTORY, History, LIAR, chain, identity, network, pace, votes_on_ended, write};
use tallyline_payer as payer;
use tallyline_protocol::wire::{self, *};
use tallyline_protocol::*;
use tallyline_service::Problem;
use tallyline_validator::rules::{Client, Memory, Moment, Stamper};

/// Every validator's vote on the bundle, signed and sealed by turns.
fn votes() -> Vec<Vote> {
    let vote = |(validator, [record, _]): (u16, &[Record; 2])| match validator % 2 {
        0 => record.vote(0),
        _ => HISTORY.sample.vote(validator, 0, record.seal.header.timestamp, &record.stamps[0]),
    };
    (0..).zip(&HISTORY.logs).map(vote).collect()
}

fn endorsement(index: usize) -> Endorsement {
    let part = Part { place: HISTORY.bundle.place(index), votes: votes() };
    Endorsement { payment: HISTORY.bundle.payments()[index], parts: vec![part] }
}

/// Every kind of accusation, which can be true only of the liar.
fn accusations(accused: u16) -> Vec<Evidence> {
    let History { bundle, rejected, logs, fork, .. } = &*HISTORY;
    let [first, second] = &logs[usize::from(accused)];
    let cast = |bundle: &Bundle, index, vote| PaymentVote {
        payment: bundle.payments()[index],
        place: bundle.place(index),
        vote,
    };
    let honest = cast(bundle, 0, votes().remove(accused.into()));
    let later =
        |round, index| cast(&HISTORY.ended, index, votes_on_ended(Round(round)).remove(accused.into()));
    let other = if accused == LIAR { fork } else { first };
    vec![
        Evidence::Fork(SealOrVote::Seal(first.seal), SealOrVote::Vote(bundle.root(), other.vote(0))),
        Evidence::BrokenLink(other.seal, second.seal),
        Evidence::TimeReversed(SealOrVote::Seal(other.seal), SealOrVote::Seal(second.seal)),
        Evidence::DoubleVote(honest.clone(), cast(bundle, 0, other.vote(0))),
        Evidence::OverlappingVotes(honest, cast(rejected, 0, fork.vote(1))),
        Evidence::YesAndNo(later(1, 0), later(1, 1)),
        Evidence::TwoFirstYeses(later(1, 0), later(2, 0)),
        Evidence::InvalidVote(cast(rejected, 1, fork.vote(1))),
        Evidence::UnloggedVote(first.clone(), rejected.root(), fork.vote(1)),
    ]
}

fn proofs() -> Vec<ProofFile> {
    let death = DeathProof::new(HISTORY.rejected.payments()[0], vec![endorsement(0)]);
    let evidence =
        [1, LIAR].into_iter().flat_map(accusations).map(|evidence| ProofFile::Evidence(evidence.into()));
    let receipts = (0..4).map(|index| ProofFile::Receipt(Receipt(endorsement(index))));
    let release = ReleaseProof { voids: vec![VoidVotes::of_cancel(endorsement(3))] };
    let votes: Vec<_> =
        HISTORY.logs[..5].iter().map(|log| (HISTORY.bundle.place(0), log[0].clone(), 0)).collect();
    let votes = [votes, vec![(HISTORY.bundle.place(0), HISTORY.fork.clone(), 0)]].concat();
    let packed = ProofFile::Packed(PackedReceipt::new(HISTORY.bundle.payments()[0], &votes));
    let (quorum, [yeses, noes]) = (network().quorum(), [0, 1].map(later_batch));
    let later = [
        ProofFile::Receipt(yeses.receipt(quorum, &yeses.entries[0], HISTORY.ended.payments()[0])),
        ProofFile::Death(DeathBatch(noes.clone()).proof(
            quorum,
            &noes.entries[0],
            HISTORY.ended.payments()[1],
        )),
    ];
    receipts
        .chain(later)
        .chain([packed, ProofFile::Death(death), ProofFile::Release(release)])
        .chain(evidence)
        .collect()
}

fn batch(indexes: &[usize]) -> ReceiptBatch {
    let entry = |&index: &usize| BatchEntry {
        id: HISTORY.bundle.ids()[index],
        places: vec![BatchPlace { certificate: 0, place: HISTORY.bundle.place(index) }],
    };
    let certificates = vec![Certificate { bundle: HISTORY.bundle.root(), votes: votes().into() }];
    ReceiptBatch { certificates, entries: indexes.iter().map(entry).collect() }
}

fn later_batch(index: usize) -> ReceiptBatch {
    let bundle = &HISTORY.ended;
    let places = vec![BatchPlace { certificate: 0, place: bundle.place(index) }];
    let votes = [1, 2].map(|round| votes_on_ended(Round(round))).concat().into();
    ReceiptBatch {
        certificates: vec![Certificate { bundle: bundle.root(), votes }],
        entries: vec![BatchEntry { id: bundle.ids()[index], places }],
    }
}

/// One on the bundle that its votes are on, and one that shows a rival.
fn proposals() -> [Proposal; 2] {
    let mut whole =
        Proposal { certificates: later_batch(0).certificates, ..Proposal::new(Round(2), &HISTORY.ended) };
    whole.ask(0, Choice::Yes);
    whole.ask(1, Choice::No);
    let (mut beaten, rival) = (ProposalBuilder::new(Round(1), &HISTORY.rejected), endorsement(0));
    beaten.ask(0, Choice::No);
    beaten.show(network(), &rival.payment.terms, &rival.parts);
    [whole, beaten.finish()]
}

const STATUS: WitnessStatus =
    WitnessStatus { clock: sample::Sample::EPOCH, short_of_room: false, is_current: false };

/// An entry with a stamp and a checkpoint, and a heartbeat after it.
fn entries() -> Vec<Entry> {
    let memory = Memory::replay(&identity(), &pace(), chain().history()).unwrap();
    let mut stamper = Stamper::new(identity(), pace(), memory, STATUS, Duration::ZERO);
    stamper.handle_bundle(Client(0), Arc::new(HISTORY.bundle.clone()).verify(network()).unwrap());
    let moment = |second| Moment { wall: STATUS.clock, uptime: Duration::from_secs(second) };
    (0..2).map(|second| stamper.poll_entry(moment(second)).unwrap()).collect()
}

fn write_witness_link() {
    let extent = Extent { first: Sequence(0), next: Sequence(3), owed: Sequence(0), term: 1 };
    let hello = ToWitness::Hello { network: network().id(), next: extent.next };
    let requests =
        vec![hello, ToWitness::Resync(extent), ToWitness::Append(entries()), ToWitness::Fetch(Sequence(1))];
    let hashes = vec![(Sequence(0), chain().hash(Sequence(0)).unwrap().unwrap())];
    let replies = vec![
        FromWitness::Holds { extent, hashes, status: STATUS, version: "1".into() },
        FromWitness::Entries(entries()),
    ];
    write("witness_link", [encode(&requests), encode(&replies)]);
}

/// The first has a receipt and an empty cut, and the second has every log.
fn statements() -> Vec<Statement> {
    let whole = Cut::new(network(), HISTORY.logs.iter().map(|[_, last]| Some(last.seal)).collect());
    let (mut statements, mut books) = (Vec::new(), Books::temporary(network()));
    for cut in [Cut::empty(network()), whole] {
        let inputs = (&cut, &[Receipt(endorsement(0))][..]);
        let settlement = books.draw_up(inputs, &*HISTORY, &Progress::default(), None).unwrap();
        statements.push(settlement.statement().clone());
        books.enter(settlement).unwrap();
    }
    statements
}

/// What a wallet reads from archives, its bank and its own disk.
fn write_wallet() {
    let History { bundle, rejected, sample, .. } = &*HISTORY;
    let proof = |index| Base64(ProofFile::Receipt(Receipt(endorsement(index))).encode(network()));
    let page = |index: usize| {
        let batch = ReceiptBatch::of_one(bundle.ids()[index], endorsement(index).parts).unwrap();
        let parcels = vec![Parcel::new(&batch, [&bundle.payments()[index]])];
        Page { parcels, ids: bundle.ids().to_vec(), cursor: "1".to_owned(), ..Page::default() }.encode()
    };
    write("page_stream", [[page(0), page(1)].concat(), page(2).to_vec()]);

    let (payment, id) = (bundle.payments()[0], bundle.ids()[0]);
    let Allowance { limit, floor, signer, generation, term, signature } = payment.terms.allowance;
    let account = sample.account(0);
    let state = AccountState {
        account,
        deposited: 1,
        received: 2,
        held: 0,
        released: 3,
        limit: limit.0,
        floor: floor.0,
        signer,
        generation: generation.0,
        term,
        signature: Some(signature),
        state: Default::default(),
        balance: Some(0),
        paid: 0,
        withdrawn: 0,
        daily_limit: None,
        node_changes: 0,
        horizon: None,
        paid_back_until: None,
        paid_before: None,
        lost_history_before: false,
        unsettled: Vec::new(),
        horizon_spares_credits: false,
    };
    let status = |index: usize| {
        json!({
            "id": bundle.ids()[index], "state": "confirmed", "payment": Base64(encode(&bundle.payments()[index])),
            "proof": proof(index), "payer": account.to_string(), "payee": account.to_string(),
            "offset": "0", "amount": "10", "votes": 6, "timestamp": 2, "min": 1, "max": 3, "caught_up_to": 4,
        })
    };
    let page = json!({ "payments": [status(1), status(2)], "next": "1", "caught_up_to": 1 });
    serde_json::from_value::<tallyline_api::archive::History>(page.clone()).unwrap();
    let problem = json!(Problem::unavailable("busy", "later").with("holes", [1]));
    write("answers", [json!(state), status(0), page, problem].map(|answer| answer.to_string()));

    let entries = [
        payer::Entry::Allowed(payment.terms.allowance.into()),
        payer::Entry::Signed(payment.into()),
        payer::Entry::Behind(true),
        payer::Entry::Adopted(rejected.payments()[0].into()),
        payer::Entry::CalledOff(rejected.ids()[0]),
        payer::Entry::Confirmed(id),
        payer::Entry::Dead(rejected.ids()[0]),
        payer::Entry::Top(Offset(15)),
        payer::Entry::Behind(false),
        payer::Entry::Released(vec![Range { start: Offset(10), end: Offset(15) }].into()),
    ];
    write("wallet_entries", (4..=entries.len()).map(|count| encode(&entries[..count])));
}

fn main() {
    let History { bundle, rejected, logs, fork, .. } = &*HISTORY;
    let records: Vec<_> = logs.iter().map(|[first, _]| first.clone()).chain([fork.clone()]).collect();
    let extract = |index: usize| Extract {
        records: records.clone(),
        payments: vec![(bundle.payments()[index], vec![bundle.place(index)])],
    };
    let check = fork.seal.signature_check(network()).unwrap();
    let messages = [
        encode(&ToValidator::Submit(bundle.root(), bundle.body().clone())),
        encode(&FromValidator::Record(fork.clone().into())),
        encode(&ToGateway::Submit(Default::default(), bundle.payments().to_vec())),
        encode(&FromGateway::Receipts(batch(&[0]))),
    ];
    let json = proofs().into_iter().map(|proof| serde_json::to_string(&proof).unwrap());

    let payee = HISTORY.sample.account(1);
    let request = PaymentRequest::new(&[7; 32], payee, Amount(1250), "tea", Timestamp(1), 60).unwrap();

    write("messages", messages);
    write("text", json.chain([payee.to_string(), request.to_uri(network())]));
    write("network_file", [network().to_toml()]);
    write("bundle", [&bundle.body().0, &rejected.body().0]);
    write("record", [wire::encode(&records), wire::encode(&logs[0][..])]);
    write("proof_file", proofs().iter().map(|proof| proof.encode(network())));
    write("proposal", proposals().iter().map(encode));
    write(
        "receipt_batch",
        [batch(&[0, 1, 3]), batch(&[0, 2]), later_batch(0), later_batch(1)].iter().map(encode),
    );
    write("extract", (0..4).map(|index| encode(&extract(index))));
    write(
        "release",
        (0..4).map(|index| encode(&ReleaseProof { voids: vec![VoidVotes::of_cancel(endorsement(index))] })),
    );
    write("signature", [encode(&(check.key, check.signature, check.digest))]);
    write("replay", [encode(&entries())]);
    write("statement", [serde_json::to_string(&statements()).unwrap()]);
    write("export", tallyline_fuzz::export::seeds());
    write_witness_link();
    write_wallet();
    let page = |(index, proof): (usize, &ProofFile)| FeedPage {
        named: None,
        fresh: false,
        undecided: Vec::new(),
        cursor: String::new(),
        more: false,
        caught_up_to: Timestamp::ZERO,
        horizon: None,
        extract: Base64(encode(&extract(index % 4))),
        proofs: vec![Base64(proof.encode(network()))],
        void: vec![Base64(encode(&VoidVotes::of_cancel(endorsement(index % 4))))],
    };
    write("feed_page", proofs().iter().enumerate().map(|proof| serde_json::to_string(&page(proof)).unwrap()));
}
