//! Statements up to a time, where a log's dates are false or its end is unknown.

use std::time::Duration;

use tallyline_audit::{Books, CutOff, Error, Export, Goal, LeftOver, Progress};
use tallyline_protocol::{
    Bundle, Choice, Endorsement, Kind, Part, PaymentId, ProofFile, Receipt, Record, Round, Terms, Timestamp,
    ValidatorIndex, Vote,
};
use tempfile::tempdir;

use crate::exports::extend;
use crate::losses::stamp_and_lose;
use crate::rounds::vote;
use crate::transcript::{Transcript, stamp};

const MINUTE: Duration = Duration::from_secs(60);
const YEAR: Duration = Duration::from_hours(365 * 24);

/// Lets a minute pass in these logs, and returns a time just before its end.
fn pass_time(transcript: &mut Transcript, logs: impl IntoIterator<Item = u16>) -> Timestamp {
    let time = transcript.clock + MINUTE;
    transcript.clock = time;
    logs.into_iter().for_each(|validator| transcript.seal(validator, Vec::new()));
    time
}

/// Of the bundle's first payment, from all the votes that the logs have.
fn receipt(transcript: &Transcript, bundle: &Bundle) -> ProofFile {
    receipt_from(transcript, bundle, |record| record.stamps == [stamp(bundle, [])])
}

fn receipt_from(transcript: &Transcript, bundle: &Bundle, is_a_vote: impl Fn(&&Record) -> bool) -> ProofFile {
    let records = transcript.logs.iter().flatten().filter(is_a_vote);
    let votes = records.map(|record| {
        let (it, sample) = (record.seal.header, &transcript.sample);
        let key = &sample.validators[it.validator.as_usize()];
        Vote::sign(&sample.network, key, (it.validator, it.sequence, it.timestamp), &record.stamps[0])
    });
    let parts = vec![Part { place: bundle.place(0), votes: votes.collect() }];
    ProofFile::Receipt(Receipt(Endorsement { payment: bundle.payments()[0], parts }))
}

/// Enters a statement, and returns how many payments it holds.
fn settle(
    books: &mut Books,
    transcript: &Transcript,
    time: Timestamp,
    archived: &[ProofFile],
) -> Result<(u64, LeftOver), Error> {
    let (network, folder) = (transcript.network(), tempdir().unwrap());
    extend(network, folder.path(), &[transcript], Goal::Newest)?;
    let export = Export::open(network, folder.path())?;
    let (cut, cut_off) = (export.cut_before(time, &books.cut())?, CutOff::new(network, time, export.cut()));
    let inquiry = &mut |_: &[PaymentId]| archived.to_vec();
    let settlement =
        books.draw_up_until(Some(cut_off), (&cut, &[]), &export, &Progress::default(), Some(inquiry))?;
    let outcome = (settlement.statement().payments, settlement.left_over().clone());
    books.enter(settlement).map(|()| outcome)
}

/// A payment whose quorum needs the votes of the first `leapt` validators, whose clocks are so far ahead.
fn postdated(leapt: u16, ahead: Duration) -> (Transcript, Bundle) {
    let mut transcript = Transcript::new(6);
    let payments = [transcript.sample.payment(0, 1, 0, 777)];
    let (bundle, now) = (transcript.submit(&payments, leapt..5), transcript.clock);
    transcript.clock = now + ahead;
    transcript.submit(&payments, 0..leapt);
    transcript.clock = now;
    (transcript, bundle)
}

#[test]
fn a_payment_with_a_hidden_vote_is_settled_once_the_logs_confirm_it_whoever_has_its_receipt() {
    let mut transcript = Transcript::new(6);
    let payments = [transcript.sample.payment(0, 1, 0, 777)];
    let bundle = transcript.submit(&payments, 0..5);
    let archived = [receipt(&transcript, &bundle)];
    transcript.logs[4].pop();
    let first = pass_time(&mut transcript, 0..6);
    transcript.submit(&payments, [5]);
    let second = pass_time(&mut transcript, 0..6);
    for archived in [&archived[..], &[]] {
        let mut books = Books::temporary(transcript.network());
        let (payments, left_over) = settle(&mut books, &transcript, first, archived).unwrap();
        assert_eq!((payments, left_over.late.len()), (0, archived.len()));
        assert_eq!(settle(&mut books, &transcript, second, archived).unwrap().0, 1);
    }
}

#[test]
fn a_cut_off_is_refused_once_if_lost_votes_could_complete_a_quorum() {
    for (voters, losers, is_refused) in
        [(0..4, 4..5, true), (0..3, 3..4, false), (0..0, 0..5, true), (0..5, 5..6, false)]
    {
        let mut transcript = Transcript::new(6);
        let [payment, beside] = [0, 2].map(|payer| transcript.sample.payment(payer, 1, 0, 777));
        transcript.submit(&[payment], voters.clone());
        let lost = transcript.bundle(&[payment, beside]);
        stamp_and_lose(&mut transcript, &lost, losers);
        let (time, network) = (pass_time(&mut transcript, 0..6), transcript.network().clone());
        let mut books = Books::temporary(&network);
        let outcome = settle(&mut books, &transcript, time, &[]);
        assert_eq!(matches!(outcome, Err(Error::LostAtCutOff { .. })), is_refused, "{voters:?}: {outcome:?}");
        if is_refused {
            let agreed = books.draw_up((&transcript.cut(), &[]), &transcript, &Progress::default(), None);
            books.enter(agreed.unwrap()).unwrap();
        }
        let time = pass_time(&mut transcript, 0..6);
        settle(&mut books, &transcript, time, &[]).unwrap();
    }
}

#[test]
fn a_hidden_vote_in_the_last_second_changes_no_cut_off() {
    let mut transcript = Transcript::new(6);
    pass_time(&mut transcript, 0..6);
    let payments = [transcript.sample.payment(0, 1, 0, 777)];
    let bundle = transcript.submit(&payments, 0..5);
    let archived = [receipt(&transcript, &bundle)];
    transcript.logs[4].pop();
    let first = transcript.clock + Duration::from_millis(100);
    pass_time(&mut transcript, 0..6);
    transcript.submit(&payments, [5]);
    let times = [first, pass_time(&mut transcript, 0..6), pass_time(&mut transcript, 0..6)];
    for archived in [&archived[..], &[]] {
        let mut books = Books::temporary(transcript.network());
        assert_eq!(times.map(|time| settle(&mut books, &transcript, time, archived).unwrap().0), [0, 1, 0]);
    }
}

#[test]
fn a_bank_that_lacks_the_end_of_a_log_gets_the_same_hashes() {
    let mut transcript = Transcript::new(6);
    transcript.submit(&[transcript.sample.payment(0, 1, 0, 777)], 0..6);
    let known = transcript.logs[5].len();
    let [_, first] = [(); 2].map(|()| pass_time(&mut transcript, 0..6));
    let mut partial = transcript.clone();
    partial.logs[5].truncate(known);
    transcript.submit(&[transcript.sample.payment(1, 0, 0, 40)], 0..6);
    let second = pass_time(&mut transcript, 0..6);
    let [early, late] = [&partial, &transcript].map(|at_first| {
        let mut books = Books::temporary(transcript.network());
        [(at_first, first), (&transcript, second)].map(|(source, time)| {
            assert_eq!(settle(&mut books, source, time, &[]).unwrap().0, 1);
            books.last()
        })
    });
    assert_eq!(early, late);
}

#[test]
fn a_payment_that_needs_a_leapt_vote_is_not_left_out_for_want_of_an_archive() {
    let (mut transcript, bundle) = postdated(1, YEAR);
    let time = pass_time(&mut transcript, 1..6);
    transcript.clock = time + 61 * MINUTE;
    pass_time(&mut transcript, 1..6);
    let refused = settle(&mut Books::temporary(transcript.network()), &transcript, time, &[]);
    assert!(matches!(refused, Err(Error::UnprovedAtCutOff(id)) if id == bundle.ids()[0]), "{refused:?}");
}

#[test]
fn a_vote_that_is_dated_next_year_keeps_no_payment_out_of_its_statement() {
    for leapt in [1, 2] {
        let (mut transcript, bundle) = postdated(leapt, YEAR);
        let times = [(); 2].map(|()| pass_time(&mut transcript, leapt..6));
        let (mut books, archived) = (Books::temporary(transcript.network()), [receipt(&transcript, &bundle)]);
        assert_eq!(times.map(|time| settle(&mut books, &transcript, time, &archived).unwrap().0), [1, 0]);
        let rest = books.draw_up((&transcript.cut(), &[]), &transcript, &Progress::default(), None).unwrap();
        assert_eq!(rest.statement().payments, 0);
    }
}

#[test]
fn a_late_vote_in_a_receipt_does_not_hide_the_vote_of_a_log_that_has_leapt() {
    for has_voted in [true, false] {
        let mut transcript = Transcript::new(6);
        let payments = [transcript.sample.payment(0, 1, 0, 777)];
        let bundle = transcript.submit(&payments, 1..5);
        let time = pass_time(&mut transcript, 1..6);
        transcript.submit(&payments, [5]);
        let archived = [receipt(&transcript, &bundle)];
        transcript.clock = time + YEAR;
        transcript.seal(0, Vec::new());
        transcript.submit(&payments, has_voted.then_some(0));
        if !has_voted {
            transcript.clock = time + 61 * MINUTE;
            pass_time(&mut transcript, 1..6);
        }
        let mut books = Books::temporary(transcript.network());
        let (payments, left_over) = settle(&mut books, &transcript, time, &archived).unwrap();
        assert_eq!((payments, left_over.late.is_empty()), (has_voted.into(), has_voted));
    }
}

/// What a first run settles if a payment then has four votes, and what a second does once validator 0 has cast the fifth. Its
/// clock leaps before the cut-off or after it, and it may date that vote otherwise and keep it out of its log.
fn two_runs(leaps_before: bool, hidden_date: Option<fn(Timestamp) -> Timestamp>) -> [Option<u64>; 2] {
    let mut transcript = Transcript::new(6);
    let payments = [transcript.sample.payment(0, 1, 0, 777)];
    let bundle = transcript.submit(&payments, 1..5);
    let mut liars_own = transcript.clone();
    let time = pass_time(&mut transcript, u16::from(leaps_before)..6);
    let run = |transcript: &Transcript, archived: &[ProofFile]| match settle(
        &mut Books::temporary(transcript.network()),
        transcript,
        time,
        archived,
    ) {
        Err(Error::UndatedAtCutOff { validator: ValidatorIndex(0), .. }) => None,
        outcome => Some(outcome.unwrap().0),
    };
    transcript.clock = time + YEAR;
    transcript.seal(0, Vec::new());
    let first = run(&transcript, &[]);
    liars_own.clock = hidden_date.map_or(time, |date| date(time));
    let voting = if hidden_date.is_some() { &mut liars_own } else { &mut transcript };
    voting.submit(&payments, [0]);
    let archived = [receipt(voting, &bundle)];
    [first, run(&transcript, &archived)]
}

#[test]
fn a_postdated_vote_between_two_runs_does_not_give_two_statements() {
    assert_eq!(two_runs(true, None), [None, Some(1)]);
    assert_eq!(two_runs(false, None), [Some(0); 2]);
    assert_eq!(two_runs(false, Some(|time| time + YEAR)), [Some(0); 2]);
}

#[test]
fn a_hidden_backdated_vote_between_two_runs_does_not_give_two_statements() {
    assert_eq!(two_runs(false, Some(|time| time - MINUTE / 2)), [Some(0); 2], "the runs differ");
}

#[test]
fn the_receipt_of_a_payment_that_the_logs_never_confirm_is_offered_until_the_banks_give_it() {
    let (mut transcript, bundle) = postdated(1, YEAR);
    let network = transcript.network().clone();
    let (mut books, archived) = (Books::temporary(&network), [receipt(&transcript, &bundle)]);
    transcript.logs[0].pop();
    let mut offered = Vec::new();
    for expected in [0, 1, 1] {
        let time = pass_time(&mut transcript, 0..6);
        let (payments, left_over) = settle(&mut books, &transcript, time, &archived).unwrap();
        assert_eq!((payments, left_over.late.len(), left_over.lingering.len()), (0, 1, expected));
        offered = left_over.lingering.into_values().collect();
        transcript.clock = transcript.clock.max(bundle.payments()[0].terms.deadline);
    }
    let given = books.draw_up((&books.cut(), &offered), &transcript, &Progress::default(), None).unwrap();
    assert_eq!(given.statement().payments, 1);
}

#[test]
fn a_later_round_is_after_the_cut_off_however_long_the_outage_unless_its_date_has_yet_to_come() {
    for (early, have_passed, has_come) in
        [(0, true, true), (0, false, true), (4, true, true), (4, false, true), (4, false, false)]
    {
        let mut transcript = Transcript::new(6);
        let bundle = transcript.submit(&[transcript.sample.payment(0, 1, 0, 777)], 0..4);
        vote(&mut transcript, &bundle, 1, Choice::Yes, 0..early);
        let time = pass_time(&mut transcript, (0..6).filter(|it| have_passed || !(early..5).contains(it)));
        transcript.clock = time + 62 * MINUTE;
        vote(&mut transcript, &bundle, 1, Choice::Yes, early..5);
        pass_time(&mut transcript, (0..6).filter(|_| has_come));
        let is_later = |record: &&Record| record.stamps.iter().any(|it| it.ballot.round() == Round(1));
        let archived = [receipt_from(&transcript, &bundle, is_later)];
        // An earlier run, before that date had come, would have taken it.
        let is_refused = (early, have_passed, has_come) == (4, false, true);
        match settle(&mut Books::temporary(transcript.network()), &transcript, time, &archived) {
            Err(Error::UndatedAtCutOff { .. }) if is_refused => {}
            outcome => assert_eq!(
                (outcome.unwrap().0, is_refused),
                (u64::from(!has_come), false),
                "{early} early votes, {have_passed}"
            ),
        }
    }
}

/// A validator whose clock has leapt finds every payment past its deadline.
#[test]
fn a_leapt_validators_no_holds_up_no_cut_off() {
    let mut transcript = Transcript::new(6);
    let bundle = transcript.submit(&[transcript.sample.payment(0, 1, 0, 777)], 1..5);
    let time = pass_time(&mut transcript, 1..6);
    transcript.clock = time + YEAR;
    vote(&mut transcript, &bundle, 0, Choice::No, 0..1);
    assert_eq!(settle(&mut Books::temporary(transcript.network()), &transcript, time, &[]).unwrap().0, 0);
}

#[test]
fn a_vote_whose_date_may_be_true_puts_its_payment_off_until_then_and_that_is_said() {
    let (mut transcript, bundle) = postdated(1, MINUTE * 3 / 2);
    let first = pass_time(&mut transcript, 1..6);
    let second = pass_time(&mut transcript, 0..6);
    let (mut books, archived) = (Books::temporary(transcript.network()), [receipt(&transcript, &bundle)]);
    let (payments, left_over) = settle(&mut books, &transcript, first, &archived).unwrap();
    assert_eq!((payments, Vec::from_iter(left_over.late)), (0, bundle.ids().to_vec()));
    assert_eq!(settle(&mut books, &transcript, second, &[]).unwrap().0, 1);
}

#[test]
fn a_cut_off_is_refused_just_while_a_log_that_ends_before_it_could_change_the_statement() {
    // By then it is asked about only now and then.
    for earlier_statements in [0, 13] {
        let mut transcript = Transcript::new(6);
        let network = transcript.network().clone();
        let (mut books, payments) = (Books::temporary(&network), [transcript.sample.payment(0, 1, 0, 777)]);
        let bundle = transcript.submit(&payments, 1..4);
        let time = pass_time(&mut transcript, 1..6);
        assert_eq!(
            settle(&mut books, &transcript, time, &[]).unwrap().0,
            0,
            "one more vote would be no quorum"
        );
        transcript.submit(&payments, [4]);
        for _ in 0..earlier_statements {
            let time = pass_time(&mut transcript, 0..6);
            settle(&mut books, &transcript, time, &[]).unwrap();
        }
        let known = transcript.logs[0].len();
        transcript.submit(&payments, [0]);
        let (time, mut partial) = (pass_time(&mut transcript, 0..6), transcript.clone());
        partial.logs[0].truncate(known);

        // A receipt does not show that its vote is in the log, where the other banks will look for it.
        for archived in [&[receipt(&transcript, &bundle)][..], &[]] {
            let refused = settle(&mut books, &partial, time, archived);
            assert!(
                matches!(refused, Err(Error::OpenAtCutOff { validator: ValidatorIndex(0), .. })),
                "{refused:?}"
            );
        }
        assert_eq!(settle(&mut books, &transcript, time, &[]).unwrap().0, 1);
    }
}

#[test]
fn a_cancel_that_lacks_a_vote_holds_up_no_cut_off_once_every_log_has_passed_its_deadline() {
    let mut transcript = Transcript::new(6);
    let (network, sample) = (transcript.network().clone(), &transcript.sample);
    let terms = sample.terms(0, 0, 0, 777).dated(transcript.clock);
    let cancel =
        Terms { deadline: transcript.clock + MINUTE * 3 / 2, ..terms }.sign(&network, &sample.wallet(0));
    assert_eq!(cancel.terms.kind(), Kind::Cancel);
    transcript.submit(&[cancel], 0..4);
    let mut books = Books::temporary(&network);
    for (logs, is_settled) in [(0..6, true), (0..5, false), (0..6, true), (0..5, true)] {
        let time = pass_time(&mut transcript, logs);
        assert_eq!(settle(&mut books, &transcript, time, &[]).is_ok(), is_settled);
    }
}

#[test]
fn a_cancel_does_not_wait_for_a_validator_that_has_given_its_points_to_a_rival() {
    for (payer, offset, round, is_settled) in
        [(0, 700, 0, true), (0, 777, 0, false), (2, 700, 0, false), (0, 700, 1, false)]
    {
        for rivals_age in [Duration::ZERO, 300 * MINUTE] {
            let mut transcript = Transcript::new(6);
            let network = transcript.network().clone();
            let other = transcript.submit(&[transcript.sample.payment(payer, 1, offset, 100)], [4]);
            match round {
                0 => _ = transcript.submit(other.payments(), [5]),
                _ => vote(&mut transcript, &other, round, Choice::Yes, 5..6),
            }
            transcript.clock = transcript.clock + rivals_age;
            let terms = transcript.sample.terms(0, 0, 0, 777).dated(transcript.clock);
            let terms = Terms { deadline: transcript.clock + 30 * MINUTE, ..terms };
            transcript.submit(&[terms.sign(&network, &transcript.sample.wallet(0))], 0..4);
            let mut books = Books::temporary(&network);
            for (logs, is_settled) in [(0..5, is_settled), (0..6, true), (0..5, is_settled)] {
                let time = pass_time(&mut transcript, logs);
                match settle(&mut books, &transcript, time, &[]) {
                    Err(Error::OpenAtCutOff { .. }) => assert!(!is_settled, "it is refused"),
                    outcome => assert_eq!((outcome.unwrap().0, is_settled), (0, true)),
                }
            }
        }
    }
}
