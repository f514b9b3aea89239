//! Statements, honest and edited.

use std::time::Duration;

use tallyline_audit::{Error, Fault, Statement, json};
use tallyline_protocol::{Digest, Domain, Fate};

use crate::transcript::{Transcript, named};

/// The second statement holds a payment by its receipt. The third's cut confirms that payment.
fn chain() -> (Transcript, Vec<Statement>) {
    let mut transcript = Transcript::busy(2);
    let mut chain = vec![transcript.settle(&[], &transcript.cut(), &[]).unwrap()];
    let late = transcript.sample.payment(2, 0, 0, 100);
    let bundle = transcript.submit(&[late], 0..4);
    let receipts = vec![transcript.sample.receipt(&bundle, 0); 2];
    chain.push(transcript.settle(&chain, &transcript.cut(), &receipts).unwrap());
    transcript.submit(&[late], [4]);
    transcript.confirm_more();
    chain.push(transcript.settle(&chain, &transcript.cut(), &receipts).unwrap());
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
    transcript.recheck(&json::read::<Vec<Statement>>(file.path()).unwrap()).unwrap();
}

#[test]
fn an_audit_with_the_statements_receipts_confirms_just_what_they_settle() {
    let (mut transcript, mut chain) = chain();
    // No honest validator is left to vote for the first, and no log shows the second.
    let [blocked, unlogged] = [3, 4].map(|payer| transcript.sample.payment(payer, 0, 0, 5));
    let bundles = [transcript.submit(&[blocked], 0..4), transcript.bundle(&[unlogged])];
    transcript.submit(&[transcript.sample.payment(3, 1, 0, 5)], [4]);
    let receipts = bundles.map(|bundle| transcript.sample.receipt(&bundle, 0));
    chain.push(transcript.settle(&chain, &transcript.cut(), &receipts).unwrap());

    let mut log = transcript.audit();
    let receipts = chain.iter().flat_map(|statement| statement.receipts.clone()).map(Ok);
    assert_eq!(log.add_receipts(transcript.network(), receipts).unwrap(), 2);
    let confirmed =
        log.entries().map(Result::unwrap).filter(|it| it.state == Fate::Confirmed).map(|it| it.id);
    let mut settled = transcript.recheck(&chain).unwrap().1.concat();
    settled.sort();
    assert_eq!(Vec::from_iter(confirmed), settled);
    let counts = [Fate::Confirmed, Fate::Pending, Fate::Contested, Fate::Dead].map(|it| log.count(it));
    assert_eq!((counts, log.digest()), ([9, 1, 0, 0], transcript.audit().digest()));

    let mut short = chain[1].receipts[0].clone();
    short.0.parts[0].votes.pop();
    assert!(matches!(log.add_receipts(transcript.network(), [Ok(short)]), Err(Error::BadReceipt { .. })));
}

#[test]
fn a_receipt_is_looked_for_only_where_liars_could_long_have_hidden_the_missing_votes() {
    let mut transcript = Transcript::busy(2);
    let [pending, contested, scant, young] =
        [3, 4, 5, 6].map(|payer| transcript.sample.payment(payer, 0, 0, 5));
    transcript.submit(&[pending, contested], 0..4);
    transcript.submit(&[transcript.sample.payment(4, 1, 0, 5)], 4..6);
    transcript.submit(&[scant], 0..3);
    transcript.clock = transcript.clock + Duration::from_secs(11);
    transcript.submit(&[young], 0..4);
    transcript.confirm_more();
    let mut expected = [pending, contested].map(|it| it.id(transcript.network()));
    expected.sort();
    assert_eq!(
        transcript.audit().short_of_hidden_votes(transcript.network(), &transcript.cut()).unwrap(),
        expected
    );
}

#[test]
fn an_edited_statement_is_refused() {
    let (transcript, chain) = chain();
    let edited = |edit: fn(&mut Vec<Statement>)| {
        let mut chain = chain.clone();
        edit(&mut chain);
        match transcript.recheck(&chain).map(drop) {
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
    assert!(matches!(transcript.settle(&chain, &chain[1].cut, &[]), Err(Error::CutGoesBack(_))));
    assert_eq!(transcript.settle(&chain, &chain[2].cut, &[]).unwrap().payments, 0);

    transcript.logs[5].truncate(1);
    (0..5).for_each(|_| transcript.seal(5, Vec::new()));
    assert_eq!(named(transcript.settle(&chain, &transcript.cut(), &[])), (5, 1, Fault::OtherBranch));
}

#[test]
fn a_receipt_must_have_a_quorum() {
    let (transcript, chain) = chain();
    let mut short = chain[1].receipts[0].clone();
    short.0.parts[0].votes.pop();
    assert!(matches!(transcript.settle(&[], &chain[0].cut, &[short]), Err(Error::BadReceipt { .. })));
}

#[test]
fn the_digest_of_payments_is_that_of_their_list() {
    let (transcript, chain) = chain();
    let payments = transcript.recheck(&chain).unwrap().1;
    assert_eq!(chain[0].payments_digest, Domain::Statement.hash(&("payments", &payments[0])));
}

#[test]
fn what_needs_no_log_is_checked_even_if_the_hash_is_mended() {
    let (transcript, chain) = chain();
    let network = transcript.network();
    chain.iter().for_each(|statement| statement.verify(network).unwrap());
    let complaint = |number: usize, edit: fn(&mut Statement)| {
        let mut statement = chain[number].clone();
        edit(&mut statement);
        assert!(statement.verify(network).is_err());
        statement.hash = statement.content_hash();
        statement.verify(network).map_or_else(|error| error.to_string(), |()| "none".into())
    };
    assert!(complaint(0, |it| it.number = 1).contains("predecessor"));
    assert!(complaint(0, |it| it.positions.swap(0, 1)).contains("each bank"));
    assert!(complaint(0, |it| it.positions[0].net = i128::MIN).contains("received less paid"));
    assert!(complaint(0, |it| (it.positions[0].paid, it.positions[0].net) = (21, -21)).contains("zero"));
    assert!(complaint(0, |it| it.payments = 0).contains("so few"));
    assert!(
        complaint(0, |it| it.cut.heads[3].as_mut().unwrap().header.timestamp.0 += 1).contains("validator 3")
    );
    assert!(complaint(1, |it| drop(it.receipts[0].0.parts[0].votes.pop())).contains("proves nothing"));
    assert!(complaint(1, |it| it.receipts.push(it.receipts[0].clone())).contains("repeated"));
    assert!(complaint(1, |it| it.payments_digest.0[0] ^= 1).contains("only its receipts"));
    assert_eq!(complaint(0, |it| it.payments += 1), "none", "only the log shows this");

    chain[2].verify_follows(network, &chain[1]).unwrap();
    assert!(chain[2].verify_follows(network, &chain[0]).is_err());
    let behind = Statement { cut: chain[0].cut.clone(), ..chain[2].clone() };
    assert!(matches!(behind.verify_follows(network, &chain[1]), Err(Error::CutGoesBack(_))));
}
