//! The writer against a plain count of votes, when hedges and retries spread each payment over up to four bundles,
//! and when some of the votes are hidden from it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{Bundle, Payment, Record, Stamp, Timestamp};
use tallyline_reader::Followed;
use tallyline_store::FaultyDisk;

use super::Resend;
use crate::address::{Bitmap, Location};
use crate::fuzzing::script::review;
use crate::writer::Writer;

const TICK: Duration = Duration::from_millis(10);

/// Times are in ticks.
#[derive(Clone, Copy, Default)]
struct Conditions {
    /// How many validators get bundles at all, and how often one of them misses one.
    awake: u16,
    loss: f64,
    /// The longest that a bundle takes to a validator, and that a validator's log takes to the archive.
    slowest_bundle: u32,
    slowest_log: u32,
    /// How often a payment is sent once more, and the longest wait before that.
    hedged: f64,
    longest_hedge: u32,
    /// How many of the first validators never show the archive their logs.
    hiding: u16,
    /// How far the last two clocks are ahead and behind.
    skew: Duration,
}

/// A bundle, and the number of each of its payments.
type Numbered = Arc<(Arc<Bundle>, Vec<usize>)>;

/// Gateways and honest validators.
struct World<'a> {
    sample: &'a Sample,
    conditions: Conditions,
    rng: StdRng,
    tick: u32,
    /// Each payment, and who has voted for it.
    payments: Vec<(Payment, Bitmap)>,
    hedges: BTreeMap<u32, BTreeSet<usize>>,
    to_validators: BTreeMap<(u32, u16), Vec<Numbered>>,
    /// Each validator's last record, and how late its log is.
    logs: Vec<(Option<Record>, u32)>,
    to_archive: BTreeMap<u32, Vec<(Record, Vec<Numbered>)>>,
    /// The votes for each payment that the archive has been given.
    shown: Vec<usize>,
    quorums_shown: u64,
}

impl<'a> World<'a> {
    fn new(sample: &'a Sample, conditions: Conditions, seed: u64) -> Self {
        let mut rng = StdRng::seed_from_u64(seed);
        let logs =
            (0..conditions.awake).map(|_| (None, rng.random_range(0..=conditions.slowest_log))).collect();
        let (payments, hedges, to_validators, to_archive, shown) = Default::default();
        Self {
            sample,
            conditions,
            rng,
            tick: 0,
            payments,
            hedges,
            to_validators,
            logs,
            to_archive,
            shown,
            quorums_shown: 0,
        }
    }

    fn now(&self) -> Duration {
        TICK * self.tick
    }

    fn is_quiet(&self) -> bool {
        self.hedges.is_empty() && self.to_validators.is_empty() && self.to_archive.is_empty()
    }

    /// One tick, in which `fresh` payments are made and `gateways` each send a bundle. Returns what the archive gets.
    fn step(&mut self, fresh: Vec<Payment>, gateways: usize) -> Vec<Followed> {
        self.tick += 1;
        let mut due = Vec::from_iter(self.hedges.remove(&self.tick).unwrap_or_default());
        due.extend(fresh.into_iter().map(|payment| self.pay(payment)));
        for gateway in 0..gateways.min(due.len()) {
            self.broadcast(due[gateway..].iter().copied().step_by(gateways).collect());
        }
        (0..self.conditions.awake).for_each(|validator| self.seal(validator));
        self.deliver()
    }

    fn pay(&mut self, payment: Payment) -> usize {
        let (number, mut at) = (self.payments.len(), self.tick);
        self.payments.push((payment, Bitmap::default()));
        self.shown.push(0);
        for _ in 0..3 {
            if !self.rng.random_bool(self.conditions.hedged) {
                break;
            }
            at += self.rng.random_range(1..=self.conditions.longest_hedge);
            self.hedges.entry(at).or_default().insert(number);
        }
        number
    }

    fn broadcast(&mut self, numbers: Vec<usize>) {
        let payments = numbers.iter().map(|&number| self.payments[number].0).collect();
        let bundle = Arc::new((Arc::new(Bundle::new(&self.sample.network, payments)), numbers));
        for validator in 0..self.conditions.awake {
            let at = self.tick + self.rng.random_range(0..=self.conditions.slowest_bundle);
            if !self.rng.random_bool(self.conditions.loss) {
                self.to_validators.entry((at, validator)).or_default().push(bundle.clone());
            }
        }
    }

    fn seal(&mut self, validator: u16) {
        let Some(bundles) = self.to_validators.remove(&(self.tick, validator)) else { return };
        let (time, mut stamps) = (self.clock(validator), Vec::new());
        for (bundle, numbers) in bundles.iter().map(|it| &**it) {
            let mut exclusions = Bitmap::default();
            for (index, &number) in numbers.iter().enumerate() {
                let voters = &mut self.payments[number].1;
                if voters.contains(validator.into()) {
                    exclusions.insert(index);
                }
                voters.insert(validator.into());
            }
            stamps.push(Stamp {
                bundle: bundle.root(),
                ballot: tallyline_protocol::Positions::into(exclusions),
            });
        }
        let (last, lateness) = &mut self.logs[usize::from(validator)];
        let record = self.sample.record(validator, last.as_ref(), time, stamps);
        if validator >= self.conditions.hiding {
            self.to_archive
                .entry(self.tick + *lateness)
                .or_default()
                .push((last.insert(record).clone(), bundles));
        }
    }

    fn clock(&self, validator: u16) -> Timestamp {
        let (time, skew) = (Sample::EPOCH + self.now(), self.conditions.skew);
        *[time + skew, time - skew].get(usize::from(self.conditions.awake - 1 - validator)).unwrap_or(&time)
    }

    /// Makes every validator seal at the next tick.
    fn beat(&mut self) {
        (0..self.conditions.awake)
            .for_each(|at| _ = self.to_validators.entry((self.tick + 1, at)).or_default());
    }

    fn resend(&mut self, (bundle, validators): Resend) {
        let number = |payment| self.payments.iter().position(|(own, _)| own == payment).unwrap();
        let bundle = Arc::new((bundle.clone(), bundle.payments().iter().map(number).collect()));
        for validator in validators.iter() {
            self.to_validators.entry((self.tick + 1, validator.0)).or_default().push(bundle.clone());
        }
    }

    /// How many payments have a quorum, counting hidden votes.
    fn quorums(&self) -> u64 {
        let quorum = self.sample.network.quorum().size();
        self.payments.iter().filter(|(_, voters)| voters.iter().count() >= quorum).count() as u64
    }

    fn deliver(&mut self) -> Vec<Followed> {
        let (network, mut batch) = (&self.sample.network, Vec::new());
        for (record, bundles) in self.to_archive.remove(&self.tick).unwrap_or_default() {
            for (stamp, (bundle, numbers)) in record.stamps.iter().zip(bundles.iter().map(|it| &**it)) {
                batch.push(Followed::Bundle(bundle.clone()));
                for (_, &number) in
                    numbers.iter().enumerate().filter(|it| !stamp.ballot.exclusions().contains(it.0))
                {
                    self.shown[number] += 1;
                    self.quorums_shown += u64::from(self.shown[number] == network.quorum().size());
                }
            }
            batch.push(Followed::Record(Arc::new(record.verify(network).unwrap())));
        }
        batch
    }
}

/// Plays `ticks` of `rate` payments each until all is quiet, and calls `between` after each tick.
fn play(
    world: &mut World,
    ticks: u32,
    rate: u64,
    mut between: impl FnMut(&mut Writer, &World),
) -> (Writer, tempfile::TempDir) {
    let (sample, folder) = (world.sample, tempfile::tempdir().unwrap());
    let (network, disk) = (Arc::new(sample.network.clone()), Arc::new(FaultyDisk::new()));
    let mut writer = Writer::open(network, disk, folder.path(), 256).unwrap();
    while world.tick < ticks || !world.is_quiet() {
        let payers = 0..if world.tick < ticks { rate } else { 0 };
        let batch =
            world.step(payers.map(|payer| sample.payment(payer, 999, world.tick.into(), 1)).collect(), 3);
        writer.take(&batch, world.now()).unwrap();
        between(&mut writer, world);
        writer.checkpoint_if_due().unwrap();
    }
    (writer, folder)
}

fn confirmed(writer: &Writer) -> u64 {
    writer.store.summary.read().confirmed
}

#[test]
fn every_quorum_is_announced_once_and_every_decided_bundle_is_closed_however_late_the_parts_come() {
    let sample = Sample::new(1, 11);
    for seed in 0..12 {
        let rng = &mut StdRng::seed_from_u64(seed);
        let mut delay = || [1, 30, 6000][rng.random_range(0..3)];
        let (slowest_bundle, slowest_log, longest_hedge) = (delay(), delay(), delay());
        let (awake, loss) = [(9, 0.0), (10, 0.1), (11, 0.3)][seed as usize % 3];
        let conditions = Conditions {
            awake,
            loss,
            slowest_bundle,
            slowest_log,
            hedged: 0.7,
            longest_hedge,
            ..Conditions::default()
        };
        let mut world = World::new(&sample, conditions, seed);
        let (mut writer, _folder) = play(&mut world, 30, 12, |writer, world| {
            review(writer, world.now(), rng.random_range(0..3)).unwrap();
            assert!(confirmed(writer) <= world.quorums_shown, "seed {seed}");
        });
        review(&mut writer, world.now() + Duration::from_secs(1), usize::MAX).unwrap();
        assert_eq!(confirmed(&writer), world.quorums_shown, "seed {seed}");
        assert!(world.quorums_shown > 100, "seed {seed} tests too little");

        review(&mut writer, world.now() + Duration::from_secs(60), usize::MAX).unwrap();
        let is_undecided = |(payment, voters): &(Payment, Bitmap)| {
            (voters.iter().count() < sample.network.quorum().size()).then(|| payment.id(&sample.network))
        };
        let undecided = world.payments.iter().filter_map(is_undecided);
        let copies =
            undecided.flat_map(|id| writer.store.index.voted(crate::disk::id_tag(&id)).map(Result::unwrap));
        let open = BTreeSet::from_iter(copies.map(Location::address));
        assert_eq!(writer.indexer.review_queue.bundles(), Vec::from_iter(open), "seed {seed}");
    }
}

#[test]
fn no_split_quorum_waits_for_a_review_queue_that_is_behind() {
    let sample = Sample::new(1, 11);
    for (seed, rate) in [(0, 3), (1, 30), (2, 200)] {
        let conditions = Conditions {
            awake: 9,
            loss: 0.0,
            slowest_bundle: 60,
            slowest_log: 10,
            hedged: 0.7,
            longest_hedge: 25,
            ..Conditions::default()
        };
        let mut world = World::new(&sample, conditions, seed);
        let (writer, _folder) = play(&mut world, 30, rate, |writer, world| {
            // For the review queue no time passes, so nothing that waits its turn is ever reviewed.
            review(writer, Duration::ZERO, usize::MAX).unwrap();
            assert_eq!(confirmed(writer), world.quorums_shown, "seed {seed}, tick {}", world.tick);
        });
        assert_eq!(confirmed(&writer), 30 * rate);
    }
}

/// Plays on to the tick `until`, with heartbeats. Returns how many bundles were sent again.
fn play_on(writer: &mut Writer, world: &mut World, until: u32) -> usize {
    let mut sent = 0;
    while world.tick < until {
        if world.tick.is_multiple_of(10) {
            world.beat();
        }
        writer.take(&world.step(Vec::new(), 3), world.now()).unwrap();
        while writer.review_next(world.now()).unwrap() {}
        sent += writer.poll_resend(world.now()).map_or(0, |resend| {
            world.resend(resend);
            1
        });
    }
    sent
}

#[test]
fn every_quorum_that_rests_on_hidden_votes_is_announced_as_fast_as_resends_may_go_whatever_the_clocks() {
    let sample = Sample::new(1, 11);
    for (seed, loss, skew_s) in [(0, 0.1, 0), (1, 0.2, 2), (2, 0.5, 2), (3, 0.1, 3600)] {
        let (skew, steady) = (Duration::from_secs(skew_s), Conditions { awake: 11, ..Conditions::default() });
        let hedges =
            Conditions { slowest_bundle: 20, slowest_log: 20, hedged: 0.3, longest_hedge: 50, ..steady };
        let mut world = World::new(&sample, Conditions { loss, hiding: 2, skew, ..hedges }, seed);
        let (mut writer, _folder) = play(&mut world, 60, 6, |_, _| {});
        assert!(world.quorums_shown < world.quorums(), "seed {seed} hides nothing");
        let until = world.tick + 1000;
        play_on(&mut writer, &mut world, until);
        // A payment that reached none but the liars has no quorum, and is unknown to the archive.
        let seen = world.shown.iter().filter(|&&votes| votes > 0).count() as u64;
        assert_eq!((confirmed(&writer), world.quorums()), (seen, seen), "seed {seed}");
    }
}

#[test]
fn wrong_clocks_do_not_make_a_payment_that_is_gathering_its_votes_look_stuck() {
    let (sample, skew) = (Sample::new(1, 11), Duration::from_secs(2));
    let mut world =
        World::new(&sample, Conditions { awake: 11, slowest_bundle: 30, skew, ..Conditions::default() }, 0);
    let (mut writer, _folder) = play(&mut world, 0, 0, |_, _| {});
    for payer in 0..100 {
        writer.take(&world.step(vec![sample.payment(payer, 999, 0, 1)], 1), world.now()).unwrap();
        let until = world.tick + 40;
        assert_eq!(play_on(&mut writer, &mut world, until), 0);
    }
    assert_eq!(confirmed(&writer), 100);
}

#[test]
fn a_payment_that_waits_in_a_backlog_for_under_a_second_is_not_resent() {
    let conditions = Conditions { awake: 11, slowest_bundle: 90, ..Conditions::default() };
    let sample = Sample::new(1, 11);
    let mut world = World::new(&sample, conditions, 0);
    let (mut writer, _folder) = play(&mut world, 0, 0, |_, _| {});
    for payer in 0..30 {
        writer.take(&world.step(vec![sample.payment(payer, 999, 0, 1)], 1), world.now()).unwrap();
        let until = world.tick + 100;
        assert_eq!(play_on(&mut writer, &mut world, until), 0);
    }
    assert_eq!(confirmed(&writer), 30);
}
