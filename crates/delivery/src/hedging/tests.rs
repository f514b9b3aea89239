use tallyline_protocol::PaymentId;

use super::peers::CROWD;
use super::*;
use crate::shelf::{Missed, Owed};

const PATIENCE_MS: u64 = 20;

/// Each parcel is numbered by the millisecond in which this node hears it.
struct Scene {
    peers: Peers,
    start: Instant,
}

fn parcel(ms: u64) -> PaymentId {
    PaymentId(ms.to_le_bytes().repeat(4).try_into().unwrap())
}

impl Scene {
    fn new(others: usize) -> Self {
        Self { peers: Peers::new(1..=others), start: Instant::now() }
    }

    fn at(&self, ms: u64) -> Instant {
        self.start + Duration::from_millis(ms)
    }

    /// These nodes report the parcel a millisecond later.
    fn hear(&mut self, ms: u64, prompt: impl IntoIterator<Item = usize>) {
        self.peers.handle_own(vec![parcel(ms)], self.at(ms), Duration::ZERO);
        prompt.into_iter().for_each(|it| self.peers.handle_report(it, vec![parcel(ms)], self.at(ms + 1)));
    }

    fn fetch(&mut self, lead: usize, ms: u64) -> bool {
        self.peers.handle_fetch(Missed { lead, heard: self.at(ms - 600) }, self.at(ms))
    }

    fn hedges(&mut self, ms: u64) -> Vec<(u64, Owed)> {
        let hedges = self.peers.poll_hedges(Duration::from_millis(PATIENCE_MS), self.at(ms)).into_iter();
        let number = |id: PaymentId| u64::from_le_bytes(*id.0.first_chunk().unwrap());
        hedges.flat_map(|(id, owed)| owed.into_iter().map(move |it| (number(id), it))).collect()
    }

    fn leads(&mut self, ms: u64) -> Vec<(u64, usize)> {
        self.hedges(ms).into_iter().map(|(number, owed)| (number, owed.lead)).collect()
    }
}

#[test]
fn a_node_that_is_far_behind_is_hedged_for_though_all_are_late_and_it_reported_last() {
    let mut scene = Scene::new(7);
    for ms in (1000..2000).step_by(100) {
        scene.hear(ms, 1..7);
        scene.peers.handle_report(7, vec![parcel(ms - 1000)], scene.at(ms + 2));
        assert_eq!(scene.leads(ms + PATIENCE_MS), [(ms, 7)]);
    }
    scene.hear(2000, []);
    assert_eq!(scene.leads(2000 + PATIENCE_MS), [(2000, 7), (2000, 1), (2000, 2)]);
}

#[test]
fn only_the_first_parcel_waits_for_a_silent_node_but_each_waits_for_a_slow_one() {
    let mut scene = Scene::new(6);
    [100, 110, 119].into_iter().for_each(|ms| scene.hear(ms, 3..=6));
    scene.peers.handle_report(2, vec![parcel(90)], scene.at(115));
    assert_eq!(scene.leads(119), []);
    assert_eq!(scene.leads(120), [(100, 1), (100, 2), (110, 1), (119, 1)]);
    scene.hear(125, 3..=6);
    assert_eq!(scene.leads(130), [(110, 2), (125, 1)]);
    (1..=2).for_each(|it| scene.peers.handle_report(it, vec![parcel(119), parcel(125)], scene.at(131)));
    scene.hear(140, 3..=6);
    assert_eq!(scene.leads(150), []);
}

#[test]
fn an_exodus_hedges_the_backlog_and_then_lets_a_tenth_of_the_tills_go_each_second() {
    let (mut scene, mut hedges) = (Scene::new(2), Vec::new());
    for ms in (1000..20_000).step_by(10) {
        scene.hear(ms, 1..=2);
        assert!(!scene.fetch(2, ms), "a hundred fetches a second are no crowd");
        if ms == 5000 {
            assert_eq!((0..2 * CROWD).position(|_| scene.fetch(1, ms)), Some(CROWD - 1));
            assert!((0..2 * CROWD).all(|_| !scene.fetch(1, ms) && !scene.fetch(2, ms)));
        }
        hedges.extend(scene.hedges(ms));
    }
    assert!(hedges.iter().all(|(_, owed)| owed.lead == 1));
    assert!(hedges.iter().map(|(ms, _)| *ms).eq((4200..16_000 - PATIENCE_MS).step_by(10)));
    assert!(hedges.iter().all(|(ms, owed)| owed.share == 1.0 || *ms > 5900));
    assert!(hedges.windows(101).all(|second| second[0].1.share - second[100].1.share < 0.101));
    assert!(hedges.last().unwrap().1.share < 0.01);
    assert!(scene.hedges(30_000).is_empty() && scene.peers.is_idle());
    assert!((0..CROWD).any(|_| scene.fetch(2, 30_000)));
}

#[test]
fn a_till_is_sent_on_only_if_half_of_the_others_are_far_ahead_of_both_its_nodes() {
    // How many milliseconds before this node each of the others has every parcel, and whose tills must move.
    let cases: [(&[u64], &[usize]); 7] = [
        (&[900, 900, 0, 500], &[3, 4]),
        (&[900, 0], &[2]),
        (&[900, 900, 900, 900], &[]),
        (&[0, 0, 0, 0], &[]),
        (&[100, 100, 0, 0], &[]),
        (&[900, 0, 0, 0], &[]),
        (&[900], &[]),
    ];
    for (ahead, moved) in cases {
        let mut scene = Scene::new(ahead.len());
        let leads =
            |scene: &Scene| Vec::from_iter((0..=ahead.len()).filter(|&it| scene.peers.are_both_late(it)));
        for ms in 1000..1100 {
            (1..)
                .zip(ahead)
                .for_each(|(it, by)| scene.peers.handle_report(it, vec![parcel(ms)], scene.at(ms - by)));
            scene.hear(ms, []);
            assert!(ms > 1003 || leads(&scene).is_empty(), "a few late parcels move nobody");
        }
        assert_eq!(leads(&scene), moved, "{ahead:?}");
        (1100..1200).for_each(|ms| scene.hear(ms, 1..=ahead.len()));
        assert!(leads(&scene).is_empty(), "it has caught up");
    }
}
