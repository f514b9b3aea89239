//! Statements, honest and edited.

use tallyline_audit::{Cut, Error, Fault, Progress, Statement, json, recheck, settle};
use tallyline_protocol::{Digest, Receipt};

use crate::transcript::{Transcript, named};

fn next(
    transcript: &Transcript,
    chain: &[Statement],
    cut: &Cut,
    receipts: &[Receipt],
) -> Result<Statement, Error> {
    let settlement = settle(transcript.network(), chain, (cut, receipts), transcript, &Progress::default())?;
    Ok(settlement.statement().clone())
}

fn check(transcript: &Transcript, chain: &[Statement]) -> Result<(), Error> {
    recheck(transcript.network(), chain, transcript, &Progress::default()).map(drop)
}

/// The second statement holds a payment by its receipt. The third's cut confirms that payment.
fn chain() -> (Transcript, Vec<Statement>) {
    let mut transcript = Transcript::busy(2);
    let mut chain = vec![next(&transcript, &[], &transcript.cut(), &[]).unwrap()];
    let late = transcript.sample.payment(2, 0, 0, 100);
    let bundle = transcript.submit(&[late], 0..4);
    let receipts = vec![transcript.sample.receipt(&bundle, 0); 2];
    chain.push(next(&transcript, &chain, &transcript.cut(), &receipts).unwrap());
    transcript.submit(&[late], [4]);
    transcript.confirm_more();
    chain.push(next(&transcript, &chain, &transcript.cut(), &receipts).unwrap());
    (transcript, chain)
}

#[test]
fn each_payment_is_settled_once() {
    let (transcript, chain) = chain();
    let figures = |statement: &Statement| {
        let nets: Vec<_> = statement.positions.iter().map(|position| position.net).collect();
        (statement.payments, statement.receipts.len(), nets)
    };
    let expected = [(4, 0, vec![-20, 14, 6]), (1, 1, vec![100, 0, -100]), (2, 0, vec![-10, 7, 3])];
    assert_eq!(chain.iter().map(figures).collect::<Vec<_>>(), expected);
    assert_eq!(chain[2].previous, Some(chain[1].hash));

    let file = tempfile::NamedTempFile::new().unwrap();
    json::write(file.path(), &chain).unwrap();
    check(&transcript, &json::read::<Vec<Statement>>(file.path()).unwrap()).unwrap();
}

#[test]
fn an_edited_statement_is_refused() {
    let (transcript, chain) = chain();
    let edited = |edit: fn(&mut Vec<Statement>)| {
        let mut chain = chain.clone();
        edit(&mut chain);
        match check(&transcript, &chain) {
            Err(Error::WrongStatement { number, field }) => (number, field),
            other => panic!("{other:?}"),
        }
    };
    assert_eq!(edited(|chain| chain[0].positions[1].net += 1), (0, "positions"));
    assert_eq!(edited(|chain| chain[2].payments += 1), (2, "payments"));
    assert_eq!(edited(|chain| chain[2].previous = None), (2, "previous"));
    assert_eq!(edited(|chain| chain[2].hash = Digest([0; 32])), (2, "hash"));
    assert_eq!(edited(|chain| chain[1].receipts.clear()), (1, "payments"));
    assert_eq!(edited(|chain| chain[2].receipts = chain[1].receipts.clone()), (2, "receipts"));
    assert_eq!(edited(|chain| chain[1].cut = chain[0].cut.clone()), (1, "hash"));
    assert_eq!(edited(|chain| drop(chain.remove(0))), (0, "number"));
}

#[test]
fn a_cut_must_extend_the_last() {
    let (mut transcript, chain) = chain();
    assert!(matches!(next(&transcript, &chain, &chain[1].cut, &[]), Err(Error::CutGoesBack(_))));
    assert_eq!(next(&transcript, &chain, &chain[2].cut, &[]).unwrap().payments, 0);

    transcript.logs[5].truncate(1);
    (0..5).for_each(|_| transcript.seal(5, Vec::new()));
    assert_eq!(named(next(&transcript, &chain, &transcript.cut(), &[])), (5, 1, Fault::OffTheCut));
}

#[test]
fn a_receipt_must_have_a_quorum() {
    let (transcript, chain) = chain();
    let mut short = chain[1].receipts[0].clone();
    short.0.parts[0].votes.pop();
    assert!(matches!(next(&transcript, &[], &chain[0].cut, &[short]), Err(Error::BadReceipt { .. })));
}
