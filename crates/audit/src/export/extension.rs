//! Extending an export, in four rounds. In each, every validator's log has a thread of its own.
//!
//! 1. Copy the records, checking the chain.
//! 2. Fetch the bodies that they stamp. Each body is claimed by one log, which spreads the load.
//! 3. Fetch what is still missing, claimed or not, since whoever claimed it may have withheld it.
//! 4. Put each head at the last record that has all its bodies, and those of every record before it.

use std::io::BufWriter;

use foldhash::HashSet;
use parking_lot::Mutex;
use tallyline_protocol::{BundleRoot, Network, Record, Seal, Sequence, ValidatorIndex, wire};

use super::frames::{self, Frames};
use super::stragglers::{Hurried, Stragglers};
use super::{Export, Goal};
use crate::chain::Chain;
use crate::cut::{Cut, after};
use crate::error::{Error, Fault, Flaw};
use crate::progress::Progress;
use crate::source::{Source, Wanted};

/// A thread holds at most this many bodies, which is 19 MB of the largest.
const BATCH_BODIES: usize = 64;

pub(super) struct Extension<'a> {
    export: &'a Export,
    network: &'a Network,
    goal: Goal<'a>,
    progress: &'a Progress,
    claimed: Mutex<HashSet<BundleRoot>>,
}

/// How far one validator's log has got.
struct Strand<'a> {
    validator: ValidatorIndex,
    head: Option<Seal>,
    /// Why it got no further.
    flaw: Option<Flaw>,
    /// The sources that are still worth asking.
    sources: Vec<&'a dyn Source>,
    /// Why the last body that could not be had could not be had.
    withheld: Option<Flaw>,
}

impl<'a> Extension<'a> {
    /// Returns the new cut, and why it stops short where it does.
    pub fn run(
        export: &'a Export,
        network: &'a Network,
        sources: &[&'a dyn Source],
        goal: Goal<'a>,
        progress: &'a Progress,
    ) -> Result<(Cut, Vec<Flaw>), Error> {
        if let Goal::Cut(cut) = goal {
            cut.verify(network)?;
        }
        let this = Self { export, network, goal, progress, claimed: Mutex::default() };
        let strand = |(validator, _)| {
            let head = export.cut().head(validator).copied();
            Strand { validator, head, flaw: None, sources: sources.to_vec(), withheld: None }
        };
        let mut strands: Vec<_> = network.validators().map(strand).collect();

        this.round(&mut strands, |strand, stragglers| this.copy_records(strand, stragglers))?;
        let claim = |root| this.claimed.lock().insert(root);
        this.round(&mut strands, |strand, stragglers| this.fetch_bodies(strand, stragglers, claim))?;
        this.round(&mut strands, |strand, stragglers| this.fetch_bodies(strand, stragglers, |_| true))?;
        this.round(&mut strands, |strand, _| this.trim(strand))?;

        let cut = Cut { network: network.id(), heads: strands.iter().map(|strand| strand.head).collect() };
        let flaws: Vec<_> = strands.into_iter().filter_map(|strand| strand.flaw).collect();
        let (read, needed) = (network.quorum().validators() - flaws.len(), network.quorum().size());
        match (goal, flaws.first().cloned()) {
            (Goal::Cut(_), Some(first)) => Err(first.into()),
            (Goal::Newest, Some(first)) if read < needed => Err(Error::TooFewLogs { read, needed, first }),
            _ => Ok((cut, flaws)),
        }
    }

    fn round(
        &self,
        strands: &mut [Strand<'a>],
        work: impl Fn(&mut Strand<'a>, &Stragglers) -> Result<(), Error> + Sync,
    ) -> Result<(), Error> {
        let stragglers = Stragglers::new(match self.goal {
            Goal::Cut(_) => strands.len(),
            Goal::Newest => self.network.quorum().size(),
        });
        let work = |strand| work(strand, &stragglers).inspect(|()| stragglers.finish_one());
        std::thread::scope(|scope| {
            let threads: Vec<_> = strands.iter_mut().map(|strand| scope.spawn(|| work(strand))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a panic stops the process"))
        })
    }

    fn copy_records(&self, strand: &mut Strand<'a>, stragglers: &Stragglers) -> Result<(), Error> {
        let (validator, base) = (strand.validator, strand.head);
        if matches!(self.goal, Goal::Cut(cut) if cut.end(validator) <= after(base.as_ref())) {
            return Ok(());
        }
        strand.flaw = Some(Fault::Missing.at(validator, after(base.as_ref())));
        let (mut failed, mut pruned) = (0, None);
        for source in strand.sources.clone() {
            // What led somewhere other than the cut may be the wrong side of a fork.
            if matches!(self.goal, Goal::Cut(_)) {
                strand.head = base;
            }
            let mut flaw = self.copy_from(&Hurried(source, stragglers), strand)?;
            // A stand-in may be behind, or empty. It has done its job only if the validator can take over.
            if let (None, Some(validator), Goal::Newest) = (&flaw, pruned, self.goal) {
                flaw = self.copy_from(&Hurried(validator, stragglers), strand)?;
            }
            let Some(flaw) = flaw else {
                strand.flaw.take_if(|flaw| flaw.evidence().is_none() || matches!(self.goal, Goal::Cut(_)));
                break;
            };
            failed += 1;
            pruned = pruned.or((flaw.fault == Fault::Pruned).then_some(source));
            if strand.flaw.as_ref().is_none_or(|earlier| earlier.evidence().is_none()) {
                strand.flaw = Some(flaw);
            }
        }
        // A source that failed here will probably time out again, so it is asked for bodies last.
        strand.sources.rotate_left(failed);
        Ok(())
    }

    /// Appends after the strand's head. A flaw is the source's fault, and an error is our own disk's.
    fn copy_from(&self, source: &dyn Source, strand: &mut Strand) -> Result<Option<Flaw>, Error> {
        let (path, held) = (self.export.log_path(strand.validator), after(strand.head.as_ref()));
        let mut stored = Frames::open(&path).map_err(Error::file(&path))?;
        let found = stored.skip(held.0).map_err(Error::file(&path))?;
        if found < held.0 {
            return Err(Fault::Missing.at(strand.validator, Sequence(found)).into());
        }
        let mut out = BufWriter::new(frames::append_at(&path, stored.offset()).map_err(Error::file(&path))?);

        let mut chain = match Chain::open(self.network, source, strand.validator, strand.head) {
            Ok(chain) => chain,
            Err(flaw) => return Ok(Some(flaw)),
        };
        let flaw = loop {
            let next = match self.goal {
                Goal::Cut(cut) => chain.take_until(cut.head(strand.validator)),
                Goal::Newest => chain.take(),
            };
            let Ok(Some(record)) = next else { break next.err() };
            frames::write(&mut out, &[&wire::encode(&*record)]).map_err(Error::file(&path))?;
            strand.head = Some(record.seal);
            self.progress.records_fetched.add(1);
        };
        let file = out.into_inner().map_err(std::io::Error::from);
        file.and_then(|file| file.sync_all()).map_err(Error::file(&path))?;
        Ok(flaw)
    }

    /// Fetches the missing bodies that `take` agrees to, and stops at the first that no source has.
    fn fetch_bodies(
        &self,
        strand: &mut Strand,
        stragglers: &Stragglers,
        take: impl Fn(BundleRoot) -> bool,
    ) -> Result<(), Error> {
        let mut batch = Vec::new();
        strand.withheld = None;
        for record in self.new_records(strand)? {
            for wanted in self.missing_bodies(&record?).into_iter().filter(|wanted| take(wanted.bundle)) {
                batch.push(wanted);
                if batch.len() == BATCH_BODIES {
                    strand.withheld =
                        self.fetch_batch(&strand.sources, std::mem::take(&mut batch), stragglers)?;
                    if strand.withheld.is_some() {
                        return Ok(());
                    }
                }
            }
        }
        strand.withheld = self.fetch_batch(&strand.sources, batch, stragglers)?;
        Ok(())
    }

    /// Returns what is wrong with the first body that no source could give.
    fn fetch_batch(
        &self,
        sources: &[&dyn Source],
        mut wanted: Vec<Wanted>,
        stragglers: &Stragglers,
    ) -> Result<Option<Flaw>, Error> {
        let mut flaws = Vec::new();
        for source in sources {
            let Some(first) = wanted.first() else { break };
            let mut bodies = match Hurried(*source, stragglers).bodies(&wanted) {
                Ok(bodies) => bodies.into_iter(),
                Err(fault) => {
                    flaws.push(first.flaw(fault));
                    continue;
                }
            };
            for asked in std::mem::take(&mut wanted) {
                match asked.check(self.network, bodies.next().flatten()) {
                    Ok(bundle) => {
                        let mut stored = self.export.bodies.write();
                        stored.add(&bundle).map_err(Error::file(&stored.path))?;
                        self.progress.bundles_fetched.add(1);
                    }
                    Err(flaw) => {
                        wanted.push(asked);
                        flaws.push(flaw);
                    }
                }
            }
        }
        Ok(wanted.first().and_then(|first| flaws.into_iter().find(|flaw| flaw.sequence == first.sequence)))
    }

    fn trim(&self, strand: &mut Strand) -> Result<(), Error> {
        let mut whole = self.export.cut().head(strand.validator).copied();
        for record in self.new_records(strand)? {
            let record = record?;
            if let Some(wanted) = self.missing_bodies(&record).first() {
                let known = strand.withheld.take().filter(|flaw| flaw.sequence == wanted.sequence);
                if strand.flaw.as_ref().is_none_or(|flaw| flaw.evidence().is_none()) {
                    strand.flaw = known.or(Some(wanted.flaw(Fault::MissingBody(wanted.bundle))));
                }
                break;
            }
            whole = Some(record.seal);
        }
        strand.head = whole;
        Ok(())
    }

    /// Reads back what the first round copied, which is too much to keep in memory.
    fn new_records(
        &self,
        strand: &Strand,
    ) -> Result<impl Iterator<Item = Result<Record, Flaw>> + use<'a>, Flaw> {
        let (validator, from) = (strand.validator, self.export.cut().end(strand.validator));
        let records = self.export.stored(validator, from, after(strand.head.as_ref()));
        let blame = move |fault: Fault| fault.at(validator, from);
        Ok(records.map_err(blame)?.map(move |record| record.map_err(blame)))
    }

    fn missing_bodies(&self, record: &Record) -> Vec<Wanted> {
        let (validator, sequence) = (record.seal.header.validator, record.seal.header.sequence);
        let stored = self.export.bodies.read();
        let missing = record.stamps.iter().filter(|stamp| !stored.holds(&stamp.bundle));
        missing.map(|stamp| Wanted { validator, sequence, bundle: stamp.bundle }).collect()
    }
}
