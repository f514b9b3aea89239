//! Books that are kept on disk between statements, and histories too large for the buffers.

use std::collections::HashMap;
use std::path::Path;

use tallyline_audit::{Books, Export, Fault, Goal, Inquiry, Log, Progress, Source, Statement};
use tallyline_protocol::{
    Choice, DeathProof, Endorsement, Fate, Offset, Part, PaymentId, ProofFile, Receipt, Round, Terms,
};
use tempfile::tempdir;

use crate::transcript::{Transcript, named, stamp};

/// One settlement, as a process of its own would make it.
fn settle(
    transcript: &Transcript,
    source: &dyn Source,
    folder: &Path,
    inquiry: Option<Inquiry>,
) -> Statement {
    let mut books = Books::open(transcript.network(), &folder.join("index"));
    let settlement = books.draw_up((&transcript.cut(), &[]), source, &Progress::default(), inquiry).unwrap();
    let statement = settlement.statement().clone();
    books.enter(settlement).unwrap();
    statement
}

#[test]
fn a_statement_needs_nothing_old_and_still_settles_an_old_payment_once() {
    let (mut transcript, folder) = (Transcript::busy(3), tempdir().unwrap());
    let [early, slow] = [5, 6].map(|payer| transcript.sample.payment(payer, 0, 0, 10));
    transcript.submit(&[early], 0..5);
    transcript.submit(&[slow], 0..2);
    let mut chain = vec![settle(&transcript, &transcript, folder.path(), None)];

    // A second vote of one validator, a third and fourth, a whole new quorum for what is settled, and the fifth.
    for (payments, voters) in
        [(&[slow][..], 1..4), (&[early, early], 0..6), (&[early, slow], 5..6), (&[slow], 4..5)]
    {
        let mut new = transcript.clone();
        let bundle = transcript.submit(payments, voters);
        new.logs.iter_mut().flatten().for_each(|record| record.seal.signature.0[0] ^= 1);
        new.logs
            .iter_mut()
            .zip(&transcript.logs)
            .for_each(|(log, all)| log.extend_from_slice(&all[log.len()..]));
        new.bodies = [(bundle.root(), bundle.body().clone())].into();
        chain.push(settle(&transcript, &new, folder.path(), None));
    }
    assert_eq!(Vec::from_iter(chain.iter().map(|statement| statement.payments)), [7, 0, 0, 1, 0]);
    transcript.recheck(&chain).unwrap();
}

#[test]
fn a_statement_that_was_drawn_up_and_lost_leaves_no_trace() {
    let (mut transcript, folder) = (Transcript::busy(1), tempdir().unwrap());
    let first = settle(&transcript, &transcript, folder.path(), None);
    transcript.confirm_more();
    let books = Books::open(transcript.network(), &folder.path().join("index"));
    books.draw_up((&transcript.cut(), &[]), &transcript, &Progress::default(), None).unwrap();
    drop(books);
    transcript.confirm_more();
    let second = settle(&transcript, &transcript, folder.path(), None);
    assert_eq!(second, transcript.settle(&[first], &transcript.cut(), &[]).unwrap());
}

/// Readers and archives count such a log, since nothing can convict its validator.
#[test]
fn a_log_counts_whatever_its_first_record_names_as_its_predecessor() {
    let mut transcript = Transcript::new(6);
    transcript.seal(5, Vec::new());
    let mut header = transcript.logs[5][0].seal.header;
    header.previous.0[0] = 1;
    transcript.logs[5][0].seal = header.sign(transcript.network(), &transcript.sample.validators[5]);
    transcript.submit(&[transcript.sample.payment(0, 1, 0, 10)], 1..6);
    assert_eq!(transcript.audit().count(tallyline_protocol::Fate::Confirmed), 1);
}

#[test]
fn books_do_not_follow_a_validator_onto_another_branch() {
    let mut transcript = Transcript::busy(2);
    let honest = transcript.clone();
    let (books, _) = honest.recheck(&[honest.settle(&[], &honest.cut(), &[]).unwrap()]).unwrap();
    let next =
        |forked: &Transcript| named(books.draw_up((&forked.cut(), &[]), forked, &Progress::default(), None));
    transcript.logs[4].pop();
    transcript.seal(4, Vec::new());
    assert_eq!(next(&transcript), (4, 1, Fault::OtherBranch));
    transcript.confirm_more();
    assert!(matches!(next(&transcript), (4, 2, Fault::BrokenLink(_))));
}

#[test]
fn a_stuck_payment_is_asked_about_until_it_is_settled_or_proved_dead() {
    let (mut transcript, folder) = (Transcript::new(6), tempdir().unwrap());
    let sample = transcript.sample.clone();
    let hidden = transcript.submit(&[sample.payment(0, 1, 0, 10)], 0..4);
    let loser = transcript.submit(&[sample.payment(1, 2, 0, 10)], 0..3);
    let winner = transcript.submit(&[sample.payment(1, 3, 0, 10)], 3..6);
    let receipt = ProofFile::Receipt(sample.receipt(&hidden, 0));
    let death = |voters| {
        ProofFile::Death(DeathProof::with_noes(
            loser.payments()[0],
            vec![sample.part(&loser, 0, Round(1), Choice::No, voters)],
            Vec::new(),
        ))
    };
    let mut chain = Vec::new();
    let mut asked = |wait_us: u64, answers: Vec<ProofFile>| {
        transcript.clock.0 += wait_us;
        (0..6).for_each(|validator| transcript.seal(validator, Vec::new()));
        let mut asked = Vec::<PaymentId>::new();
        let inquiry = &mut |ids: &[PaymentId]| {
            asked.extend(ids);
            answers.clone()
        };
        chain.push(settle(&transcript, &transcript, folder.path(), Some(inquiry)));
        [&hidden, &loser, &winner].map(|bundle| asked.contains(&bundle.ids()[0]))
    };
    assert_eq!(asked(0, Vec::new()), [false; 3], "they may be on their way");
    assert_eq!(asked(2_000_000, vec![death(2..6)]), [true; 3]);
    assert_eq!(asked(0, vec![death(1..6)]), [true; 3], "a false proof is not believed");
    assert_eq!(asked(0, vec![receipt.clone()]), [true, false, true]);
    assert_eq!(asked(0, vec![receipt]), [false, false, true]);
    assert_eq!(Vec::from_iter(chain.iter().map(|statement| statement.payments)), [0, 0, 0, 1, 0]);
    transcript.recheck(&chain).unwrap();
}

/// Moves every head on, settles, and returns the payments that were asked about.
fn ask(
    transcript: &mut Transcript,
    folder: &Path,
    answer: impl Fn(&PaymentId) -> Option<ProofFile>,
) -> Vec<PaymentId> {
    transcript.clock.0 += 2_000_000;
    (0..6).for_each(|validator| transcript.seal(validator, Vec::new()));
    let mut asked = Vec::new();
    let inquiry = &mut |ids: &[PaymentId]| {
        asked.extend(ids);
        ids.iter().filter_map(&answer).collect()
    };
    settle(transcript, transcript, folder, Some(inquiry));
    asked
}

#[test]
fn a_payment_that_stays_stuck_is_asked_about_less_and_less_but_never_forgotten() {
    let (mut transcript, folder) = (Transcript::new(6), tempdir().unwrap());
    transcript.submit(&[transcript.sample.payment(0, 1, 0, 10)], 0..4);
    let asked_at = (0..40).filter(|_| !ask(&mut transcript, folder.path(), |_| None).is_empty());
    assert_eq!(Vec::from_iter(asked_at), [0, 1, 2, 3, 4, 5, 6, 7, 8, 10, 12, 15, 18, 22, 27, 33]);
}

/// Each statement has room for 8,192 receipts, and a payer who can make that many can also choose their ids.
#[test]
fn a_stream_of_receipts_with_low_ids_does_not_keep_another_out_of_every_statement() {
    let (mut transcript, folder) = (Transcript::new(6), tempdir().unwrap());
    let (sample, mut receipts) = (transcript.sample.clone(), HashMap::new());
    let (terms, key) = (sample.terms(0, 1, 0, 1), sample.wallet(0));
    let all = (0..).map(|offset| Terms { offset: Offset(offset), ..terms });
    let honest = all.clone().find(|terms| terms.id(&sample.network).0[0] == 255).unwrap();
    let mut low = all.filter(|terms| terms.id(&sample.network).0[0] < 255);
    let mut asked = Vec::new();
    for first in [Some(honest), None] {
        let payments: Vec<_> =
            low.by_ref().take(8192).chain(first).map(|it| it.sign(&sample.network, &key)).collect();
        for payments in payments.chunks(1024) {
            let bundle = transcript.submit(payments, 0..4);
            let whole = sample.receipt(&bundle, 0);
            for (index, (&id, &payment)) in bundle.ids().iter().zip(payments).enumerate() {
                let part = Part { place: bundle.place(index), ..whole.0.parts[0].clone() };
                receipts.insert(id, Receipt(Endorsement { payment, parts: vec![part] }));
            }
        }
        asked = ask(&mut transcript, folder.path(), |id| Some(ProofFile::Receipt(receipts[id].clone())));
    }
    assert!(asked.contains(&honest.id(&sample.network)));
}

/// More bundles than an export indexes in memory, and more payments than temporary books hold there.
#[test]
fn a_long_history_goes_through_every_index_and_survives_their_loss() {
    let (mut transcript, folder) = (Transcript::new(1), tempdir().unwrap());
    let (network, folder) = (&transcript.network().clone(), folder.path());
    let (terms, key) = (transcript.sample.terms(0, 1, 0, 1), transcript.sample.wallet(0));
    let (log, mut chain) = (folder.join("log"), Vec::new());
    for (part, seals) in [0..34, 34..35, 35..36].into_iter().enumerate() {
        for seal in seals {
            // Each seal stamps the first payment again.
            let offsets = (1000 * seal + 1..=1000 * seal + 1000).chain([0]).map(Offset);
            let payments = offsets.map(|offset| Terms { offset, ..terms }.sign(network, &key));
            let stamps = payments.map(|payment| stamp(&transcript.bundle(&[payment]), [])).collect();
            transcript.seal(0, stamps);
        }
        if part == 2 {
            std::fs::write(log.join("index/bookmarks"), [1, 0, 1, 34, 9]).unwrap();
            for file in std::fs::read_dir(log.join("index/bodies")).unwrap() {
                std::fs::write(file.unwrap().path(), "rubbish").unwrap();
            }
        }
        let mut export = Export::open_or_create(network, &log).unwrap();
        export.extend(network, &[&transcript], Goal::Newest, &Progress::default()).unwrap();
        chain.push(settle(&transcript, &export, folder, None));
    }
    assert_eq!(Vec::from_iter(chain.iter().map(|statement| statement.payments)), [34_001, 1000, 1000]);
    transcript.recheck(&chain).unwrap();

    let export = Export::open(network, &log).unwrap();
    let log = Log::at(network, export.cut(), &export, &Progress::default()).unwrap();
    assert_eq!(log.count(Fate::Confirmed), 36_001);
}

#[test]
fn books_that_were_made_in_another_folder_are_not_believed() {
    let (transcript, [theirs, ours]) = (Transcript::busy(3), [(); 2].map(|()| tempdir().unwrap()));
    let statement = settle(&transcript, &transcript, theirs.path(), None);
    let [theirs, ours] = [&theirs, &ours].map(|folder| folder.path().join("index"));
    std::fs::create_dir(&ours).unwrap();
    for file in theirs.read_dir().unwrap().map(Result::unwrap) {
        std::fs::copy(file.path(), ours.join(file.file_name())).unwrap();
    }
    let last = [theirs, ours].map(|folder| Books::open(transcript.network(), &folder).last());
    assert_eq!(last, [Some((0, statement.hash)), None]);
}
