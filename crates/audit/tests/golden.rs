//! Statements with every kind of content, for other languages to hash. `UPDATE_VECTORS=1` writes them again.

use tallyline_audit::{Cut, Hole, Position, Statement};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    BankIndex, Bundle, Digest, Gap, LostBody, Round, Sequence, Stamp, Term, ValidatorIndex, VoteProof,
};

#[test]
fn statements() {
    let sample = Sample::new(1, 1);
    let (network, large) = (&sample.network, 1 << 70);
    let positions = vec![
        Position { bank: BankIndex(0), paid: large, received: 1, net: 1 - large as i128 },
        Position { bank: BankIndex(1), paid: 1, received: large, net: large as i128 - 1 },
    ];
    let (hash, cut, receipts) = (Digest([7; 32]), Cut::empty(network), Vec::new());
    let plain = Statement {
        number: 0,
        hash,
        previous: None,
        payments: 300,
        payments_digest: hash,
        positions,
        until: None,
        cut,
        receipts,
    };

    let bundle = Bundle::new(network, vec![sample.payment(0, 1, 0, 5), sample.run_payment(1, 0, 0, 5)]);
    let old = sample.plain_bundle(&[sample.old_payment(2, 1, 0, 5)]);
    let mut seal = sample.record(0, None, Sample::EPOCH, vec![Stamp::all(bundle.root())]).seal;
    (seal.header.term, seal.header.gap) = (Term(2), Some(Gap { from: Sample::EPOCH, to: Sample::EPOCH }));
    let (validator, sequence, ids) = (ValidatorIndex(0), Sequence(0), bundle.ids().to_vec());
    let lost =
        LostBody { validator, term: Term(2), sequence, timestamp: Sample::EPOCH, bundle: bundle.root(), ids };
    let mut full = Statement { number: 1, previous: Some(hash), ..plain.clone() };
    full.cut.heads = vec![Some(seal), None];
    full.cut.losses = vec![lost.sign(network, &sample.validators[0])];
    full.cut.holes = [None, Some(seal)].map(|before| Hole { before, after: seal }).into();
    full.receipts =
        vec![sample.receipt(&bundle, 0), sample.receipt_in(&bundle, 1, Round(3)), sample.receipt(&old, 0)];
    let vote = &mut full.receipts[1].0.parts[0].votes[0];
    vote.term = Term(1);
    vote.ballot.say_no(0);
    vote.ballot.date_yes(1, Sample::EPOCH);
    let (previous, gap, path) = (seal.header.previous, seal.header.gap, bundle.place(1).path);
    vote.proof = VoteProof::Sealed { previous, gap, path, signature: seal.signature };

    let to_a_cut_off = Statement { until: Some(Sample::EPOCH), ..full.clone() };

    let line =
        |it: Statement| serde_json::to_string(&Statement { hash: it.content_hash(), ..it }).unwrap() + "\n";
    let (text, path) = (
        [plain, full, to_a_cut_off].map(line).concat(),
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/statements.jsonl"),
    );
    if std::env::var_os("UPDATE_VECTORS").is_some() {
        std::fs::write(path, &text).unwrap();
    }
    assert_eq!(std::fs::read_to_string(path).unwrap(), text);
}
