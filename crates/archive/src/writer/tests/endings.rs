//! Three archives end split votes, in virtual time. The validators here check each proposal as real ones do.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tallyline_protocol::sample::Sample;
use tallyline_protocol::wire::{self, Answer, Refusal, ToValidator};
use tallyline_protocol::{
    Account, Ballot, Bundle, Choice, Evidence, Fate, Offset, OwnYes, Payment, ProofFile, Proposal, Record,
    Round, Run, SealOrVote, Stamp, Terms, Timestamp, ValidatorIndex, ValidatorSet,
};
use tallyline_reader::Followed;
use tallyline_store::FaultyDisk;

use crate::address::Address;
use crate::config::DEFAULT_CHECKPOINT_KIB;
use crate::endings::hull::CLAIMS_COMPARED;
use crate::endings::{Proposer, Transmit};
use crate::fuzzing::script::review;
use crate::query::QueryContext;
use crate::writer::Writer;

const TICK: Duration = Duration::from_millis(50);
/// From an archive's message until the votes on it are in that archive.
const ROUND_TRIP: Duration = Duration::from_millis(200);

struct Archive {
    writer: Writer,
    disk: FaultyDisk,
    folder: tempfile::TempDir,
}

#[derive(Default)]
struct Validator {
    last: Option<Record>,
    unsealed: Vec<Stamp>,
    /// By payer: every yes, and every vote of a later round, with its time.
    votes: BTreeMap<Account, Vec<(Terms, Round, Choice, Timestamp)>>,
    /// What it says in place of any vote of round 0.
    refusal: Option<Refusal>,
    /// How fast its clock is.
    ahead: Duration,
}

struct World {
    sample: Sample,
    now: Duration,
    /// `None` while it is down.
    archives: Vec<Option<Archive>>,
    validators: Vec<Validator>,
    down: Range<usize>,
    /// These vote against whatever is proposed.
    liars: Range<usize>,
    /// These vote in round 0 on only some payments of a bundle, each on others.
    uneven: Range<usize>,
    in_flight: VecDeque<(Duration, usize, Transmit)>,
    unshown: Vec<Arc<Bundle>>,
    reviews_per_tick: usize,
    /// Each message's archive and round, and how many payments it asked about.
    sent: Vec<(usize, Round, usize)>,
}

impl Archive {
    fn open(sample: &Sample, index: usize, disk: FaultyDisk, folder: tempfile::TempDir) -> Self {
        let network = Arc::new(sample.network.clone());
        let mut writer =
            Writer::open(network.clone(), Arc::new(disk.clone()), folder.path(), DEFAULT_CHECKPOINT_KIB)
                .unwrap();
        writer.proposer = Proposer::new(network, Some(index));
        writer.store.recall.write().may_answer = true;
        Self { writer, disk, folder }
    }
}

impl Validator {
    fn first_round(&mut self, terms: &Terms, time: Timestamp) -> Option<Choice> {
        let votes = self.votes.entry(terms.payer).or_default();
        let mut yeses =
            votes.iter().filter(|&&(_, round, ..)| round == Round::FIRST).map(|(other, ..)| other);
        if self.refusal.is_some() || yeses.clone().any(|other| other.range() == terms.range()) {
            return None;
        }
        if time > terms.deadline
            || yeses.any(|other| other.is_rival(terms))
            || votes.iter().any(|it| it.0 == *terms)
        {
            return Some(Choice::No);
        }
        votes.push((*terms, Round::FIRST, Choice::Yes, time));
        Some(Choice::Yes)
    }

    fn later_round(
        &mut self,
        terms: &Terms,
        round: Round,
        (asked, shown): (Choice, OwnYes),
        time: Timestamp,
    ) -> (Choice, Timestamp) {
        let votes = self.votes.entry(terms.payer).or_default();
        if let Some(&(.., choice, date)) = votes.iter().find(|it| it.1 == round && it.0 == *terms) {
            return (choice, date);
        }
        let yeses = || votes.iter().filter(|it| it.2 == Choice::Yes);
        let is_taken = yeses().any(|it| it.1 == Round::FIRST && it.0.range() == terms.range());
        assert!(asked == Choice::No || !is_taken || shown != OwnYes::NotShown, "it is not shown its own yes");
        let choice = if yeses().any(|it| it.1 == round && it.0.is_rival(terms)) { Choice::No } else { asked };
        let date = yeses().find(|it| it.0 == *terms).map_or(time, |it| it.3);
        votes.push((*terms, round, choice, date));
        (choice, date)
    }
}

impl World {
    fn new(validators: usize) -> Self {
        let sample = Sample::new(1, validators).with_archives(3);
        let open =
            |index| Some(Archive::open(&sample, index, FaultyDisk::new(), tempfile::tempdir().unwrap()));
        let (archives, validators) =
            ((0..3).map(open).collect(), (0..validators).map(|_| Validator::default()).collect());
        let (now, down, liars, uneven, in_flight, unshown, sent) = Default::default();
        Self {
            sample,
            now,
            archives,
            validators,
            down,
            liars,
            uneven,
            in_flight,
            unshown,
            sent,
            reviews_per_tick: usize::MAX,
        }
    }

    fn time(&self) -> Timestamp {
        Sample::EPOCH + self.now
    }

    /// Rivals for the same range.
    fn rivals<const N: usize>(&self, payer: u64) -> [Payment; N] {
        let terms = |number| self.sample.terms(payer, 1000 + number as u64, 0, 5).dated(self.time());
        std::array::from_fn(|number| terms(number).sign(&self.sample.network, &self.sample.wallet(payer)))
    }

    fn owner(&self, payment: &Payment, round: u32) -> usize {
        self.sample.network.turn(&payment.terms.payer, Round(round))
    }

    fn submit(&mut self, to: impl IntoIterator<Item = usize>, payments: &[Payment]) {
        let (bundle, time) = (Arc::new(Bundle::new(&self.sample.network, payments.to_vec())), self.time());
        for validator in to {
            let heeds =
                |index: usize| !self.uneven.contains(&validator) || (index >> (validator % 2)) & 1 == 0;
            let (validator, mut ballot) = (&mut self.validators[validator], Ballot::default());
            for (index, payment) in payments.iter().enumerate() {
                match validator.first_round(&payment.terms, time + validator.ahead).filter(|_| heeds(index)) {
                    None => ballot.abstain(index),
                    Some(Choice::No) => ballot.say_no(index),
                    Some(Choice::Yes) => {}
                }
            }
            validator.unsealed.push(Stamp { bundle: bundle.root(), ballot });
        }
        self.unshown.push(bundle);
    }

    /// Has a validator vote in a later round, on each payment that is asked about.
    fn vote(
        &mut self,
        validator: usize,
        bundle: &Bundle,
        round: Round,
        asked: Vec<Option<(Choice, OwnYes)>>,
    ) {
        let (mut ballot, time) = (Ballot::new(round), self.time() + self.validators[validator].ahead);
        for (index, (payment, asked)) in bundle.payments().iter().zip(asked).enumerate() {
            match asked
                .map(|asked| self.validators[validator].later_round(&payment.terms, round, asked, time))
            {
                None => ballot.abstain(index),
                Some((choice, date)) if (choice == Choice::Yes) != self.liars.contains(&validator) => {
                    ballot.date_yes(index, date)
                }
                Some(_) => ballot.say_no(index),
            }
        }
        self.validators[validator].unsealed.push(Stamp { bundle: bundle.root(), ballot });
    }

    /// What a lying archive can bring about when both choices have support.
    fn meddle(&mut self, to: Range<usize>, payment: Payment, round: u32, choice: Choice) {
        let bundle = Arc::new(Bundle::new(&self.sample.network, vec![payment]));
        to.for_each(|it| self.vote(it, &bundle, Round(round), vec![Some((choice, OwnYes::ForOverlapping))]));
        self.unshown.push(bundle);
    }

    fn propose(&mut self, archive: usize, to: &[usize], proposal: &Proposal) {
        let network = self.sample.network.clone();
        let bundle = Arc::new(Bundle::decode(&network, proposal.body.clone()).unwrap());
        for &validator in to {
            let motions = proposal.verify(&network, &bundle, ValidatorIndex(validator as u16)).unwrap();
            for (motion, payment) in motions.iter().zip(bundle.payments()) {
                let wait = network.wait_for_turn(archive, &payment.terms.payer, proposal.round);
                let time = self.time() + self.validators[validator].ahead;
                assert!(
                    wait.is_zero() || motion.is_none_or(|it| it.waiting_since() + wait <= time),
                    "it is out of turn"
                );
            }
            let asked = motions.iter().map(|motion| motion.map(|it| (it.choice(), it.own_yes())));
            self.vote(validator, &bundle, proposal.round, asked.collect());
        }
        self.unshown.push(bundle);
    }

    fn deliver(&mut self, archive: usize, Transmit { to, message }: Transmit) {
        assert!(wire::encode(&message).len() <= wire::MAX_FRAME_BYTES);
        let to: Vec<_> =
            to.iter().map(ValidatorIndex::as_usize).filter(|it| !self.down.contains(it)).collect();
        let bundle = match message {
            ToValidator::Submit(root, body) => {
                self.sent.push((archive, Round::FIRST, body.claimed_count()));
                self.submit(to.iter().copied(), &body.payments().unwrap());
                root
            }
            ToValidator::Propose(proposal) => {
                self.sent.push((
                    archive,
                    proposal.round,
                    proposal.yes.iter().chain(proposal.no.iter()).count(),
                ));
                self.propose(archive, &to, &proposal);
                proposal.bundle
            }
            other => panic!("{other:?}"),
        };
        for validator in to {
            let refusals = Vec::from_iter(self.validators[validator].refusal.clone().map(|it| (0, it)));
            if let Some(Archive { writer, .. }) = &mut self.archives[archive] {
                let answer = Answer { bundle, vote: None, earlier: Vec::new(), refusals };
                writer.proposer.handle_answer(ValidatorIndex(validator as u16), &answer);
            }
        }
    }

    fn tick(&mut self) {
        while let Some((_, archive, transmit)) = self.in_flight.pop_front_if(|(due, ..)| *due <= self.now) {
            self.deliver(archive, transmit);
        }
        let mut batch: Vec<_> = self.unshown.drain(..).map(Followed::Bundle).collect();
        let (time, mut live) = (self.time(), ValidatorSet::default());
        for (index, validator) in
            (0..).zip(&mut self.validators).filter(|(it, _)| !self.down.contains(&usize::from(*it)))
        {
            live.insert(ValidatorIndex(index));
            if !validator.unsealed.is_empty() || self.now.as_millis().is_multiple_of(100) {
                let record = self.sample.record(
                    index,
                    validator.last.as_ref(),
                    time + validator.ahead,
                    std::mem::take(&mut validator.unsealed),
                );
                let record = validator.last.insert(record).clone().verify(&self.sample.network).unwrap();
                batch.push(Followed::Record(Arc::new(record)));
            }
        }
        for (index, archive) in self.archives.iter_mut().enumerate() {
            let Some(Archive { writer, .. }) = archive else { continue };
            writer.take(&batch, self.now).unwrap();
            writer.handle_live(live);
            review(writer, self.now, self.reviews_per_tick).unwrap();
            let sent = std::iter::from_fn(|| writer.proposer.poll_transmit(self.now));
            self.in_flight.extend(sent.map(|transmit| (self.now + ROUND_TRIP, index, transmit)));
        }
        self.now += TICK;
    }

    fn run_for(&mut self, ms: u64) {
        let until = self.now + Duration::from_millis(ms);
        while self.now <= until {
            self.tick();
        }
    }

    /// The fate and round that every archive gives the payment. If it has ended, their proofs hold.
    fn standing(&self, payment: &Payment) -> (Fate, u32) {
        let (network, mut all) = (&self.sample.network, Vec::new());
        for archive in self.archives.iter().flatten() {
            let mut context = QueryContext::new(&archive.writer.store);
            let known = context.with_votes(*payment).unwrap();
            let judged = context.judge(&known).unwrap();
            if let Some(proof) = context.proof(&known, &judged).unwrap() {
                ProofFile::decode(network, &proof.0).unwrap().verify(network).unwrap();
            }
            all.push((judged.fate, judged.round.0));
        }
        assert!(all.iter().all(|other| *other == all[0]), "{all:?}");
        all[0]
    }

    /// Checks that all has ended, with so many payments announced as confirmed and as dead, and no honest validator accused.
    #[track_caller]
    fn assert_ended(&self, confirmed: u64, dead: u64) {
        for Archive { writer, .. } in self.archives.iter().flatten() {
            let summary = writer.store.summary.read();
            assert_eq!(
                (summary.confirmed, summary.dead, writer.indexer.review_queue.len()),
                (confirmed, dead, 0)
            );
            let mut logs = summary.validators.iter().enumerate();
            assert!(logs.all(|(index, log)| log.evidence.is_empty() || self.liars.contains(&index)));
        }
    }
}

#[test]
fn a_split_of_any_proportions_among_150_ends_in_one_more_round_and_a_second_and_a_half() {
    let mut world = World::new(150);
    let shares = [
        [119, 31, 0],
        [91, 59, 0],
        [90, 60, 0],
        [75, 75, 0],
        [60, 60, 0],
        [59, 59, 32],
        [50, 50, 50],
        [80, 1, 40],
    ];
    let mut races = Vec::new();
    for (payer, shares) in (0..).zip(shares) {
        let (rivals, mut voters) = (world.rivals::<3>(payer), 0..150);
        let race: Vec<_> = rivals.into_iter().zip(shares).filter(|&(_, share)| share > 0).collect();
        race.iter().for_each(|&(payment, share)| world.submit(voters.by_ref().take(share), &[payment]));
        races.push(race);
    }
    world.run_for(250);
    assert!(world.in_flight.is_empty(), "nothing has been open for long enough");
    world.run_for(1200);
    let ends = |race: &Vec<(Payment, usize)>| Vec::from_iter(race.iter().map(|(it, _)| world.standing(it)));
    let ends: Vec<_> = races.iter().map(ends).collect();
    assert!(ends.iter().flatten().all(|&(fate, round)| fate.is_final() && round <= 1), "{ends:?}");
    let winners = ends.iter().map(|race| race.iter().filter(|(fate, _)| *fate == Fate::Confirmed).count());
    assert_eq!(Vec::from_iter(winners), [1, 1, 1, 1, 1, 0, 0, 1]);
    world.assert_ended(6, 13);
}

#[test]
fn rivals_that_few_validators_got_are_sent_on_to_the_rest() {
    let mut world = World::new(11);
    let [first, second] = world.rivals(0);
    world.submit(0..1, &[first]);
    world.submit(1..2, &[second]);
    world.run_for(1500);
    world.assert_ended(1, 1);
}

#[test]
fn a_split_ends_though_the_rounds_owner_is_down_and_f_validators_are_down_or_lie() {
    for lie in [false, true] {
        let mut world = World::new(150);
        let [first, second] = world.rivals(0);
        let owner = world.owner(&first, 1);
        world.archives[owner] = None;
        *(if lie { &mut world.liars } else { &mut world.down }) = 121..150;
        world.submit(0..61, &[first]);
        world.submit(61..121, &[second]);
        world.run_for(2500);
        world.assert_ended(1, 1);
        assert!(world.sent.iter().all(|&(archive, ..)| archive == (owner + 1) % 3), "{:?}", world.sent);
    }
}

#[test]
fn a_lying_archive_delays_an_end_only_until_an_honest_ones_turn() {
    let mut world = World::new(150);
    let [first, second] = world.rivals(0);
    let liar = world.owner(&first, 1);
    (world.archives[liar], world.down) = (None, 121..150);
    world.submit(0..61, &[first]);
    world.submit(61..121, &[second]);
    // It splits its own round at the last moment, just ahead of the next archive's proposal.
    world.run_for(1050);
    world.meddle(0..60, second, 1, Choice::Yes);
    world.meddle(60..120, first, 1, Choice::Yes);
    world.run_for(2000);
    world.assert_ended(1, 1);
    assert_eq!(world.standing(&first).1, 2);
}

#[test]
fn an_archive_that_restarts_in_mid_proposal_goes_on_with_the_same_choice() {
    for begun in 0..2 {
        let mut world = World::new(11);
        let rivals = world.rivals::<2>(0);
        let owner = world.owner(&rivals[0], 1);
        world.submit(0..5, &rivals[..1]);
        world.submit(5..10, &rivals[1..]);
        world.meddle(0..4, rivals[begun], 1, Choice::Yes);
        world.tick();
        let Archive { writer, disk, folder } = world.archives[owner].take().unwrap();
        drop(writer);
        world.archives = (0..3).map(|_| None).collect();
        world.archives[owner] = Some(Archive::open(&world.sample, owner, disk, folder));
        world.run_for(1500);
        world.assert_ended(1, 1);
        assert_eq!(world.standing(&rivals[begun]), (Fate::Confirmed, 1));
    }
}

#[test]
fn of_two_long_runs_that_race_one_is_confirmed_whole() {
    let mut world = World::new(6);
    let runs = [1, 2].map(|device| {
        let sign = |offset| {
            let terms =
                Terms { run: Some(Run([device; 16])), ..world.sample.run_payment(0, 1, offset, 1).terms };
            terms.sign(&world.sample.network, &world.sample.wallet(0))
        };
        Vec::from_iter((0..1500).map(sign))
    });
    runs[0].chunks(1000).for_each(|payments| world.submit(0..3, payments));
    runs[1].chunks(700).for_each(|payments| world.submit(3..6, payments));
    world.run_for(1500);
    world.assert_ended(1500, 1500);
    assert!(runs.iter().all(|run| world.standing(&run[0]) == world.standing(&run[1499])));
}

#[test]
fn what_an_outage_leaves_overdue_ends_by_the_bundle_and_no_round_runs_away_meanwhile() {
    // In round 0, by a no in round 1, and by a yes.
    for (up, confirmed) in [(2, false), (4, false), (7, true)] {
        let mut world = World::new(11);
        let deadline = Sample::EPOCH + Duration::from_secs(5);
        let sign = |payer| {
            Terms { deadline, ..world.sample.terms(payer, 100_000, 0, 1) }
                .sign(&world.sample.network, &world.sample.wallet(payer))
        };
        let payments: Vec<_> = (0..10_000).map(sign).collect();
        world.down = up..11;
        payments.chunks(500).for_each(|bundle| world.submit(0..up, bundle));
        world.run_for(7000);
        assert!(world.sent.is_empty());
        world.down = 0..0;
        world.run_for(3000);
        world.assert_ended(if confirmed { 10_000 } else { 0 }, if confirmed { 0 } else { 10_000 });
        assert!(world.sent.len() <= 2 * 3 * 20, "{:?}", world.sent);
        assert!(world.sent.iter().all(|&(_, round, _)| round <= Round(1)));
    }
}

#[test]
fn a_new_split_does_not_wait_behind_what_an_outage_has_left() {
    let mut world = World::new(6);
    world.down = 2..6;
    for payer in 1..400 {
        let terms = Terms { deadline: Sample::EPOCH, ..world.sample.terms(payer, 0, 0, 1) };
        world.submit(0..2, &[terms.sign(&world.sample.network, &world.sample.wallet(payer))]);
    }
    world.run_for(3000);
    (world.down, world.reviews_per_tick) = (0..0, 2);
    let rivals = world.rivals::<2>(0);
    world.run_for(500);
    world.submit(0..3, &rivals[..1]);
    world.submit(3..6, &rivals[1..]);
    world.run_for(1500);
    assert!(rivals.iter().all(|payment| world.standing(payment).0.is_final()));
    assert!(world.archives.iter().flatten().all(|it| it.writer.indexer.review_queue.len() > 100));
}

#[test]
fn a_payment_that_validators_refuse_for_holes_is_confirmed_in_a_later_round() {
    for (refusers, fate) in [(5..6, Fate::Confirmed), (0..0, Fate::Pending)] {
        let mut world = World::new(6);
        let [payment] = world.rivals(0);
        // Validator 4 gave the payer its vote, and logs none.
        (4..6).for_each(|it| world.validators[it].refusal = Some(Refusal::Early));
        refusers.for_each(|it| world.validators[it].refusal = Some(Refusal::TooManyHoles(Vec::new())));
        world.submit(0..6, &[payment]);
        world.run_for(3000);
        assert_eq!(world.standing(&payment).0, fate);
    }
}

#[test]
fn a_payment_below_a_false_floor_is_reported_once_and_not_on_a_liars_word() {
    for refusers in [5..6, 4..6] {
        let mut world = World::new(6);
        let [payment] = world.rivals(0);
        world.validators[4].refusal = Some(Refusal::Early);
        refusers.clone().for_each(|it| world.validators[it].refusal = Some(Refusal::BelowFloor));
        world.submit(0..4, &[payment]);
        world.run_for(10_000);
        let proposer = &mut world.archives[0].as_mut().unwrap().writer.proposer;
        assert_eq!(std::iter::from_fn(|| proposer.poll_stranded()).count(), refusers.len() - 1);
    }
}

#[test]
fn a_liars_yes_for_a_payment_of_the_future_is_sent_to_nobody_until_its_date() {
    let mut world = World::new(11);
    let date = Sample::EPOCH + Duration::from_secs(36);
    for (liar, rival) in world.rivals::<2>(0).into_iter().enumerate() {
        world.submit([liar], &[rival.terms.dated(date).sign(&world.sample.network, &world.sample.wallet(0))]);
    }
    world.run_for(5000);
    assert_eq!(world.sent, []);
    world.run_for(3000);
    world.assert_ended(1, 1);
}

#[test]
fn rivals_that_only_liars_have_voted_for_are_sent_on_at_a_fixed_pace() {
    let mut world = World::new(11);
    for payers in Vec::from_iter(0..2000).chunks(100) {
        let races = Vec::from_iter(payers.iter().map(|&payer| world.rivals::<2>(payer)));
        (0..2).for_each(|liar| world.submit([liar], &Vec::from_iter(races.iter().map(|race| race[liar]))));
    }
    world.run_for(2000);
    let sent: usize = world.sent.iter().filter(|(archive, ..)| *archive == 0).map(|(.., count)| count).sum();
    assert!((1..=1400).contains(&sent), "{sent}");
}

#[test]
fn a_payment_from_late_in_a_long_outage_is_not_taken_for_one_of_the_future() {
    let mut world = World::new(11);
    world.tick();
    world.down = 2..11;
    world.run_for(40_000);
    world.submit(0..2, &world.rivals::<1>(0));
    world.run_for(20_000);
    world.down = 0..0;
    world.run_for(1500);
    world.assert_ended(1, 0);
}

#[test]
fn a_death_that_needs_a_forker_goes_on_until_the_other_logs_show_it() {
    let mut world = World::new(11);
    let [one, other] = [0, 1].map(|us| world.sample.record(10, None, Timestamp(us), Vec::new()).seal);
    let fork = Evidence::Fork(SealOrVote::Seal(one), SealOrVote::Seal(other));
    world.archives.iter_mut().flatten().for_each(|it| it.writer.accuse(&fork).unwrap());
    let terms = Terms { deadline: Sample::EPOCH, ..world.sample.terms(0, 1, 0, 1) };
    let payment = terms.sign(&world.sample.network, &world.sample.wallet(0));
    world.submit(0..2, &[payment]);
    world.tick();
    world.submit(2..11, &[payment]);
    world.liars = 10..11;
    world.run_for(2000);
    world.assert_ended(0, 1);
    let store = &world.archives[0].as_ref().unwrap().writer.store;
    let sound = QueryContext::new(store).with_votes(payment).unwrap().logged(store.summary.read().forkers());
    assert_eq!(sound.standing(world.sample.network.quorum(), terms.kind()).fate, Fate::Dead);
}

#[test]
fn a_payment_that_one_honest_validator_has_seen_waits_behind_nothing_that_liars_stamp() {
    // They take up the lane for reminders, and then the archives' time for reviews.
    for (bundles, size, reviews_per_tick) in [(20, 400, usize::MAX), (1000, 1, 4)] {
        let mut world = World::new(11);
        world.reviews_per_tick = reviews_per_tick;
        for bundle in 1..=bundles {
            let payments = (0..size).map(|it| world.rivals::<1>(bundle * size + it)[0]);
            world.submit(9..11, &Vec::from_iter(payments));
        }
        world.run_for(1500);
        let [payment] = world.rivals(0);
        world.submit(0..1, &[payment]);
        world.run_for(2000);
        assert_eq!(world.standing(&payment).0, Fate::Confirmed, "{bundles} bundles");
    }
}

#[test]
fn honest_yeses_for_one_payment_do_not_speed_up_the_rivals_that_liars_stamp_for_it() {
    let mut world = World::new(11);
    world.submit(0..4, &world.rivals::<1>(0));
    let flood = Vec::from_iter((1..=2000).map(|amount| world.sample.payment(0, 1, 0, 5 + amount)));
    for payments in flood.chunks(100) {
        let bundle = Arc::new(Bundle::new(&world.sample.network, payments.to_vec()));
        world.validators[10].unsealed.push(Stamp::all(bundle.root()));
        world.unshown.push(bundle);
    }
    // Nothing is answered, so all of them stay open.
    for _ in 0..20 {
        world.tick();
        for (_, archive, Transmit { message, .. }) in world.in_flight.drain(..) {
            let ToValidator::Submit(_, body) = message else { panic!("{message:?}") };
            world.sent.push((archive, Round::FIRST, body.claimed_count()));
        }
    }
    let sent: usize = world.sent.iter().filter(|(archive, ..)| *archive == 0).map(|(.., count)| count).sum();
    assert!((1..=1000).contains(&sent), "{sent}");
}

/// An outage of 7 s, in which the first validators stamp 40 bundles of 50 payments that have 5 s to live. A tenth are one payer's.
fn leave_a_large_backlog(world: &mut World, up: usize) -> Vec<Payment> {
    let deadline = Sample::EPOCH + Duration::from_secs(5);
    let sign = |number: u64| {
        let payer = if number.is_multiple_of(10) { 0 } else { number };
        let terms = Terms { deadline, ..world.sample.run_payment(payer, 100_000, number, 1).terms };
        terms.sign(&world.sample.network, &world.sample.wallet(payer))
    };
    let payments: Vec<_> = (0..2000).map(sign).collect();
    world.down = up..world.validators.len();
    payments.chunks(50).for_each(|bundle| world.submit(0..up, bundle));
    payments
}

#[test]
fn a_large_backlog_is_shared_out_and_takes_one_message_for_each_bundle_and_round() {
    for (up, confirmed, rounds) in [(2, 0, 1), (4, 0, 2), (7, 2000, 2)] {
        let mut world = World::new(11);
        let payments = leave_a_large_backlog(&mut world, up);
        world.run_for(6950);
        world.down = 0..0;
        world.run_for(4000);
        world.assert_ended(confirmed, 2000 - confirmed);
        assert!(world.standing(&payments[7]).0.is_final());
        // An archive that has finished its own helps the others.
        assert!(world.sent.iter().all(|&(.., count)| count == 50), "{:?}", world.sent);
        let first_round = world.sent.iter().filter(|&&(_, round, _)| round == Round::FIRST).count();
        assert!(first_round == 40 && world.sent.len() <= 40 + 3 * 40 * (rounds - 1), "{:?}", world.sent);
    }
}

#[test]
fn a_large_backlog_ends_once_though_an_archive_is_down_and_some_payments_have_copies_and_rivals() {
    for (up, confirmed) in [(3, 0), (6, 2000)] {
        let mut world = World::new(11);
        world.archives[0] = None;
        let payments = leave_a_large_backlog(&mut world, up);
        world.down = up + 1..11;
        world.submit([up], &payments[..30]);
        // A liar has also said yes to a rival.
        let rival = Terms { deadline: Sample::EPOCH, ..world.sample.terms(77, 1, 77, 2) };
        let rival = rival.sign(&world.sample.network, &world.sample.wallet(77));
        let bundle = Arc::new(Bundle::new(&world.sample.network, vec![rival]));
        world.run_for(6950);
        world.validators[0].unsealed.push(Stamp::all(bundle.root()));
        world.unshown.push(bundle);
        world.down = 0..0;
        world.run_for(20_000);
        for Archive { writer, .. } in world.archives.iter().flatten() {
            let summary = writer.store.summary.read().clone();
            assert_eq!((summary.confirmed, summary.dead), (confirmed, 2001 - confirmed), "{up} were up");
            assert!(summary.has_evidence(ValidatorIndex(0), "overlapping_votes"));
            let (page, _) = QueryContext::new(&writer.store)
                .exceptions(rival.terms.payer.bank, Default::default())
                .unwrap();
            assert!(!page.verify(&world.sample.network).unwrap().void.is_empty());
        }
    }
}

#[test]
fn liars_who_vote_unevenly_break_up_no_lot() {
    for (up, confirmed, down) in [(2, 0, 0..0), (4, 0, 0..0), (7, 2000, 0..0), (4, 0, 9..10)] {
        let mut world = World::new(11);
        leave_a_large_backlog(&mut world, up);
        world.run_for(6950);
        (world.down, world.uneven) = (down, 9..11);
        world.run_for(4000);
        world.assert_ended(confirmed, 2000 - confirmed);
        assert!(world.sent.iter().all(|&(.., count)| count == 50), "{:?}", world.sent);
        for Archive { writer, .. } in world.archives.iter().flatten() {
            let tallies = writer.store.index.tallies_in(Address(0)..writer.store.summary.read().end);
            let in_lots: usize = tallies.map(|it| it.unwrap().1.verdicts.dead_alone.iter().count()).sum();
            assert_eq!(in_lots as u64, 2000 - confirmed);
        }
    }
}

/// One account splits the votes on so many pairs, all with one `known`. Returns how many claims were compared for each.
fn comparisons_to_end(pairs: u64, runs: [u8; 2]) -> usize {
    let mut world = World::new(6);
    let owner = world.sample.network.turn(&world.sample.account(0), Round(1));
    (0..3).filter(|&it| it != owner).for_each(|it| world.archives[it] = None);
    for (payee, run, voters) in [(1, runs[0], 0..4), (2, runs[1], 4..6)] {
        let sign = |offset| {
            let terms = Terms {
                run: Some(Run([run; 16])),
                known: Offset(0),
                ..world.sample.terms(0, payee, offset, 1)
            };
            terms.sign(&world.sample.network, &world.sample.wallet(0))
        };
        Vec::from_iter((0..pairs).map(sign)).chunks(100).for_each(|some| world.submit(voters.clone(), some));
    }
    CLAIMS_COMPARED.set(0);
    world.run_for(1500);
    world.assert_ended(pairs, pairs);
    CLAIMS_COMPARED.get() / pairs as usize
}

#[test]
fn the_work_of_ending_a_split_does_not_grow_with_its_accounts_other_splits() {
    for runs in [[1, 1], [1, 2]] {
        let (few, many) = (comparisons_to_end(300, runs), comparisons_to_end(1500, runs));
        assert!(many <= 2 * few, "{many} comparisons for each of 1,500 splits, and {few} for each of 300");
    }
}

#[test]
fn clocks_that_are_four_seconds_apart_do_not_lengthen_the_wait_for_a_turn() {
    for slow in 0..5 {
        let mut world = World::new(6);
        let [first, second] = world.rivals(0);
        let owner = world.owner(&first, 1);
        (world.archives[owner], world.archives[(owner + 1) % 3], world.down) = (None, None, 5..6);
        (0..6).filter(|&it| it != slow).for_each(|it| world.validators[it].ahead = Duration::from_secs(4));
        world.submit(0..3, &[first]);
        world.submit(3..5, &[second]);
        world.run_for(3000);
        world.assert_ended(1, 1);
    }
}

#[test]
fn late_votes_do_not_begin_the_wait_for_a_turn_again() {
    let mut world = World::new(21);
    let [first, second] = world.rivals(0);
    let owner = world.owner(&first, 1);
    (world.archives[owner], world.archives[(owner + 1) % 3]) = (None, None);
    (0..).zip(&mut world.validators).for_each(|(index, it)| it.ahead = Duration::from_micros(index));
    world.submit(0..9, &[first]);
    world.submit(9..17, &[second]);
    world.run_for(1900);
    world.submit(17..21, &[first]);
    world.run_for(1000);
    world.assert_ended(1, 1);
}

#[test]
fn archives_that_are_behind_do_not_all_propose_the_same_payments() {
    // They lack time for reviews, and then room in the lane.
    for (races, reviews_per_tick) in [(150, 5), (1000, usize::MAX)] {
        let mut world = World::new(6);
        world.reviews_per_tick = reviews_per_tick;
        for payer in 0..races {
            let [first, second] = world.rivals(payer);
            world.submit(0..4, &[first]);
            world.submit(4..6, &[second]);
        }
        world.run_for(12_000);
        world.assert_ended(races, races);
        assert!(
            world.sent.len() as u64 <= 2 * races * 11 / 10,
            "{} messages for {races} races",
            world.sent.len()
        );
    }
}

#[test]
fn a_split_does_not_wait_for_room_behind_another_accounts_thousands() {
    let mut world = World::new(6);
    let rivals = world.rivals::<2>(1);
    let owner = world.owner(&rivals[0], 1);
    let has_that_owner =
        |payer: &u64| world.sample.network.turn(&world.sample.account(*payer), Round(1)) == owner;
    let cheat = (2..100).find(has_that_owner).unwrap();
    (0..3).filter(|&it| it != owner).for_each(|it| world.archives[it] = None);
    for offset in 0..1000 {
        world.submit(0..4, &[world.sample.payment(cheat, 0, offset, 1)]);
        world.submit(4..6, &[world.sample.payment(cheat, 1, offset, 1)]);
    }
    world.run_for(500);
    world.submit(0..3, &rivals[..1]);
    world.submit(3..6, &rivals[1..]);
    world.run_for(1000);
    assert!(rivals.iter().all(|payment| world.standing(payment).0.is_final()));
    assert!(world.archives.iter().flatten().all(|it| it.writer.indexer.review_queue.len() > 500));
    world.run_for(5000);
    world.assert_ended(1001, 1001);
}

#[test]
fn a_backlog_dies_by_the_bundle_though_a_validator_has_forked_and_not_by_its_noes() {
    for (up, forker) in [(2, 10), (4, 10), (4, 0)] {
        let mut world = World::new(11);
        let [one, other] = [0, 1].map(|us| world.sample.record(forker, None, Timestamp(us), Vec::new()).seal);
        let fork = Evidence::Fork(SealOrVote::Seal(one), SealOrVote::Seal(other));
        world.archives.iter_mut().flatten().for_each(|it| it.writer.accuse(&fork).unwrap());
        let payments = leave_a_large_backlog(&mut world, up);
        world.run_for(6950);
        world.down = 0..0;
        payments.chunks(50).for_each(|bundle| world.submit([10], bundle));
        world.run_for(4000);
        world.liars = usize::from(forker)..usize::from(forker) + 1;
        world.assert_ended(0, 2000);
        for Archive { writer: Writer { store, .. }, .. } in world.archives.iter().flatten() {
            let tallies = store.index.tallies_in(Address(0)..store.summary.read().end);
            let in_lots: usize = tallies.map(|it| it.unwrap().1.verdicts.dead_alone.iter().count()).sum();
            assert_eq!(in_lots, 2000, "{up} were up");
            let known = QueryContext::new(store).with_votes(payments[7]).unwrap();
            let sound = known.logged(store.summary.read().forkers());
            assert_eq!(sound.standing(store.network.quorum(), payments[7].terms.kind()).fate, Fate::Dead);
        }
    }
}

#[test]
fn a_bundle_on_which_a_liar_has_contradicted_itself_leaves_the_review_queue() {
    let mut world = World::new(6);
    let payments = world.rivals::<1>(0);
    world.submit(0..6, &payments);
    let (bundle, mut ballot) = (world.unshown[0].root(), Ballot::default());
    ballot.say_no(0);
    world.validators[5].unsealed.push(Stamp { bundle, ballot });
    world.liars = 5..6;
    world.run_for(1000);
    world.assert_ended(1, 0);
    for Archive { writer, .. } in world.archives.iter().flatten() {
        assert!(writer.store.summary.read().has_evidence(ValidatorIndex(5), "yes_and_no"));
    }
}

#[test]
fn a_liar_who_contradicts_itself_on_every_payment_breaks_up_lots_only_until_it_is_convicted() {
    let mut world = World::new(11);
    let payments = leave_a_large_backlog(&mut world, 2);
    world.liars = 0..1;
    let deny = |world: &mut World, payments: &[Payment]| {
        let (bundle, mut ballot) =
            (Bundle::new(&world.sample.network, payments.to_vec()).root(), Ballot::default());
        (0..payments.len()).for_each(|index| ballot.say_no(index));
        world.validators[0].unsealed.push(Stamp { bundle, ballot });
    };
    deny(&mut world, &payments[..50]);
    world.run_for(6950);
    world.down = 0..0;
    for bundle in payments.chunks(50) {
        world.submit(2..11, bundle);
        deny(&mut world, bundle);
    }
    world.run_for(1000);
    world.assert_ended(0, 2000);
    for Archive { writer: Writer { store, .. }, .. } in world.archives.iter().flatten() {
        let tallies = store.index.tallies_in(Address(0)..store.summary.read().end);
        assert_eq!(tallies.map(|it| it.unwrap().1.verdicts.dead_alone.iter().count()).sum::<usize>(), 2000);
    }
}
