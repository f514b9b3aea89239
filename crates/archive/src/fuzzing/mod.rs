//! Opening an archive whose files were damaged. Fuzz targets choose the damage, and tests replay what they found.
//!
//! After any *corruption* the archive either reports an error or tells the truth. A *forgery* is damage under a checksum that
//! holds, so no truth can be asked of it, but it too must end in an error or an answer, and not in a panic.

mod damage;
pub(crate) mod script;
#[cfg(test)]
mod tests;

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use rand::SeedableRng;
use rand::rngs::StdRng;
use tallyline_api::archive::State;
use tallyline_protocol::sample::Sample;
use tallyline_protocol::{BankIndex, Offset, PaymentId, ProofFile, Sequence};
use tallyline_store::FaultyDisk;

pub use self::damage::Damage;
use self::damage::Files;
use self::script::{Script, VALIDATORS, feed, review, script, void_votes};
use crate::config::DEFAULT_CHECKPOINT_KIB;
use crate::error::Result;
use crate::query::QueryContext;
use crate::store::Store;
use crate::writer::Writer;

/// Few, so that a fuzzer gets through many cases.
const PAYERS: u64 = 6;

/// An archive's files just after a `kill -9`, with a checkpoint and a tail to replay, and what it had been told.
pub struct Fixture {
    sample: Sample,
    script: Script,
    files: Files,
}

impl Fixture {
    /// Here and below, `folder` is scratch space, and is emptied.
    pub fn new(folder: &Path) -> Self {
        let (sample, disk) = (Sample::new(1, VALIDATORS.into()), FaultyDisk::new());
        let (script, files) = (script(&sample, &mut StdRng::seed_from_u64(0), PAYERS), Files::default());
        assert!(!script.confirmed.is_empty() && !script.void.is_empty(), "the script tests too little");
        let mut fixture = Self { sample, script, files };
        fixture.files.lay_out(folder);
        let life = |records| {
            let mut writer = fixture.open(&disk, folder).unwrap();
            feed(&mut writer, &fixture.script, records).unwrap();
            writer
        };
        // Two checkpoints, so that newer rows hide older ones.
        (0..2).for_each(|_| life(fixture.script.steps.len() / 4).close().unwrap());
        drop(life(fixture.script.steps.len() / 3));
        fixture.files = Files::gather(&disk, folder);
        fixture
    }

    /// Panics if the archive does, or if it gives a wrong answer. Returns the first error that it reported.
    pub fn corrupt(&self, folder: &Path, damage: &[Damage]) -> Result<()> {
        let mut files = self.files.clone();
        damage.iter().for_each(|damage| files.corrupt(damage));
        self.recover(&files.lay_out(folder), folder, true)
    }

    /// Panics if the archive does. Returns the first error that it reported.
    pub fn forge(&self, folder: &Path, damage: &[Damage]) -> Result<()> {
        self.recover(&self.files.lay_out_forged(folder, damage), folder, false)
    }

    fn open(&self, disk: &FaultyDisk, folder: &Path) -> Result<Writer> {
        Writer::open(
            Arc::new(self.sample.network.clone()),
            Arc::new(disk.clone()),
            folder,
            DEFAULT_CHECKPOINT_KIB,
        )
    }

    /// The archive starts, is told whatever it lacks, and is asked everything.
    fn recover(&self, disk: &FaultyDisk, folder: &Path, is_truthful: bool) -> Result<()> {
        let mut writer = self.open(disk, folder)?;
        feed(&mut writer, &self.script, usize::MAX - 1)?;
        review(&mut writer, Duration::from_secs(3600), 1000)?;
        let (store, bundles) = (&*writer.store, self.script.steps.iter().map(|(bundle, _)| bundle));
        let payments: BTreeMap<_, _> = bundles.flat_map(|it| it.ids().iter().zip(it.payments())).collect();
        let fates = payments.keys().map(|&&id| self.ask_fate(store, id, is_truthful));
        // One error does not end the questions, as it does not end a real archive's.
        let answers: Vec<_> = fates.chain([self.ask_lists(store, is_truthful)]).collect();
        answers.into_iter().collect()
    }

    fn ask_fate(&self, store: &Store, id: PaymentId, is_truthful: bool) -> Result<()> {
        let (mut context, Script { confirmed, dead, .. }) = (QueryContext::new(store), &self.script);
        let Some(known) = context.find(id)? else {
            assert!(!is_truthful, "a payment was forgotten");
            return Ok(());
        };
        let judged = context.judge(&known)?;
        let state = context.status(&known, &judged).state;
        let fate = (state == State::Confirmed, state == State::Dead);
        assert!(!is_truthful || fate == (confirmed.contains(&id), dead.contains(&id)), "a wrong state");
        context.votes(&known)?;
        context.receipt_as(&known, Some(true))?;
        context.receipt_as(&known, Some(false))?;
        if let Some(proof) = context.proof(&known, &judged)?.filter(|_| is_truthful) {
            ProofFile::decode(&store.network, &proof.0).unwrap().verify(&store.network).unwrap();
        }
        Ok(())
    }

    fn ask_lists(&self, store: &Store, is_truthful: bool) -> Result<()> {
        let (mut context, Script { confirmed, void, steps, .. }) = (QueryContext::new(store), &self.script);
        let (payee, mut records) = (self.sample.account(999), 0);
        let history = context.incoming(&payee, Default::default(), 500)?;
        let (page, _) = context.feed(BankIndex(0), Default::default(), Default::default())?;
        let (exceptions, _) = context.exceptions(BankIndex(0), Default::default())?;
        context.stream(&payee, Default::default())?;
        context.outgoing(&self.sample.account(0), Some(Offset(0)), Default::default(), 500)?;
        store.accusations()?;
        for (validator, _) in store.network.validators() {
            // A page stops short of damage, and the next one reports it.
            let mut from = Sequence(0);
            while let page @ [.., last] = &store.records(validator, from, usize::MAX)?[..] {
                (records, from) = (records + page.len(), last.seal.header.sequence.next());
            }
        }
        if is_truthful {
            assert_eq!(&history.payments.iter().map(|it| it.id).collect::<BTreeSet<_>>(), confirmed);
            let feed = page.verify(&store.network).unwrap();
            assert_eq!((feed.confirmed.len(), records), (confirmed.len(), steps.len()));
            assert_eq!(
                &void_votes(&exceptions.verify(&store.network).unwrap().void).collect::<BTreeSet<_>>(),
                void
            );
        }
        Ok(())
    }
}
