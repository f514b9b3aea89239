//! Extending an export, in rounds. In each, every validator's log has a thread of its own.
//!
//! 1. Copy the records, checking the chain.
//! 2. Fetch the bodies that they stamp, each for one log, which spreads the load. That is usually all.
//! 3. Share out what was withheld among the logs that withheld nothing, and then ask for the rest everywhere.
//! 4. Put each head at the last record that has all its bodies, and those of every record before it. A body that nobody
//!    has is given up if its validator says that it has lost it.

use std::io::BufWriter;

use tallyline_protocol::{LossNotice, Network, Seal, Sequence, ValidatorIndex, wire};

use super::errands::{Errands, Needs};
use super::stragglers::{Hurried, Stragglers};
use super::{Export, Goal, frames};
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
}

/// How far one validator's log has got.
struct Strand<'a> {
    validator: ValidatorIndex,
    head: Option<Seal>,
    /// Why it got no further.
    flaw: Option<Flaw>,
    /// The sources that are still worth asking.
    sources: Vec<&'a dyn Source>,
    /// Why the first body that could not be had could not be had.
    withheld: Option<Flaw>,
    losses: Vec<LossNotice>,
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
        let this = Self { export, network, goal, progress };
        let strand = |(validator, _)| {
            let head = export.cut().head(validator).copied();
            Strand {
                validator,
                head,
                flaw: None,
                sources: sources.to_vec(),
                withheld: None,
                losses: Vec::new(),
            }
        };
        let mut strands: Vec<_> = network.validators().map(strand).collect();

        this.round(&mut strands, |strand, stragglers| this.copy_records(strand, stragglers))?;
        this.fetch_all_bodies(&mut strands)?;

        let mut cut = this.cut_of(&strands);
        // Another log may have brought a body since it was given up. If the index cannot say, the notice stays.
        let is_lost = |it: &LossNotice| !export.bodies.read().holds(&it.lost.bundle).unwrap_or(false);
        cut.add_losses(strands.iter_mut().flat_map(|strand| strand.losses.drain(..)).filter(is_lost));
        let flaws: Vec<_> = strands.into_iter().filter_map(|strand| strand.flaw).collect();
        let (read, needed) = (network.quorum().validators() - flaws.len(), network.quorum().size());
        match (goal, flaws.first().cloned()) {
            (Goal::Cut(_), Some(first)) => Err(first.into()),
            (Goal::Newest, Some(first)) if read < needed => Err(Error::TooFewLogs { read, needed, first }),
            _ => Ok((cut, flaws)),
        }
    }

    /// The strands' heads, with the losses that were settled before this extension began. A body that was given up is
    /// wanted again if the goal counts it.
    fn cut_of(&self, strands: &[Strand]) -> Cut {
        let mut cut = Cut::new(self.network, strands.iter().map(|strand| strand.head).collect());
        let held = self.export.cut();
        cut.add_losses(held.losses.iter().cloned());
        if let Goal::Cut(goal) = self.goal {
            cut.losses.retain(|notice| !goal.counts(notice));
            cut.add_losses(goal.losses.iter().filter(|notice| !held.covers(notice)).cloned());
        }
        cut
    }

    fn fetch_all_bodies(&self, strands: &mut [Strand<'a>]) -> Result<(), Error> {
        let needs = Needs::up_to(self.export, &self.cut_of(strands))?;
        let fetch = |strands: &mut [Strand<'a>], errands: &Errands| {
            self.round(strands, |strand, stragglers| self.fetch_bodies(strand, stragglers, errands))
        };
        fetch(strands, &needs.shared_out(&vec![true; strands.len()])?)?;
        let obliging: Vec<_> = strands.iter().map(|strand| strand.withheld.is_none()).collect();
        if obliging.contains(&false) {
            fetch(strands, &needs.shared_out(&obliging)?)?;
            fetch(strands, &needs.for_everyone()?)?;
            let errands = needs.for_every_seal()?;
            self.round(strands, |strand, stragglers| self.trim(strand, stragglers, &errands))?;
        }
        Ok(())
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
                if strand.head.is_some() {
                    break;
                }
                // A source with nothing of this log must not hide it from those that have it.
                failed += 1;
                continue;
            };
            failed += 1;
            pruned = pruned.or((flaw.fault == Fault::Pruned).then_some(source));
            // That the validator forked is worth more than that the next source is behind.
            let is_fork = |flaw: &Flaw| flaw.evidence().is_some() || flaw.fault == Fault::OtherBranch;
            if !strand.flaw.as_ref().is_some_and(is_fork) {
                strand.flaw = Some(flaw);
            }
        }
        // A source that failed here will probably time out again, so it is asked for bodies last.
        strand.sources.rotate_left(failed);
        Ok(())
    }

    /// Appends after the strand's head. A flaw is the source's fault, and an error is our own disk's.
    fn copy_from(&self, source: &dyn Source, strand: &mut Strand) -> Result<Option<Flaw>, Error> {
        let (path, held) = (self.export.logs.path(strand.validator), after(strand.head.as_ref()));
        let (stored, found) = self.export.logs.seek(strand.validator, held).map_err(Error::file(&path))?;
        if found < held {
            return Err(Fault::Missing.at(strand.validator, found).into());
        }
        let mut out = BufWriter::new(frames::append_at(&path, stored.offset()).map_err(Error::file(&path))?);

        let mut chain = Chain::new(self.network, source, strand.validator, strand.head);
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

    /// Runs the strand's errands, until they end or a source stops answering.
    fn fetch_bodies(
        &self,
        strand: &mut Strand,
        stragglers: &Stragglers,
        errands: &Errands,
    ) -> Result<(), Error> {
        let mut missing = errands.still_missing(strand.validator)?;
        strand.withheld = None;
        loop {
            let batch = missing.by_ref().take(BATCH_BODIES).collect::<Result<Vec<_>, _>>()?;
            let is_last = batch.len() < BATCH_BODIES;
            let withheld = self.fetch_batch(&strand.sources, batch, stragglers)?;
            let is_silent = matches!(withheld, Some(Flaw { fault: Fault::Unavailable(_), .. }));
            strand.withheld = strand.withheld.take().or(withheld);
            if is_last || is_silent {
                return Ok(());
            }
        }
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
                        self.export.bodies.write().add(&bundle)?;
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

    /// Takes the log past the bodies that its validator has lost, and returns what still stops it.
    fn pass_losses(
        &self,
        strand: &mut Strand,
        stragglers: &Stragglers,
        errands: &Errands,
    ) -> Result<Option<Flaw>, Error> {
        // The rest of a notice takes as much room as four ids.
        let weight = |notice: &LossNotice| notice.lost.ids.len() + 4;
        let earlier = self.export.cut().losses.iter().filter(|it| it.lost.validator == strand.validator);
        let mut payments: usize = earlier.map(weight).sum();
        for wanted in errands.still_missing(strand.validator)? {
            let wanted = wanted?;
            let sources = strand.sources.iter().filter(|_| matches!(self.goal, Goal::Newest));
            let mut notices = sources.filter_map(|source| Hurried(*source, stragglers).loss(&wanted).ok()?);
            let Some(notice) = notices.find(|it| wanted.is_named_by(it) && it.verify(self.network).is_ok())
            else {
                let known = strand.withheld.take().filter(|flaw| flaw.sequence == wanted.sequence);
                return Ok(known.or(Some(wanted.flaw(Fault::MissingBody(wanted.bundle)))));
            };
            payments += weight(&notice);
            if payments > self.export.max_lost_payments {
                return Ok(Some(wanted.flaw(Fault::TooManyLost)));
            }
            strand.losses.push(notice);
        }
        Ok(None)
    }

    fn trim(&self, strand: &mut Strand, stragglers: &Stragglers, errands: &Errands) -> Result<(), Error> {
        let Some(flaw @ Flaw { validator, sequence, .. }) = self.pass_losses(strand, stragglers, errands)?
        else {
            return Ok(());
        };
        strand.losses.retain(|notice| notice.lost.sequence < sequence);
        if strand.flaw.as_ref().is_none_or(|flaw| flaw.evidence().is_none()) {
            strand.flaw = Some(flaw);
        }
        strand.head = self.export.cut().head(validator).copied();
        if after(strand.head.as_ref()) < sequence {
            let last = Sequence(sequence.0 - 1);
            let record = (self.export.logs.records(validator, last, sequence))
                .and_then(|mut records| records.next().unwrap_or(Err(Fault::Missing)));
            strand.head = Some(record.map_err(|fault| fault.at(validator, last))?.seal);
        }
        Ok(())
    }
}
