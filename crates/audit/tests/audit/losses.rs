//! What is left of a history that has lost bodies or records is still listed and settled.

use std::ops::Range;

use tallyline_audit::{
    Books, Cut, Error, Export, Fault, Flaw, Goal, Log, Progress, Records, Source, Wanted, listing,
};
use tallyline_protocol::{
    Body, Bundle, Fate, LostBody, PaymentId, ProofFile, Receipt, Sequence, Timestamp, ValidatorIndex,
};
use tempfile::tempdir;

use crate::transcript::Transcript;

/// A source that lacks these records of every log.
struct Holed<'a>(&'a Transcript, Range<u64>);

impl Source for Holed<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        let records = (from.0..).zip(self.0.records(validator, from)?);
        Ok(Box::new(
            records.map(|(at, record)| if self.1.contains(&at) { Err(Fault::Missing) } else { record }),
        ))
    }

    fn first_held(&self, _: ValidatorIndex, from: Sequence) -> Result<Option<Sequence>, Fault> {
        Ok(Some(if self.1.contains(&from.0) { Sequence(self.1.end) } else { from }))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        self.0.bodies(wanted)
    }
}

struct Down;

impl Source for Down {
    fn records(&self, _: ValidatorIndex, _: Sequence) -> Result<Records<'_>, Fault> {
        Err(Fault::Unavailable("down".into()))
    }

    fn bodies(&self, _: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        Err(Fault::Unavailable("down".into()))
    }
}

fn extend(export: &mut Export, transcript: &Transcript, sources: &[&dyn Source]) -> Result<Vec<Flaw>, Error> {
    export.extend(transcript.network(), sources, Goal::Newest, &Progress::default())
}

/// Each of `voters` stamps the bundle, and later says that it has lost it.
pub fn stamp_and_lose(transcript: &mut Transcript, bundle: &Bundle, voters: impl IntoIterator<Item = u16>) {
    for voter in voters {
        transcript.submit(bundle.payments(), [voter]);
        let lost = LostBody {
            validator: ValidatorIndex(voter),
            term: tallyline_protocol::Term::FIRST,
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

#[test]
fn a_payment_with_lost_votes_is_asked_about_whether_or_not_one_vote_is_left() {
    for last_voter in [None, Some(5)] {
        let mut transcript = Transcript::new(6);
        let sample = transcript.sample.clone();
        let paid = transcript.bundle(&[sample.payment(0, 2, 0, 10), sample.payment(1, 2, 0, 10)]);
        stamp_and_lose(&mut transcript, &paid, 0..5);
        if let Some(voter) = last_voter {
            transcript.submit(&paid.payments()[..1], [voter]);
        }
        let (id, cut, mut books) = (paid.ids()[0], transcript.cut(), Books::temporary(&sample.network));
        assert!(settle(&mut books, &transcript, &cut, &[]).1.contains(&id), "{last_voter:?}");
        let asked = transcript.audit().short_of_hidden_votes(&sample.network, &cut).unwrap();
        assert!(asked.contains(&id), "{last_voter:?}");
    }
}

#[test]
fn each_extension_gets_past_more_lost_bodies_even_one_that_fails() {
    let (mut transcript, folder) = (Transcript::new(6), tempdir().unwrap());
    for offset in 0..3 {
        let bundle = transcript.bundle(&[transcript.sample.payment(7, 1, offset, 1)]);
        stamp_and_lose(&mut transcript, &bundle, 4..6);
    }
    transcript.confirm_more();
    let mut export = Export::open_or_create(transcript.network(), folder.path()).unwrap();
    export.max_lost_payments = 5;
    let outcomes = [(); 3].map(|()| extend(&mut export, &transcript, &[&transcript]).ok());
    assert_eq!(outcomes, [None, None, Some(Vec::new())]);
    assert_eq!(*export.cut(), transcript.cut());
}

#[test]
fn a_hole_is_skipped_only_on_the_operators_word_and_only_as_far_as_every_source_lacks() {
    let (transcript, folder) = (Transcript::busy(8), tempdir().unwrap());
    let (wide, narrow) = (Holed(&transcript, 2..6), Holed(&transcript, 2..4));
    let mut export = Export::open_or_create(transcript.network(), folder.path()).unwrap();
    assert!(matches!(extend(&mut export, &transcript, &[&wide, &narrow]), Err(Error::TooFewLogs { .. })));
    export.skip_lost_history = true;
    assert!(extend(&mut export, &transcript, &[&wide, &Down]).is_err(), "silence is no proof of loss");
    assert_eq!(extend(&mut export, &transcript, &[&wide, &narrow]).unwrap(), []);
    let cut = export.cut().clone();
    assert_eq!(Vec::from_iter(cut.holes.iter().map(|it| it.sequences())), vec![Sequence(2)..Sequence(4); 6]);

    // Whoever has the missing records, or copies the cut from anywhere, comes to the same log.
    let log = Log::at(transcript.network(), &cut, &export, &Progress::default()).unwrap();
    assert_eq!(log.count(Fate::Confirmed), 12);
    assert!(log.past_perfect() < transcript.logs[0][2].seal.header.timestamp);
    assert_eq!(transcript.audit_at(&cut).unwrap(), log);
    for source in [&export as &dyn Source, &narrow, &transcript] {
        let folder = tempdir().unwrap();
        let mut copy = Export::open_or_create(transcript.network(), folder.path()).unwrap();
        copy.extend(transcript.network(), &[source], Goal::Cut(&cut), &Progress::default()).unwrap();
        assert_eq!(Log::at(transcript.network(), &cut, &copy, &Progress::default()).unwrap(), log);
    }
}

#[test]
fn statements_go_on_after_holes_and_a_payment_in_one_is_settled_once_by_its_receipt() {
    let (mut transcript, folder) = (Transcript::new(6), tempdir().unwrap());
    let (mut chain, mut receipts) = (Vec::new(), Vec::new());
    for round in 0..3 {
        let lost = transcript.submit(&[transcript.sample.payment(7, 1, round, 1)], 0..6);
        receipts.push(transcript.sample.receipt(&lost, 0));
        transcript.confirm_more();
        let mut export = Export::open_or_create(transcript.network(), folder.path()).unwrap();
        export.skip_lost_history = true;
        extend(&mut export, &transcript, &[&Holed(&transcript, 2 * round..2 * round + 1)]).unwrap();
        let (books, _) = transcript.recheck(&chain).unwrap();
        let offered = &receipts[..round as usize];
        let settlement = books.draw_up((export.cut(), offered), &export, &Progress::default(), None).unwrap();
        chain.push(settlement.statement().clone());
    }
    // A bank that has every record keeps to the holes that the statements name.
    chain.push(transcript.settle(&chain, &transcript.cut(), &receipts).unwrap());
    let figures = chain.iter().map(|statement| (statement.payments, statement.cut.holes.len()));
    assert_eq!(Vec::from_iter(figures), [(2, 6), (3, 12), (3, 18), (1, 18)]);
    for [previous, next] in chain.array_windows() {
        next.verify(transcript.network()).unwrap();
        next.verify_follows(transcript.network(), previous).unwrap();
    }
}

#[test]
fn a_head_does_not_stand_in_for_a_vote_that_may_lie_in_a_hole() {
    let mut transcript = Transcript::busy(1);
    let payment = transcript.sample.payment(7, 1, 0, 1);
    transcript.submit(&[payment], 0..6);
    transcript.clock = Timestamp(transcript.clock.0 + 1_000_000);
    transcript.confirm_more();
    let mut cut = transcript.cut();
    let hole = |log: &Vec<tallyline_protocol::Record>| tallyline_audit::Hole {
        before: Some(log[0].seal),
        after: log[2].seal,
    };
    cut.holes = transcript.logs[..5].iter().map(hole).collect();
    let entry = |log: Log| log.entry(&payment.id(transcript.network())).unwrap().unwrap();
    let (holed, truth) = (entry(transcript.audit_at(&cut).unwrap()), entry(transcript.audit()));
    assert_eq!((holed.state, holed.votes), (Fate::Pending, 1));
    assert!(holed.sway.min <= truth.sway.min);

    cut.holes.swap(0, 1);
    assert!(matches!(transcript.audit_at(&cut), Err(Error::MisshapenCut)));
}
