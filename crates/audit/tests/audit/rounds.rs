//! Statements of payments that end in a later round.

use tallyline_audit::{Books, Progress};
use tallyline_protocol::{Ballot, Bundle, Choice, Fate, PaymentId, Round, Stamp, Timestamp};

use crate::transcript::Transcript;

/// Honest votes on a bundle of one payment: a yes is dated by the validator's first stamp of the bundle.
pub fn vote(
    transcript: &mut Transcript,
    bundle: &Bundle,
    round: u32,
    choice: Choice,
    voters: std::ops::Range<u16>,
) {
    for voter in voters {
        let log = &transcript.logs[usize::from(voter)];
        let first = log.iter().find(|record| record.stamps.iter().any(|it| it.bundle == bundle.root()));
        let mut ballot = Ballot::new(Round(round));
        match choice {
            Choice::Yes => ballot
                .date_yes(0, first.map_or(Timestamp(transcript.clock.0 + 1), |it| it.seal.header.timestamp)),
            Choice::No => ballot.say_no(0),
        }
        transcript.seal(voter, vec![Stamp { bundle: bundle.root(), ballot }]);
    }
}

#[test]
fn a_split_vote_is_settled_once_and_only_by_a_quorum_of_one_round() {
    let (mut transcript, mut chain) = (Transcript::new(6), Vec::new());
    let winner = transcript.submit(&[transcript.sample.payment(0, 1, 0, 10)], 0..3);
    let loser = transcript.submit(&[transcript.sample.payment(0, 2, 0, 10)], 3..6);
    let split_at = transcript.clock;
    transcript.clock.0 += 60_000_000;
    for (round, voters) in [(1, 2..6), (2, 0..3), (2, 2..5), (3, 0..6)] {
        vote(&mut transcript, &winner, round, Choice::Yes, voters);
        chain.push(transcript.settle(&chain, &transcript.cut(), &[]).unwrap());
    }
    assert_eq!(transcript.recheck(&chain).unwrap().1, [vec![], vec![], winner.ids().to_vec(), vec![]]);
    let log = transcript.audit();
    let [won, lost] = [&winner, &loser].map(|it| log.entry(&it.ids()[0]).unwrap().unwrap());
    assert_eq!(
        [won, lost].map(|it| (it.state, it.round)),
        [(Fate::Confirmed, Round(2)), (Fate::Dead, Round(2))]
    );
    assert!(won.sway.min < split_at && log.evidence().is_empty());
}

#[test]
fn a_receipt_of_a_later_round_is_settled_once_though_the_logs_come_to_show_it() {
    let mut transcript = Transcript::new(6);
    let bundle = transcript.submit(&[transcript.sample.payment(0, 1, 0, 10)], 0..3);
    let receipt = transcript.sample.receipt_in(&bundle, 0, Round(1));
    let first = transcript.settle(&[], &transcript.cut(), &[receipt]).unwrap();
    assert_eq!(first.payments, 1);
    vote(&mut transcript, &bundle, 1, Choice::Yes, 0..6);
    assert_eq!(transcript.settle(&[first], &transcript.cut(), &[]).unwrap().payments, 0);
}

#[test]
fn nobody_is_asked_about_a_payment_that_a_quorum_of_noes_has_ended() {
    let mut transcript = Transcript::new(6);
    let [dead, open] =
        [0, 1].map(|payer| transcript.submit(&[transcript.sample.payment(payer, 2, 0, 10)], 0..2));
    transcript.clock.0 += 60_000_000;
    vote(&mut transcript, &dead, 1, Choice::No, 0..5);
    vote(&mut transcript, &open, 1, Choice::No, 0..4);
    vote(&mut transcript, &open, 2, Choice::No, 2..6);
    let mut asked = Vec::new();
    let mut inquiry = |ids: &[PaymentId]| {
        asked.extend_from_slice(ids);
        Vec::new()
    };
    let books = Books::temporary(transcript.network());
    let settlement =
        books.draw_up((&transcript.cut(), &[]), &transcript, &Progress::default(), Some(&mut inquiry));
    assert_eq!((settlement.unwrap().statement().payments, &asked[..]), (0, open.ids()));
}
