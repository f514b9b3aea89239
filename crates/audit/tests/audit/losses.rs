//! What is left of a history that has lost bodies or records is still listed and settled.

use tallyline_audit::{Books, Cut, Progress, listing};
use tallyline_protocol::{Bundle, LostBody, PaymentId, ProofFile, Receipt, Sequence, ValidatorIndex};

use crate::transcript::Transcript;

/// Each of `voters` stamps the bundle, and later says that it has lost it.
fn stamp_and_lose(transcript: &mut Transcript, bundle: &Bundle, voters: impl IntoIterator<Item = u16>) {
    for voter in voters {
        transcript.submit(bundle.payments(), [voter]);
        let lost = LostBody {
            validator: ValidatorIndex(voter),
            sequence: Sequence(transcript.logs[usize::from(voter)].len() as u64 - 1),
            timestamp: transcript.clock,
            bundle: bundle.root(),
            ids: bundle.ids().to_vec(),
        };
        transcript
            .losses
            .push(lost.sign(transcript.network(), &transcript.sample.validators[usize::from(voter)]));
    }
    transcript.bodies.remove(&bundle.root());
}

/// Enters the next statement, and returns how many payments it holds and which were asked about.
fn settle(books: &mut Books, transcript: &Transcript, cut: &Cut, found: &[Receipt]) -> (u64, Vec<PaymentId>) {
    let mut asked = Vec::new();
    let inquiry = &mut |ids: &[PaymentId]| {
        asked.extend(ids);
        found.iter().cloned().map(ProofFile::Receipt).collect()
    };
    let settlement = books.draw_up((cut, &[]), transcript, &Progress::default(), Some(inquiry)).unwrap();
    let payments = settlement.statement().payments;
    books.enter(settlement).unwrap();
    (payments, asked)
}

#[test]
fn a_payment_whose_every_body_is_lost_is_listed_asked_about_and_settled_once() {
    let mut transcript = Transcript::new(6);
    let sample = transcript.sample.clone();
    let [paid, invented] = [0, 1].map(|payer| transcript.bundle(&[sample.payment(payer, 2, 0, 10)]));
    let (id, receipt) = (paid.ids()[0], [sample.receipt(&paid, 0)]);
    let mut books = Books::temporary(&sample.network);
    let mut settle =
        |transcript: &Transcript, found| settle(&mut books, transcript, &transcript.cut(), found);

    stamp_and_lose(&mut transcript, &invented, [5]);
    stamp_and_lose(&mut transcript, &paid, [0]);
    assert_eq!(settle(&transcript, &[]), (0, vec![]), "a liar alone causes no question");
    stamp_and_lose(&mut transcript, &paid, [1]);
    assert_eq!(settle(&transcript, &[]), (0, vec![id]));
    assert_eq!(settle(&transcript, &receipt), (1, vec![id]));
    stamp_and_lose(&mut transcript, &paid, 2..5);
    assert_eq!(settle(&transcript, &receipt), (0, vec![]));

    let mut lines = Vec::new();
    listing::json_lines(&transcript.audit(), &mut lines).unwrap();
    let mut rows = serde_json::Deserializer::from_slice(&lines).into_iter::<serde_json::Value>();
    assert!(rows.any(|row| row.unwrap() == serde_json::json!({"id": id, "state": "lost"})));
}
