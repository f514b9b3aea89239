//! Holes, forks, withheld bodies and other banks' cuts, all at once.

use std::collections::BTreeSet;

use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use tallyline_audit::{Books, Cut, Export, Fault, Goal, Log, Progress, Records, Source, Wanted};
use tallyline_protocol::{Body, BundleRoot, Fate, Sequence, ValidatorIndex};
use tempfile::tempdir;

use crate::transcript::Transcript;

const SEALS: u64 = 16;

/// A source whose logs end early, and which lacks some records and bodies.
struct Patchy<'a> {
    transcript: &'a Transcript,
    end: u64,
    records: BTreeSet<(usize, u64)>,
    bodies: BTreeSet<BundleRoot>,
}

impl<'a> Patchy<'a> {
    fn new(transcript: &'a Transcript, end: u64, rng: &mut StdRng) -> Self {
        let places = (0..6).flat_map(|validator| (0..SEALS).map(move |at| (validator, at)));
        let records = places.filter(|_| rng.random_bool(0.35)).collect();
        let bodies = transcript.bodies.keys().copied().filter(|_| rng.random_bool(0.2)).collect();
        Self { transcript, end, records, bodies }
    }

    fn holds(&self, validator: ValidatorIndex, at: u64) -> bool {
        !self.records.contains(&(validator.as_usize(), at))
    }
}

impl Source for Patchy<'_> {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        let records = (from.0..self.end).zip(self.transcript.records(validator, from)?);
        let held = move |(at, record)| if self.holds(validator, at) { record } else { Err(Fault::Missing) };
        Ok(Box::new(records.map(held)))
    }

    fn first_held(&self, validator: ValidatorIndex, from: Sequence) -> Result<Option<Sequence>, Fault> {
        Ok((from.0..self.end).find(|&at| self.holds(validator, at)).map(Sequence))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        let bodies = self.transcript.bodies(wanted)?.into_iter().zip(wanted);
        Ok(bodies.map(|(body, wanted)| body.filter(|_| !self.bodies.contains(&wanted.bundle))).collect())
    }
}

/// Two histories that differ only in validator 5's log, from some point on.
fn forked(rng: &mut StdRng) -> [Transcript; 2] {
    let mut one = Transcript::busy(rng.random_range(0..SEALS));
    let (mut other, fork_at) = (one.clone(), one.logs[5].len() as u64);
    for _ in fork_at..SEALS {
        one.confirm_more();
        other.seal(5, Vec::new());
    }
    other.logs[..5].clone_from_slice(&one.logs[..5]);
    other.bodies = one.bodies.clone();
    [one, other]
}

/// Whatever an extension keeps can be audited, copied and settled, and no payment is settled twice.
/// Returns how many payments were settled, holes named, and cuts taken from the other bank.
fn check(seed: u64) -> [usize; 3] {
    let (rng, progress) = (&mut StdRng::seed_from_u64(seed), &Progress::default());
    let branches = forked(rng);
    let network = branches[0].network();
    let folders = [(); 2].map(|()| tempdir().unwrap());
    let mut books = [(); 2].map(|()| Books::temporary(network));
    let (mut settled, mut cuts) = ([(); 2].map(|()| BTreeSet::new()), [(); 2].map(|()| Cut::empty(network)));
    let mut taken = 0;
    for end in (4..=SEALS).step_by(2) {
        let bank = rng.random_range(0..2);
        let mut export = Export::open_or_create(network, folders[bank].path()).unwrap();
        export.skip_lost_history = rng.random_bool(0.8);
        let before = export.cut().clone();
        let cut = if rng.random_bool(0.3) && cuts[1 - bank].reaches(&books[bank].cut()) {
            let given = cuts[1 - bank].following(&books[bank].cut());
            let theirs = Export::open(network, folders[1 - bank].path());
            let Ok(theirs) = theirs else { continue };
            let _may_fail = export.extend(network, &[&branches[0], &theirs], Goal::Cut(&given), progress);
            Some(given)
        } else {
            let [one, other] = [(); 2].map(|()| Patchy::new(&branches[rng.random_range(0..2)], end, rng));
            let _may_fail = export.extend(network, &[&one, &other], Goal::Newest, progress);
            None
        };
        drop(export);

        let export = Export::open(network, folders[bank].path()).unwrap();
        assert!(export.cut().reaches(&before));
        Log::at(network, &before, &export, progress).unwrap();
        let (log, folder) = (Log::at(network, export.cut(), &export, progress).unwrap(), tempdir().unwrap());
        let mut copy = Export::open_or_create(network, folder.path()).unwrap();
        copy.extend(network, &[&branches[0], &branches[1], &export], Goal::Cut(export.cut()), progress)
            .unwrap();
        assert_eq!(Log::at(network, export.cut(), &copy, progress).unwrap(), log);

        // Another bank's cut may count what this export has skipped, or name the other branch.
        let drawn = books[bank].draw_up((cut.as_ref().unwrap_or(export.cut()), &[]), &export, progress, None);
        if drawn.is_err() && cut.is_some() {
            continue;
        }
        let settlement = drawn.unwrap();
        assert!(settlement.payments().all(|id| settled[bank].insert(id.unwrap())));
        books[bank].enter(settlement).unwrap();
        cuts[bank] = books[bank].cut();
        taken += usize::from(cut.is_some_and(|cut| !cut.holes.is_empty()));
        let log = Log::at(network, &cuts[bank], &export, progress).unwrap();
        let confirmed = log.entries().map(Result::unwrap).filter(|entry| entry.state == Fate::Confirmed);
        assert_eq!(BTreeSet::from_iter(confirmed.map(|entry| entry.id)), settled[bank]);
    }
    [settled.iter().map(BTreeSet::len).sum(), cuts.iter().map(|cut| cut.holes.len()).sum(), taken]
}

#[test]
fn the_statements_hold_just_what_their_cut_confirms_whatever_the_sources_lack() {
    let totals = (0..8).map(check).fold([0; 3], |sum, more| std::array::from_fn(|at| sum[at] + more[at]));
    assert!(totals.iter().all(|&total| total > 0), "{totals:?}");
}
