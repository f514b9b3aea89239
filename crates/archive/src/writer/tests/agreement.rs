//! A reader, an archive, an audit and a settlement each find votes in a way of their own. Given the same logs, with
//! liars in them, they must come to the same verdict on every payment.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use tallyline_audit::{Books, Cut, Fault, Log, Progress, Records, Source, Wanted};
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{
    Ballot, Body, Bundle, BundleRoot, Fate, Offset, Payment, PaymentId, Record, Round, Sequence, Signature,
    Stamp, Terms, Timestamp, ValidatorIndex,
};
use tallyline_reader::{Followed, Options, View};
use tallyline_store::FaultyDisk;

use super::open;
use crate::fuzzing::script::review;
use crate::query::QueryContext;

/// For each payment that has a vote: its fate, how many voted, and its timestamp.
type Verdicts = BTreeMap<PaymentId, (Fate, usize, Option<Timestamp>)>;

struct History {
    sample: Sample,
    bundles: BTreeMap<BundleRoot, Arc<Bundle>>,
    /// All the logs, interleaved.
    records: Vec<Record>,
}

impl History {
    /// Payers crowd a few lines. The first β validators stamp anything, forged copies included, any number of times.
    fn generate(seed: u64, validators: u16) -> Self {
        let (rng, sample) = (&mut StdRng::seed_from_u64(seed), Sample::new(1, validators.into()));
        let (network, mut payments) = (&sample.network, Vec::new());
        for _ in 0..14 {
            let (payer, offset) = (rng.random_range(0..4), rng.random_range(0..30));
            let (known, payee) = (
                Offset(if rng.random_ratio(1, 6) { 0 } else { offset }),
                if rng.random_ratio(1, 4) { payer } else { 9 },
            );
            let terms = Terms { known, ..sample.terms(payer, payee, offset, rng.random_range(1..7)) };
            payments.push(terms.sign(network, &sample.wallet(payer)));
        }
        let (mut bundles, mut records) = (BTreeMap::new(), Vec::new());
        let mut logs = vec![(None::<Record>, Vec::<Terms>::new()); validators.into()];
        // These are past their deadlines at all but two validators.
        let doomed: Vec<_> = payments.iter().take(3).map(|payment| payment.terms).collect();
        for round in [0; 16].into_iter().chain([1; 6]).map(Round) {
            let mut chosen: Vec<Payment> = payments.sample(rng, 3).copied().collect();
            let is_forged = rng.random_ratio(1, 3);
            chosen.iter_mut().filter(|_| is_forged).take(2).for_each(|it| it.signature = Signature([1; 64]));
            let bundle = Arc::new(Bundle::new(network, chosen));
            for (validator, (last, stamped)) in (0..).zip(&mut logs) {
                let lies = usize::from(validator) < network.quorum().byzantine();
                if (is_forged && !lies) || rng.random_ratio(1, 3) {
                    continue;
                }
                let mut stamp = Stamp { bundle: bundle.root(), ballot: Ballot::new(round) };
                for (index, Payment { terms, .. }) in bundle.payments().iter().enumerate() {
                    let is_refused = stamped.iter().any(|it| it == terms || it.is_rival(terms));
                    if round != Round::FIRST {
                        if terms.is_self_payment() || !doomed.contains(terms) {
                            stamp.ballot.abstain(index)
                        } else {
                            stamp.ballot.say_no(index)
                        }
                    } else if doomed.contains(terms) && validator > 1 {
                        stamp.ballot.say_no(index);
                    } else if if lies { rng.random_ratio(1, 3) } else { is_refused } {
                        stamp.ballot.abstain(index);
                    } else {
                        stamped.push(*terms);
                    }
                }
                let now = Sample::EPOCH + Duration::from_millis(records.len() as u64);
                records.push(last.insert(sample.record(validator, last.as_ref(), now, vec![stamp])).clone());
                bundles.insert(bundle.root(), bundle.clone());
            }
        }
        Self { sample, bundles, records }
    }

    fn ids(&self) -> impl Iterator<Item = PaymentId> {
        self.bundles.values().flat_map(|bundle| bundle.ids().iter().copied())
    }

    /// What a follower would yield.
    fn followed(&self) -> impl Iterator<Item = Vec<Followed>> {
        let mut held = BTreeSet::new();
        self.records.iter().map(move |record| {
            let new = record.stamps.iter().filter(|stamp| held.insert(stamp.bundle));
            let bundles = new.map(|stamp| Followed::Bundle(self.bundles[&stamp.bundle].clone()));
            let record = Arc::new(record.clone().verify(&self.sample.network).unwrap());
            bundles.chain([Followed::Record(record)]).collect()
        })
    }

    /// The cut after so many records.
    fn cut(&self, records: usize) -> Cut {
        let mut cut = Cut::empty(&self.sample.network);
        for Record { seal, .. } in &self.records[..records] {
            cut.heads[seal.header.validator.as_usize()] = Some(*seal);
        }
        cut
    }

    /// A reader that has once said *contested* does not go back to *pending* for a liar's later vote, so this one judges
    /// only when it has all the votes.
    fn reader(&self) -> Verdicts {
        let mut view = View::new(Arc::new(self.sample.network.clone()), &Options::default());
        self.followed().flatten().for_each(|followed| view.handle_followed(followed, Sample::EPOCH));
        for turn in 0..4 {
            view.handle_timeout(Sample::EPOCH + Duration::from_millis(250 * turn));
            while view.poll_event().is_some() {}
        }
        let known = self.ids().filter_map(|id| Some((id, view.status(&id).filter(|it| it.votes > 0)?)));
        known.map(|(id, it)| (id, (it.fate, it.votes, it.timestamp))).collect()
    }

    fn archive(&self, is_ready: bool) -> Verdicts {
        let (disk, folder) = (FaultyDisk::new(), tempfile::tempdir().unwrap());
        let mut writer = open(&self.sample, &disk, folder.path()).unwrap();
        writer.store.recall.write().may_answer = is_ready;
        for (second, batch) in (0..).map(Duration::from_secs).zip(self.followed()) {
            writer.take(&batch, second).unwrap();
            review(&mut writer, second, usize::MAX).unwrap();
        }
        if is_ready {
            review(&mut writer, Duration::from_secs(3600), usize::MAX).unwrap();
        }
        let mut context = QueryContext::new(&writer.store);
        let verdict = |id| {
            let known = context.find(id).unwrap()?;
            let judged = context.judge(&known).unwrap();
            let (fate, status) = (judged.fate, context.status(&known, &judged));
            (status.votes > 0).then_some((id, (fate, status.votes, status.timestamp)))
        };
        self.ids().filter_map(verdict).collect()
    }

    fn audit(&self) -> Verdicts {
        let log = Log::at(&self.sample.network, &self.cut(self.records.len()), self, &Progress::default());
        let log = log.unwrap();
        log.entries()
            .map(Result::unwrap)
            .filter(|it| it.votes > 0)
            .map(|it| (it.id, (it.state, it.votes.into(), it.timestamp)))
            .collect()
    }

    /// What three statements hold between them, by id.
    fn settled(&self) -> Vec<PaymentId> {
        let (mut books, mut settled) = (Books::temporary(&self.sample.network), Vec::new());
        for cut in (1..=3).map(|thirds| self.cut(self.records.len() * thirds / 3)) {
            let settlement = books.draw_up((&cut, &[]), self, &Progress::default(), None).unwrap();
            settled.extend(settlement.payments().map(Result::unwrap));
            books.enter(settlement).unwrap();
        }
        settled.sort();
        settled
    }
}

impl Source for History {
    fn records(&self, validator: ValidatorIndex, from: Sequence) -> Result<Records<'_>, Fault> {
        let log = self.records.iter().filter(move |record| record.seal.header.validator == validator);
        Ok(Box::new(log.skip(from.0 as usize).cloned().map(Ok)))
    }

    fn bodies(&self, wanted: &[Wanted]) -> Result<Vec<Option<Body>>, Fault> {
        Ok(wanted.iter().map(|wanted| Some(self.bundles[&wanted.bundle].body().clone())).collect())
    }
}

#[test]
fn readers_archives_audits_and_statements_reach_the_same_verdicts_whatever_liars_log() {
    let mut fates = [0; 4];
    for seed in 0..60 {
        let history = History::generate(seed, [6, 11][seed as usize % 2]);
        let verdicts = history.reader();
        assert_eq!(history.archive(false), verdicts, "the archive, at seed {seed}");
        assert_eq!(history.archive(true), verdicts, "a ready archive, at seed {seed}");
        assert_eq!(history.audit(), verdicts, "the audit, at seed {seed}");
        let confirmed = verdicts.iter().filter(|(_, (fate, ..))| *fate == Fate::Confirmed);
        assert_eq!(history.settled(), Vec::from_iter(confirmed.map(|(&id, _)| id)), "at seed {seed}");
        verdicts.values().for_each(|&(fate, ..)| fates[fate as usize] += 1);
    }
    assert!(fates.iter().all(|&count| count > 10), "the logs test too little: {fates:?}");
}
