//! The follower behind a line that is too narrow for all that it would like to ask for.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tallyline_protocol::wire::{self, FromArchive, FromValidator};
use tallyline_protocol::{Timestamp, ValidatorIndex};
use tallyline_reader::{Begin, Follower, Options};
use tallyline_stand_in::Conduct;

use crate::rig::{Rig, Serves, live, ms};
use crate::stage::{VALIDATORS, at, stamp};

pub enum Answer {
    Validator(ValidatorIndex, FromValidator),
    Archive(usize, FromArchive),
}

impl Answer {
    /// Validators' links are numbered first, then archives'.
    pub fn link(&self) -> usize {
        match self {
            Self::Validator(from, _) => from.as_usize(),
            Self::Archive(from, _) => usize::from(VALIDATORS) + from,
        }
    }

    pub fn is_body(&self) -> bool {
        matches!(self, Self::Validator(_, FromValidator::Body(..)) | Self::Archive(_, FromArchive::Body(..)))
    }

    pub fn deliver(self, follower: &mut Follower, now: Timestamp) {
        match self {
            Self::Validator(from, message) => follower.handle_message(from, message, now),
            Self::Archive(from, message) => follower.handle_archive_message(from, message, now),
        }
    }
}

/// The links that have something to send share it equally. Each is in order, and loses nothing.
#[derive(Default)]
pub struct NarrowLine {
    bytes_per_tick: usize,
    /// Each answer has the bytes that are still to cross.
    links: BTreeMap<usize, VecDeque<(usize, Answer)>>,
    /// The first so many links carry only so many bytes in a tick.
    trickling: (usize, usize),
    /// All the bytes that were sent into it.
    sent: usize,
}

impl NarrowLine {
    fn new(bytes_per_s: usize) -> Self {
        Self { bytes_per_tick: bytes_per_s / 100, ..Self::default() }
    }

    pub fn push(&mut self, answer: Answer) {
        let bytes = match &answer {
            Answer::Validator(_, message) => wire::encode(message).len(),
            Answer::Archive(_, message) => wire::encode(message).len(),
        };
        self.sent += bytes;
        self.links.entry(answer.link()).or_default().push_back((bytes, answer));
    }

    pub fn deliver(&mut self, follower: &mut Follower, now: Timestamp) {
        self.links.retain(|_, queue| !queue.is_empty());
        let share = self.bytes_per_tick / self.links.len().max(1);
        for (&link, queue) in &mut self.links {
            let mut room = if link < self.trickling.0 { self.trickling.1 } else { share };
            while let Some((bytes, answer)) = queue.pop_front_if(|(bytes, _)| *bytes <= room) {
                room -= bytes;
                answer.deliver(follower, now);
            }
            queue.iter_mut().take(1).for_each(|(bytes, _)| *bytes -= room);
        }
    }
}

/// Logs with a record for every 100 ms, each of which stamps so many bundles of so many payments. The reader has no link yet.
pub fn backlog(archives: &[Serves], records: u64, bundles: u64, payments: usize) -> Rig {
    let mut rig = Rig::with_archives(
        &Options { begin: Begin::After(Vec::new()), ..Options::default() },
        Some(archives),
    );
    rig.is_whole = false;
    let mut payments = vec![rig.sample.payment(0, 1, 0, 1); payments];
    for record in 0..records {
        let mut stamps = Vec::new();
        for bundle in 0..bundles {
            payments[0].terms.offset.0 = record * bundles + bundle;
            let bundle = rig.sample.plain_bundle(&payments);
            rig.bodies.insert(bundle.root(), bundle.body().clone());
            stamps.push(stamp(&bundle, &[]));
        }
        rig.seal(0..VALIDATORS, at(0) + ms(100 * record), &stamps);
    }
    rig
}

fn body_bytes(rig: &Rig) -> usize {
    rig.bodies.values().map(|body| body.0.len()).sum()
}

/// Reads every log to its end, which must not take longer than `limit`.
fn read_all(mut rig: Rig, line: NarrowLine, limit: Duration) {
    rig.narrow = Some(line);
    let (end, last) = (rig.now + limit, rig.validators[0].log.last().unwrap().seal.header.sequence);
    let taken =
        |rig: &Rig, log| rig.core.follower.progress(ValidatorIndex(log)).taken.map(|it| it.header.sequence);
    while (0..VALIDATORS).any(|log| taken(&rig, log) != Some(last)) {
        assert!(rig.now < end, "at {:?} of {last:?} after {limit:?}", taken(&rig, 5));
        rig.run(ms(100));
    }
}

/// The line needs 100 s for the bodies, whether they are many and small, or each takes seconds.
#[test]
fn a_backlog_is_read_through_a_narrow_line() {
    for (records, bundles, payments, limit_s) in [(100, 40, 4, 160), (100, 4, 40, 180), (60, 1, 200, 250)] {
        for archives in [&[][..], &[Serves::Honestly; 2]] {
            let mut rig = backlog(archives, records, bundles, payments);
            rig.connect();
            let bytes = body_bytes(&rig);
            read_all(rig, NarrowLine::new(bytes / 100), Duration::from_secs(limit_s));
        }
    }
}

#[test]
fn records_and_bodies_that_only_archives_have_cross_a_narrow_line_little_more_than_once() {
    for archives in [&[Serves::Honestly][..], &[Serves::Honestly; 2], &[Serves::Nothing, Serves::Honestly]] {
        let rig = backlog(archives, 400, 4, 4);
        let records = rig.validators.iter().flat_map(|it| &it.log).map(|it| wire::encode(it).len());
        let bytes = body_bytes(&rig) + records.sum::<usize>();
        read_all(rig, NarrowLine::new(bytes / 100), ms(140_000));
    }
}

/// The liars are asked first, and at their pace the backlog would take 40 s or more.
#[test]
fn sources_that_trickle_or_hang_do_not_hold_up_a_backlog() {
    for bodies_per_s in [0, 1, 3, 10, 50] {
        let mut rig = backlog(&[], 100, 40, 4);
        rig.connect();
        rig.run(ms(10));
        let trickling = (2, body_bytes(&rig) / 4000 * bodies_per_s / 100);
        read_all(rig, NarrowLine { trickling, ..NarrowLine::new(1 << 30) }, ms(2000));
    }
}

#[test]
fn a_body_that_takes_a_minute_is_sent_once_and_is_used() {
    let mut rig = live(&Options::default());
    let stamps = [rig.large_stamp(0..200)];
    rig.seal([0], at(1), &stamps);
    let bytes = body_bytes(&rig);
    rig.narrow = Some(NarrowLine::new(bytes / 60));
    rig.run(ms(75_000));
    assert_eq!(rig.taken(0), [0]);
    assert!(rig.narrow.unwrap().sent < bytes * 11 / 10);
}

#[test]
fn a_source_that_dropped_a_whole_window_of_requests_is_used_again() {
    let mut rig = live(&Options::default());
    let stamps: Vec<_> = (0..100).map(|payer| rig.stamp(payer)).collect();
    rig.validators[0].conduct = Conduct::WithholdsBodies;
    rig.seal([0], at(1), &stamps);
    rig.run(ms(20_000));
    rig.validators[0].conduct = Conduct::Honest;
    rig.run(ms(6000));
    assert_eq!(rig.taken(0), [0]);
}

/// A stream that was only held up is asked for again, so what was on its way comes twice. That must not set off another repeat.
#[test]
fn a_stream_is_not_asked_for_again_while_it_repeats_itself() {
    let mut rig = live(&Options::default());
    (0..600).for_each(|_| rig.seal([0], at(1), &[]));
    rig.validators[0].speed = 1;
    rig.run(ms(6100));
    rig.validators[0].cursor = Some(0);
    rig.run(ms(5000));
    assert_eq!(rig.validators[0].cursor, Some(500));
}
