//! A backlog, and one source of bodies that is slow or that lies about how quick it is.

use std::time::Duration;

use tallyline_protocol::wire::FromValidator;
use tallyline_protocol::{Bundle, BundleRoot, ValidatorIndex};
use tallyline_reader::{Begin, Followed, Follower, Options};

use crate::narrow::{Answer, backlog};
use crate::rig::{Rig, Serves, ms};
use crate::stage::{VALIDATORS, at, stamp};

/// That is a minute of each log.
const RECORDS: u64 = 600;
const PEAK_BUNDLES_PER_S: u64 = 2000;
const FIRST_ARCHIVE: usize = VALIDATORS as usize;

/// How long the backlog takes if `delay` says, by its link, how late each body comes. `None` is an archive that hangs up
/// instead, and is back at once.
fn time_to_read(mut rig: Rig, mut delay: impl FnMut(usize) -> Option<Duration>) -> Duration {
    let (began, mut on_the_way) = (rig.now, Vec::new());
    let taken = |rig: &Rig, log| rig.core.follower.progress(ValidatorIndex(log)).taken;
    while (0..VALIDATORS).any(|log| taken(&rig, log).is_none_or(|it| it.header.sequence.0 < RECORDS - 1)) {
        assert!(rig.now.since(began) < ms(300_000), "the backlog is not being read");
        for answer in rig.intercepted.replace(Vec::new()).unwrap_or_default() {
            match (delay(answer.link()), &answer) {
                (Some(delay), _) => on_the_way.push((rig.now + delay, answer)),
                (None, &Answer::Archive(archive, _)) => rig.core.follower.set_archive_link(archive, true),
                (None, _) => unreachable!("only archives hang up"),
            }
        }
        for (_, answer) in on_the_way.extract_if(.., |(at, _)| *at <= rig.now) {
            answer.deliver(&mut rig.core.follower, rig.now);
        }
        rig.run(Follower::TICK);
    }
    rig.now.since(began)
}

/// The liar's greeting is the quickest. It may also give most bodies at once, so that it looks quick on average.
#[test]
fn a_validator_that_gives_bodies_late_does_not_set_the_pace() {
    let mut times = Vec::new();
    for (late_ms, one_in) in [(450, 1), (610, 1), (2900, 1), (500, 10), (650, 10), (2900, 10), (650, 40)] {
        let (mut rig, mut given) = (backlog(&[], RECORDS, 2, 1), 0);
        rig.connect();
        let took = time_to_read(rig, |link| {
            given += usize::from(link == 0);
            Some(ms(if link > 0 {
                150
            } else if given % one_in == 0 {
                late_ms
            } else {
                0
            }))
        });
        times.push(took);
    }
    assert!(times.iter().all(|&took| took < ms(15_000)), "{times:?}");
}

/// The other archive alone would take 2 s.
#[test]
fn an_archive_that_is_slow_or_hangs_up_is_not_asked_first() {
    let mut times = Vec::new();
    for slow in [FIRST_ARCHIVE, FIRST_ARCHIVE + 1] {
        for delay in [Some(ms(300)), Some(ms(470)), Some(ms(610)), Some(ms(2900)), None] {
            let rig = backlog(&[Serves::Honestly; 2], RECORDS, 2, 1);
            times.push(time_to_read(rig, |link| if link == slow { delay } else { Some(ms(50)) }));
        }
    }
    assert!(times.iter().all(|&took| took < ms(6000)), "{times:?}");
}

/// Asking early has its bound, and stops when the consumer is short of memory.
#[test]
fn a_backlog_that_waits_for_one_body_is_read_only_a_little_further() {
    for (is_short_of_memory, most) in [(false, 26), (true, 6)] {
        let mut rig = backlog(&[], RECORDS, 1, 1);
        rig.bodies.remove(&rig.validators[0].log[0].stamps[0].bundle);
        rig.core.follower.set_waits_for_quorum(is_short_of_memory);
        rig.connect();
        rig.run(ms(2000));
        let bundles = rig.followed.iter().filter(|it| matches!(it, Followed::Bundle(_))).count();
        assert!((1..=most).contains(&bundles), "{bundles}");
    }
}

/// 20,000 bundles in 150 logs, which is ten seconds at the peak. The 29 liars give bodies at once, and everyone else in 50 ms.
/// But all the liars hold back the same one in 500. Returns how long that takes to read, up to 20 s.
fn time_to_read_among_liars(archives: &[Serves], bundles_per_s: u64) -> Duration {
    const RECORDS: u64 = 100;
    let options = Options { begin: Begin::After(Vec::new()), ..Options::default() };
    let mut rig = Rig::of(150, &options, Some(archives));
    rig.is_whole = false;
    let mut payment = rig.sample.payment(0, 1, 0, 1);
    for record in 0..RECORDS {
        let mut stamps = Vec::new();
        for _ in 0..200 {
            payment.terms.offset.0 += 1;
            let bundle = Bundle::new(&rig.sample.network, vec![payment]);
            rig.bodies.insert(bundle.root(), bundle.body().clone());
            stamps.push(stamp(&bundle, &[]));
        }
        rig.seal(0..150, at(0) + ms(200_000 * record / bundles_per_s), &stamps);
    }
    rig.intercepted = Some(Vec::new());
    rig.connect();
    let is_held = |root: &BundleRoot| u16::from_le_bytes([root.0[0], root.0[1]]).is_multiple_of(500);
    let (began, mut on_the_way) = (rig.now, Vec::new());
    let taken = |rig: &Rig, log| rig.core.follower.progress(ValidatorIndex(log)).taken;
    while (0..150).any(|log| taken(&rig, log).is_none_or(|it| it.header.sequence.0 < RECORDS - 1))
        && rig.now.since(began) < ms(200 * RECORDS)
    {
        for answer in rig.intercepted.replace(Vec::new()).unwrap_or_default() {
            let delay = match &answer {
                Answer::Validator(ValidatorIndex(..29), FromValidator::Body(root, _)) if is_held(root) => {
                    2900
                }
                Answer::Validator(ValidatorIndex(..29), _) => 0,
                _ => 50,
            };
            on_the_way.push((rig.now + ms(delay), answer));
        }
        for (_, answer) in on_the_way.extract_if(.., |(at, _)| *at <= rig.now) {
            answer.deliver(&mut rig.core.follower, rig.now);
        }
        rig.run(Follower::TICK);
        rig.followed.clear();
    }
    rig.now.since(began)
}

#[test]
fn liars_that_all_hold_back_the_same_bodies_do_not_keep_a_reader_behind_the_peak() {
    let took = time_to_read_among_liars(&[Serves::Honestly; 2], PEAK_BUNDLES_PER_S);
    assert!(took < ms(7500), "the reader hardly gains: {took:?}");
}

#[test]
fn nor_do_they_when_no_archive_gives_those_bodies() {
    let took = time_to_read_among_liars(&[], PEAK_BUNDLES_PER_S);
    assert!(took < ms(7500), "the reader hardly gains: {took:?}");
}

/// An open bug: they hold a reader to 4,800 bundles a second, whatever room it has.
#[test]
#[should_panic(expected = "the reader hardly gains")]
fn liars_do_not_keep_a_reader_behind_three_times_the_peaks_bundles() {
    let times =
        [&[Serves::Honestly; 2][..], &[]].map(|it| time_to_read_among_liars(it, 3 * PEAK_BUNDLES_PER_S));
    assert!(times.iter().all(|&took| took < ms(2500)), "the reader hardly gains: {times:?}");
}
