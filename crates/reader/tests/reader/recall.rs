//! Gaps in the seals that were pruned before the reader came for them.

use std::time::Duration;

use tallyline_protocol::{Gap, SealHeader, Sequence, Timestamp, ValidatorIndex};
use tallyline_reader::{Event, Line, Recollection};

use crate::stage::{Stage, VALIDATORS, at};

const FROZEN: ValidatorIndex = ValidatorIndex(3);

/// One log has a seal each second. Those in `declaring` declare the second before a gap, and only `shown` are shown.
fn stage(shown: [u64; 2], declaring: &[u64]) -> (Stage, Vec<SealHeader>) {
    let mut stage = Stage::new();
    stage.seal((0..VALIDATORS).filter(|&other| other != FROZEN.0), at(0), &[]);
    for second in 0..=shown[1] {
        let mut record = stage.sign(FROZEN.0, at(second), Vec::new());
        if declaring.contains(&second) {
            let header =
                SealHeader { gap: Some(Gap { from: at(second - 1), to: at(second) }), ..record.seal.header };
            record.seal = header.sign(&stage.sample.network, &stage.sample.validators[FROZEN.as_usize()]);
            stage.logs[FROZEN.as_usize()][second as usize] = record.clone();
        }
        if shown.contains(&second) {
            stage.show(record);
        }
    }
    stage.turn(Duration::ZERO);
    let log = stage.logs[FROZEN.as_usize()].iter().map(|record| record.seal.header).collect();
    (stage, log)
}

/// Answers from `log` with pages of `size` for as long as the view asks, and returns the gaps reported.
fn recall(stage: &mut Stage, log: &[SealHeader], size: usize) -> Vec<(Timestamp, Timestamp)> {
    while stage.view.is_recalling() {
        if let Some(Recollection { validator, from: Sequence(from), .. }) = stage.view.poll_recall(stage.now)
        {
            assert_eq!(validator, FROZEN);
            stage.view.handle_recalled(log[from as usize..].chunks(size).next().unwrap());
        }
        stage.turn(Duration::from_millis(100));
    }
    let gap = |line| if let Line::Gap { from, to, .. } = line { Some((from, to)) } else { None };
    let mut gaps: Vec<_> = stage.lines().into_iter().filter_map(gap).collect();
    gaps.sort_unstable();
    gaps
}

#[test]
fn the_gaps_in_a_skipped_stretch_are_recalled_once_each_however_short_the_pages() {
    for size in [1, 100, 2048] {
        let (mut stage, log) = stage([0, 1200], &[1, 700, 1199]);
        assert!(stage.lines().contains(&Line::Skipped { validator: FROZEN, from: at(0), to: at(1200) }));
        assert_eq!(recall(&mut stage, &log, size), [1, 700, 1199].map(|second| (at(second - 1), at(second))));
    }
}

#[test]
fn a_log_that_begins_late_is_recalled_too_and_adjacent_gaps_are_joined() {
    let (mut stage, log) = stage([20, 20], &[5, 6, 7]);
    assert_eq!(recall(&mut stage, &log, 2048), [(at(4), at(7))]);
}

#[test]
fn an_archive_can_neither_invent_a_gap_nor_hide_one() {
    let (mut stage, log) = stage([0, 20], &[5]);
    let (mut inventing, mut hiding) = (log.clone(), log.clone());
    (inventing[10].gap, hiding[5].gap) = (Some(Gap { from: at(9), to: at(10) }), None);
    stage.view.handle_recalled(&inventing);
    stage.view.handle_recalled(&hiding);
    stage.view.handle_recalled(&[&log[..5], &log[6..]].concat());
    assert_eq!(recall(&mut stage, &log, 2048), [(at(4), at(5))]);
}

#[test]
fn what_no_archive_has_is_given_up_and_stays_skipped() {
    let (mut stage, log) = stage([0, 20], &[5]);
    assert_eq!(recall(&mut stage, &[log[0]; 20], 2048), []);
}

/// How many questions the archives get before the gap in a long stretch is shown, if it is. Only the last has the
/// stretch, and the others show `trickle` seals at a time. With `liar`, another log has a stretch that nobody holds.
fn questions_until_shown(archives: usize, trickle: usize, liar: bool) -> Option<usize> {
    let (mut stage, log) = stage([0, 3000], &[1]);
    if liar {
        let record = (0..3).map(|_| stage.sign(0, at(1), Vec::new())).last().unwrap();
        stage.show(record);
    }
    let (mut questions, mut known) = (0, 3000);
    while stage.view.is_recalling() {
        if let Some(Recollection { validator, from, turn }) = stage.view.poll_recall(stage.now) {
            questions += 1;
            if validator == FROZEN {
                let from = from.0 as usize;
                let from = if turn % archives == archives - 1 { from } else { from.max(known - trickle) };
                stage.view.handle_recalled(&log[from..known]);
                known = from;
            }
        }
        stage.turn(Duration::from_millis(250));
        if stage.events.iter().any(|event| matches!(event, Event::Gap(FROZEN, _))) {
            return Some(questions);
        }
    }
    None
}

#[test]
fn one_archive_with_the_stretch_is_enough_whatever_the_others_and_a_liars_log_do() {
    for (archives, trickle, liar) in [(2, 0, true), (2, 0, false), (3, 0, true), (4, 0, false), (4, 1, true)]
    {
        let questions = questions_until_shown(archives, trickle, liar);
        assert!(questions.is_some_and(|count| count < 30), "{archives}, {trickle}, {liar}: {questions:?}");
    }
}
