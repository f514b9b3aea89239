//! Audits of one period after another, against audits of the whole history.

use std::collections::{BTreeMap, BTreeSet};

use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{RngExt, SeedableRng};
use tallyline_audit::{
    AuditedCut, Cut, Entry, Export, Fault, Goal, Log, Progress, PublicLog, SavedCut, json, listing,
};
use tallyline_protocol::{
    Ballot, Bundle, Choice, Fate, MAX_LIFETIME, Payment, PaymentId, Round, Sequence, Stamp, Timestamp,
};

use crate::losses::stamp_and_lose;
use crate::rounds::vote;
use crate::transcript::{Transcript, named};

impl Transcript {
    fn audit_since(&self, since: &AuditedCut, cut: &Cut) -> Log {
        Log::since(self.network(), (since, cut), self, &Progress::default()).unwrap()
    }

    /// Audits all that is new, and moves `since` on.
    fn next_period(&self, since: &mut AuditedCut) -> Log {
        let log = self.audit_since(since, &self.cut());
        *since = self.through_a_file(&log.audited(&self.cut()).unwrap());
        log
    }

    fn through_a_file(&self, audited: &AuditedCut) -> AuditedCut {
        let folder = tempfile::tempdir().unwrap();
        audited.save(self.network(), &folder.path().join("cut")).unwrap();
        SavedCut::read(&folder.path().join("cut")).unwrap().audited(self.network()).unwrap().unwrap()
    }

    fn wait(&mut self, time: std::time::Duration) {
        self.clock = self.clock + time;
        (0..self.logs.len() as u16).for_each(|validator| self.seal(validator, Vec::new()));
    }
}

fn confirmed(log: &Log) -> BTreeMap<PaymentId, Entry> {
    log.entries().map(Result::unwrap).filter(|it| it.state == Fate::Confirmed).map(|it| (it.id, it)).collect()
}

/// The first β validators lie: they say anything, about forged copies too, and again and again. The others give a payment one yes of
/// round 0, before any later one, and date each yes by their first. Later rounds come for confirmed payments too, and are repeated.
fn with_liars(random: &mut StdRng, validators: u16) -> Transcript {
    let mut transcript = Transcript::new(validators.into());
    let (sample, liars) = (transcript.sample.clone(), transcript.network().quorum().byzantine() as u16);
    let payments = Vec::from_iter((0..8).map(|payer| sample.payment(payer, 9, 0, 10)));
    let forged = |payment: &Payment| payment.terms.sign(&sample.network, &sample.wallet(10));
    let mut first_yeses = BTreeMap::new();
    for _ in 0..random.random_range(4..16) {
        let mut chosen = Vec::from_iter(0..payments.len());
        chosen.shuffle(random);
        chosen.truncate(random.random_range(1..4));
        let is_forged = random.random_bool(0.15);
        let copies = chosen.iter().map(|&at| if is_forged { forged(&payments[at]) } else { payments[at] });
        let bundle = transcript.bundle(&Vec::from_iter(copies));
        let round = Round(*[0, 0, 0, 1, 1, 2].choose(random).unwrap());
        let turnout = *[0.4, 0.8, 1.0].choose(random).unwrap();
        for voter in 0..if is_forged { liars } else { validators } {
            if !random.random_bool(turnout) {
                continue;
            }
            let (mut ballot, now) = (Ballot::new(round), Timestamp(transcript.clock.0 + 1));
            for (index, &at) in chosen.iter().enumerate() {
                let first = *first_yeses.entry((voter, at)).or_insert(now);
                match (voter < liars, round == Round::FIRST) {
                    (false, true) if first != now => ballot.abstain(index),
                    (_, true) => {}
                    (true, _) => ballot.date_yes(index, *[first, now, Timestamp(1)].choose(random).unwrap()),
                    (false, _) => ballot.date_yes(index, first),
                }
            }
            transcript.seal(voter, vec![Stamp { bundle: bundle.root(), ballot }]);
        }
    }
    transcript
}

/// Each log is cut wherever chance has it, so that some are far behind others.
fn ragged_cuts(random: &mut StdRng, transcript: &Transcript) -> Vec<Cut> {
    let ends = Vec::from_iter(transcript.logs.iter().map(|log| {
        let mut ends = [0; 4].map(|_| random.random_range(0..=log.len()));
        ends.sort_unstable();
        ends
    }));
    let cut = |at: usize| {
        let heads =
            transcript.logs.iter().zip(&ends).map(|(log, ends)| log[..ends[at]].last().map(|it| it.seal));
        Cut::new(transcript.network(), heads.collect())
    };
    (0..4).map(cut).chain([transcript.cut()]).collect()
}

proptest! {
    #[test]
    fn each_period_confirms_what_a_whole_audit_has_gained(seed: u64, validators in prop::sample::select(&[4u16, 6, 9, 11])) {
        let random = &mut StdRng::seed_from_u64(seed);
        let transcript = with_liars(random, validators);
        let (network, mut before) = (transcript.network(), BTreeSet::new());
        let [mut since, mut strangers] = [(); 2].map(|()| AuditedCut::beginning(network));
        for cut in ragged_cuts(random, &transcript) {
            let (period, whole) = (transcript.audit_since(&since, &cut), transcript.audit_at(&cut).unwrap());
            let mut gained = confirmed(&whole);
            gained.retain(|id, _| before.insert(*id));
            assert_eq!(Vec::from_iter(confirmed(&period).into_keys()), Vec::from_iter(gained.keys().copied()));
            for entry in period.entries().map(Result::unwrap) {
                let true_entry = whole.entry(&entry.id).unwrap().unwrap();
                assert_eq!((entry.state, entry.round, entry.votes), (true_entry.state, true_entry.round, true_entry.votes));
            }
            assert!(period.evidence().iter().all(|it| it.accused().as_usize() < network.quorum().byzantine()));
            since = period.audited(&cut).unwrap();
            assert_eq!(since.confirmed(), whole.count(Fate::Confirmed));

            let public = PublicLog::since(network, (&strangers, &cut), &transcript, &Progress::default()).unwrap();
            assert_eq!(public.digest(), period.public_digest(network, &cut).unwrap());
            strangers = public.audited(&cut).unwrap();
        }
    }
}

#[test]
fn a_payment_on_both_sides_of_a_cut_gets_the_entry_of_a_whole_audit() {
    let mut transcript = Transcript::new(6);
    let (mut since, payment) =
        (AuditedCut::beginning(transcript.network()), transcript.sample.payment(0, 1, 0, 10));
    transcript.submit(&[payment], 0..2);
    assert_eq!(transcript.next_period(&mut since).count(Fate::Pending), 1);
    transcript.submit(&[payment], 2..3);
    let log = transcript.next_period(&mut since);
    assert_eq!((log.entries().count(), log.unplaced()), (0, 1));
    transcript.submit(&[payment], 3..5);
    assert_eq!(confirmed(&transcript.next_period(&mut since)), confirmed(&transcript.audit()));
    assert_eq!((since.confirmed(), since.undecided()), (1, 0));
}

#[test]
fn a_payment_that_may_yet_be_confirmed_below_the_past_perfect_time_is_listed() {
    let mut transcript = Transcript::busy(1);
    let network = transcript.network().clone();
    let mut since = AuditedCut::beginning(&network);
    transcript.next_period(&mut since);
    let bundle = transcript.submit(&[transcript.sample.payment(3, 1, 0, 10)], 0..3);
    transcript.wait(std::time::Duration::from_secs(1));
    let public = PublicLog::since(&network, (&since, &transcript.cut()), &transcript, &Progress::default());
    let (public, first) = (public.unwrap(), transcript.next_period(&mut since));
    transcript.submit(bundle.payments(), 3..5);
    let id = bundle.ids()[0];
    assert!(confirmed(&transcript.next_period(&mut since))[&id].timestamp.unwrap() < first.past_perfect());

    let mut listings = [(); 4].map(|()| Vec::new());
    listing::json_lines(&first, &mut listings[0]).unwrap();
    listing::csv(&first, &mut listings[1]).unwrap();
    listing::public_json_lines(&public, &mut listings[2]).unwrap();
    listing::public_csv(&public, &mut listings[3]).unwrap();
    for text in listings.map(|it| String::from_utf8(it).unwrap()) {
        assert!(text.lines().any(|row| row.contains(&id.to_string()) && row.contains("unplaced")), "{text}");
    }
}

#[test]
fn late_votes_and_later_rounds_confirm_nothing_again_and_are_not_carried_for_ever() {
    let mut transcript = Transcript::new(6);
    let mut since = AuditedCut::beginning(transcript.network());
    let [late, repeated] =
        [0, 1].map(|payer| transcript.submit(&[transcript.sample.payment(payer, 2, 0, 10)], 0..5));
    let stuck = transcript.submit(&[transcript.sample.payment(2, 3, 0, 10)], 0..3);
    assert_eq!(transcript.next_period(&mut since).count(Fate::Confirmed), 2);
    transcript.submit(late.payments(), 5..6);
    vote(&mut transcript, &repeated, 1, Choice::Yes, 0..6);
    let log = transcript.next_period(&mut since);
    assert_eq!((log.entries().count(), log.unplaced(), since.undecided()), (0, 2, 2));
    transcript.wait(2 * MAX_LIFETIME);
    transcript.next_period(&mut since);
    assert_eq!(since.undecided(), 1);
    vote(&mut transcript, &stuck, 1, Choice::Yes, 1..6);
    assert_eq!(Vec::from_iter(confirmed(&transcript.next_period(&mut since)).into_keys()), stuck.ids());
    assert_eq!((since.confirmed(), since.undecided()), (transcript.audit().count(Fate::Confirmed), 0));
}

/// Audits a period, with an archive that has the receipt of each of these bundles' first payments.
fn with_receipts(transcript: &Transcript, since: &mut AuditedCut, bundles: &[&Bundle]) -> Log {
    let (network, cut) = (transcript.network(), transcript.cut());
    let mut log = transcript.audit_since(since, &cut);
    let asked = log.short_of_hidden_votes(network, &cut).unwrap();
    let known = bundles.iter().filter(|it| asked.contains(&it.ids()[0]));
    log.add_receipts(network, known.map(|it| Ok(transcript.sample.receipt(it, 0)))).unwrap();
    *since = transcript.through_a_file(&log.audited(&cut).unwrap());
    log
}

#[test]
fn a_receipt_with_a_hidden_vote_counts_once_though_its_payment_was_too_young_at_the_cut() {
    let mut transcript = Transcript::new(6);
    let mut since = AuditedCut::beginning(transcript.network());
    let bundle = transcript.submit(&[transcript.sample.payment(0, 1, 0, 10)], 1..5);
    let mut period =
        |transcript: &Transcript| with_receipts(transcript, &mut since, &[&bundle]).count(Fate::Confirmed);
    assert_eq!(period(&transcript), 0);
    transcript.wait(MAX_LIFETIME / 2);
    assert_eq!(period(&transcript), 1);
    // The two others now give their first yeses, a liar gives its second, and a later round has all six.
    transcript.submit(bundle.payments(), [0, 1, 5]);
    vote(&mut transcript, &bundle, 1, Choice::Yes, 0..6);
    transcript.wait(MAX_LIFETIME / 4);
    assert_eq!(period(&transcript), 0);
}

#[test]
fn a_receipt_whose_votes_are_lost_counts_only_in_the_period_of_those_votes() {
    let mut transcript = Transcript::new(6);
    let bundle = transcript.bundle(&[transcript.sample.payment(0, 1, 0, 10)]);
    let voted_at = transcript.sample.receipt(&bundle, 0).0.votes().map(|it| it.timestamp).min().unwrap();
    transcript.clock = Timestamp(voted_at.0 - 100);
    let mut since = AuditedCut::beginning(transcript.network());
    let earlier = transcript.submit(&[transcript.sample.payment(1, 2, 0, 10)], 0..6);
    assert_eq!(with_receipts(&transcript, &mut since, &[]).count(Fate::Confirmed), 1);
    transcript.clock = voted_at;
    stamp_and_lose(&mut transcript, &bundle, 0..5);
    assert_eq!(
        Vec::from_iter(confirmed(&with_receipts(&transcript, &mut since, &[&bundle])).into_keys()),
        bundle.ids()
    );

    stamp_and_lose(&mut transcript, &bundle, 4..6);
    stamp_and_lose(&mut transcript, &earlier, 0..2);
    let log = with_receipts(&transcript, &mut since, &[&bundle, &earlier]);
    assert_eq!((log.count(Fate::Confirmed), log.lost().len()), (0, 2));
}

#[test]
fn a_payment_that_was_counted_with_its_votes_lost_is_not_counted_when_the_rest_come() {
    let mut transcript = Transcript::new(6);
    let mut since = AuditedCut::beginning(transcript.network());
    let bundle = transcript.bundle(&[transcript.sample.payment(0, 1, 0, 10)]);
    stamp_and_lose(&mut transcript, &bundle, 0..2);
    assert_eq!(with_receipts(&transcript, &mut since, &[&bundle]).count(Fate::Confirmed), 1);
    transcript.submit(bundle.payments(), 2..6);
    vote(&mut transcript, &bundle, 1, Choice::Yes, 0..6);
    let log = with_receipts(&transcript, &mut since, &[&bundle]);
    assert_eq!((log.count(Fate::Confirmed), log.lost().len()), (0, 1));
}

#[test]
fn a_liars_yes_for_a_forged_copy_counts_on_either_side_of_a_cut() {
    for is_first in [true, false] {
        let mut transcript = Transcript::new(6);
        let mut since = AuditedCut::beginning(transcript.network());
        let payment = transcript.sample.payment(0, 1, 0, 10);
        let forged = payment.terms.sign(transcript.network(), &transcript.sample.wallet(9));
        let [honest, lying] = [(payment, 1..5), (forged, 0..1)];
        let counts = if is_first { [lying, honest] } else { [honest, lying] }.map(|(copy, voters)| {
            transcript.submit(&[copy], voters);
            transcript.next_period(&mut since).count(Fate::Confirmed)
        });
        assert_eq!((counts, transcript.audit().count(Fate::Confirmed)), ([0, 1], 1));
    }
}

#[test]
fn an_export_that_begins_at_a_cut_holds_and_asks_for_nothing_before_it() {
    let (mut transcript, folder) = (Transcript::busy(3), tempfile::tempdir().unwrap());
    let (network, progress) = (&transcript.network().clone(), &Progress::default());
    let since = transcript.audit().audited(&transcript.cut()).unwrap();
    let earlier = Vec::from_iter(transcript.bodies.keys().copied());
    for more in 1..=2 {
        transcript.confirm_more();
        let mut pruned = transcript.clone();
        pruned.bodies.retain(|root, _| !earlier.contains(root));
        pruned.logs.iter_mut().flat_map(|log| &mut log[..3]).for_each(|record| record.stamps.clear());
        let mut export = Export::open_or_begin_at(network, folder.path(), since.cut()).unwrap();
        assert_eq!(export.extend(network, &[&pruned], Goal::Newest, progress).unwrap(), []);
        let export = Export::open(network, folder.path()).unwrap();
        let log = Log::since(network, (&since, export.cut()), &export, progress).unwrap();
        assert_eq!(log.count(Fate::Confirmed), 2 * more);
        assert_eq!(log, transcript.audit_since(&since, &transcript.cut()));
        assert_ne!(log.digest(), transcript.audit().digest());
        assert_eq!(named(Log::at(network, export.cut(), &export, progress)), (0, 0, Fault::BeforeStart));
    }
}

#[test]
fn a_log_that_does_not_go_on_from_the_cut_is_refused() {
    let mut transcript = Transcript::busy(2);
    let since = transcript.audit().audited(&transcript.cut()).unwrap();
    transcript.logs[3].pop();
    transcript.wait(MAX_LIFETIME);
    transcript.confirm_more();
    let (validator, sequence, fault) = named(Log::since(
        transcript.network(),
        (&since, &transcript.cut()),
        &transcript,
        &Progress::default(),
    ));
    assert!(matches!((validator, Sequence(sequence), fault), (3, Sequence(2), Fault::BrokenLink(_))));
}

#[test]
fn what_a_cut_carries_is_used_only_as_it_was_written_for_that_cut() {
    let (mut transcript, folder) = (Transcript::busy(1), tempfile::tempdir().unwrap());
    let (path, earlier) = (folder.path().join("cut"), serde_json::to_value(transcript.cut()).unwrap());
    transcript.submit(&[transcript.sample.payment(5, 1, 0, 10)], 0..2);
    transcript.audit().audited(&transcript.cut()).unwrap().save(transcript.network(), &path).unwrap();
    let saved: serde_json::Value = json::read(&path).unwrap();
    let changes = [
        ("/audited/confirmed", 3.into()),
        ("/audited/undecided", "AA==".into()),
        ("/heads", earlier["heads"].clone()),
        ("/audited", ().into()),
    ];
    for (field, value) in changes {
        let mut changed = saved.clone();
        *changed.pointer_mut(field).unwrap() = value;
        json::write(&path, &changed).unwrap();
        assert!(SavedCut::read(&path).unwrap().audited(transcript.network()).unwrap().is_none(), "{field}");
    }
}
