//! The view against a naive reading of the same random logs.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proptest::prelude::*;
use rand::RngExt;
use tallyline_protocol::{Choice, Fate, Kind, PaymentId, Round, Sway, Timestamp};
use tallyline_reader::{Event, Followed, Options};

use crate::stage::Stage;
use crate::world::{Naive, World};

const ROUNDS: [Round; 3] = [Round(0), Round(1), Round(2)];

fn listed(stage: &Stage) -> BTreeSet<PaymentId> {
    let listing = |event: &&Event| matches!(event, Event::Pending { .. } | Event::Dead(..));
    stage.events.iter().filter(listing).filter_map(|event| Some(event.seen()?.id())).collect()
}

fn encloses(outer: &Sway, inner: &Sway) -> bool {
    outer.narrowed_by(inner) == *inner
}

/// Holds at every turn, however little time the view has had.
fn assert_nothing_unlisted_is_below_past_perfect(stage: &Stage, naive: &Naive) {
    let (quorum, listed) = (stage.sample.network.quorum(), listed(stage));
    assert!(stage.view.past_perfect() <= quorum.past_perfect(&naive.heads));
    // A vote for a forged copy of an unlisted payment is a liar's, and the bounds allow for those.
    for id in naive.valid.keys().filter(|id| !listed.contains(id)) {
        let honest = |(voter, vote): (usize, &Option<_>)| vote.filter(|_| voter >= quorum.byzantine());
        let votes: Vec<_> = naive.votes[id].iter().enumerate().map(honest).collect();
        assert!(quorum.sway(&votes, &naive.heads).min >= stage.view.past_perfect());
    }
}

/// Holds once the view has had time for its checks and reviews.
fn assert_agreement(stage: &Stage, naive: &Naive, floors: &BTreeMap<PaymentId, Timestamp>) {
    let quorum = stage.sample.network.quorum();
    assert_eq!(stage.view.past_perfect(), quorum.past_perfect(&naive.heads));
    for (id, votes) in &naive.votes {
        let (status, count) = (stage.view.status(id), votes.iter().flatten().count());
        let noes = |round| (&naive.voters(id, round, Choice::No) | &naive.for_rivals(id, round)).len();
        let is_dead = ROUNDS.into_iter().any(|round| noes(round) >= quorum.size());
        assert_eq!(status.is_some(), naive.valid.contains_key(id) && (count > 0 || is_dead));
        let Some(status) = status else { continue };
        assert_eq!(stage.view.votes(id).as_ref(), Some(votes));
        if is_dead {
            assert_eq!(status.fate, Fate::Dead);
            continue;
        }
        let sway = quorum.sway(votes, &naive.heads).narrowed_by(&Sway { min: floors[id], max: None });
        let deciding = ROUNDS
            .into_iter()
            .map(|it| naive.voters(id, it, Choice::Yes))
            .find(|it| it.len() >= quorum.size());
        let timestamp = deciding.and_then(|voters| {
            quorum.confirmed(&Vec::from_iter(
                (0..).zip(votes).map(|(voter, vote)| vote.filter(|_| voters.contains(&voter))),
            ))
        });
        let is_cancel = naive.valid[id].kind() == Kind::Cancel;
        let expected = match timestamp {
            Some(_) => Fate::Confirmed,
            None if is_cancel && noes(Round::FIRST) > quorum.validators() - quorum.size() => Fate::Contested,
            None => Fate::Pending,
        };
        assert_eq!((status.fate, status.timestamp, status.sway), (expected, timestamp, sway));
    }
}

/// The past-perfect time that had been reported when each payment was listed.
fn floors(stage: &Stage) -> BTreeMap<PaymentId, Timestamp> {
    let mut point = Timestamp::ZERO;
    let floor = |event: &Event| {
        if let Event::PastPerfect(later) = event {
            assert!(std::mem::replace(&mut point, *later) < *later);
        }
        if let Event::Pending { seen, historical: false } = event { Some((seen.id(), point)) } else { None }
    };
    stage.events.iter().filter_map(floor).collect()
}

fn assert_reports_are_proved(stage: &Stage, world: &World) {
    let network = &stage.sample.network;
    for event in &stage.events {
        assert!(event.seen().is_none_or(|seen| world.payments[&seen.id()] == *seen.payment()));
        match event {
            Event::Dead(seen, death) => assert_eq!(death.proof().verify(network).unwrap().id(), seen.id()),
            Event::Confirmed(seen, _) => {
                assert_eq!(stage.view.receipt(&seen.id()).unwrap().verify(network).unwrap().id(), seen.id());
                assert_eq!(stage.story(seen.id()).iter().filter(|&&name| name == "confirmed").count(), 1);
                let timings = stage.timings(seen.id());
                assert!(timings.windows(2).all(|pair| encloses(&pair[0].sway, &pair[1].sway)));
                assert!(timings.iter().all(|timing| timing.sway.contains(timing.timestamp)));
            }
            _ => {}
        }
    }
}

fn assert_exactly_the_guilty_are_convicted(stage: &Stage, naive: &Naive) {
    let convictions = stage.convictions();
    assert!(
        convictions.iter().all(|&(liar, _)| usize::from(liar) < stage.sample.network.quorum().byzantine())
    );
    for id in naive.valid.keys() {
        for round in ROUNDS {
            let both = &naive.voters(id, round, Choice::Yes) & &naive.for_rivals(id, round);
            assert!(both.into_iter().all(|voter| convictions.contains(&(voter, "overlapping_votes"))));
        }
    }
    naive.offences.iter().for_each(|offence| assert!(convictions.contains(offence), "{offence:?}"));
}

proptest! {
    #[test]
    fn the_view_agrees_with_a_naive_reading(seed: u64, validators in prop::sample::select(vec![1, 4, 6, 11, 14])) {
        let mut stage = Stage::of(validators, &Options::default());
        let network = stage.sample.network.clone();
        let mut world = World::new(&mut stage, seed, network.quorum().byzantine());
        let mut naive = Naive::new(validators);
        for record in world.shuffle(&stage.logs, 0) {
            naive.take(&network, &world, &record);
            stage.show(record);
            if world.random.random_ratio(1, 3) {
                stage.turn(Duration::from_millis(world.random.random_range(0..40)));
                assert_nothing_unlisted_is_below_past_perfect(&stage, &naive);
            }
            if world.random.random_ratio(1, 15) {
                stage.settle();
                assert_agreement(&stage, &naive, &floors(&stage));
            }
        }
        stage.settle();
        assert_agreement(&stage, &naive, &floors(&stage));
        assert_reports_are_proved(&stage, &world);
        assert_exactly_the_guilty_are_convicted(&stage, &naive);
    }

    /// With no liars, a reader that knows less must say no more than one that knows everything.
    #[test]
    fn a_reader_that_starts_late_jumps_forgets_and_imports_never_overclaims(
        seed: u64,
        jumps_in_ten in prop::sample::select(vec![0, 0, 1, 3]),
        start in prop::sample::select(vec![0, 0, 3, 6]),
        memory_bytes in 0..60_000_usize,
    ) {
        let (mut all_knowing, mut naive) = (Stage::new(), Naive::new(11));
        let network = all_knowing.sample.network.clone();
        let mut world = World::new(&mut all_knowing, seed, 0);
        for record in world.shuffle(&all_knowing.logs, 0) {
            naive.take(&network, &world, &record);
            all_knowing.show(record);
        }
        all_knowing.settle();
        let mut receipts: Vec<_> = world.payments.keys().filter_map(|id| all_knowing.view.receipt(id)).collect();

        let mut stage = Stage::with(&Options { memory_bytes, ..Options::default() });
        world.bundles.iter().for_each(|bundle| _ = stage.bundle(bundle.payments()));
        let began = (start > 0).then(|| all_knowing.logs.iter().map(|log| log[start].seal.header.timestamp).max().unwrap());
        began.into_iter().for_each(|began| stage.view.handle_followed(Followed::Start(began), stage.now));
        for record in world.shuffle(&all_knowing.logs, start) {
            if world.random.random_ratio(jumps_in_ten, 10) {
                continue;
            }
            stage.show(record);
            if let Some(receipt) = receipts.pop_if(|_| world.random.random_ratio(1, 30)) {
                stage.view.handle_receipt(&receipt, stage.now).unwrap();
            }
            if world.random.random_ratio(1, 3) {
                stage.turn(Duration::from_millis(world.random.random_range(0..80)));
            }
        }
        stage.settle();
        assert_no_overclaim(&stage, &naive, began);
        assert_eq!(stage.convictions(), []);
    }
}

fn assert_no_overclaim(stage: &Stage, naive: &Naive, began: Option<Timestamp>) {
    let truth = |id: &PaymentId| stage.sample.network.quorum().sway(&naive.votes[id], &naive.heads);
    let is_promised = |id: &PaymentId| naive.votes[id].iter().flatten().all(|&vote| Some(vote) > began);
    let (mut horizon, mut listed, mut decided) = (None, BTreeSet::new(), BTreeSet::new());
    for event in &stage.events {
        if let Some(id) = event.seen().map(|seen| seen.id()) {
            assert_eq!(decided.contains(&id), matches!(event, Event::Narrowed(..)), "{event:?}");
            decided.extend(
                matches!(event, Event::Confirmed(..) | Event::Earlier(..) | Event::Dead(..)).then_some(id),
            );
        }
        match event {
            Event::Horizon(later) => horizon = Some(*later),
            Event::Pending { seen, historical } => match listed.insert(seen.id()) {
                true => assert!(!historical || Some(seen.payment().terms.issued_at) <= horizon),
                false => assert!(historical),
            },
            Event::Dead(seen, _) => _ = listed.insert(seen.id()),
            Event::Confirmed(seen, timing) | Event::Narrowed(seen, timing) => {
                assert!(encloses(&timing.sway, &truth(&seen.id())), "{event:?}");
                assert!(listed.contains(&seen.id()));
            }
            Event::Earlier(seen, _) => assert!(!is_promised(&seen.id())),
            Event::PastPerfect(point) => {
                let mut unlisted = naive.valid.keys().filter(|id| is_promised(id) && !listed.contains(id));
                assert!(unlisted.all(|id| truth(id).min >= *point));
            }
            _ => {}
        }
    }
}
