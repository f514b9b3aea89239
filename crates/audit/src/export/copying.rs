//! Copying one validator's records into an export, from whichever sources have them and keep pace.

use std::time::Duration;

use tallyline_protocol::{Sequence, Timestamp, wire};

use super::Goal;
use super::extension::{Extension, Strand};
use super::pace::{PACES, Paced};
use super::stragglers::{Hurried, Stragglers};
use super::tail::{Appender, Tails};
use crate::chain::Chain;
use crate::cut::Hole;
use crate::error::{Error, Fault, Flaw};
use crate::source::Source;

/// One extension gives a log no more holes than this, since each stays in every later cut.
const MAX_NEW_HOLES: usize = 64;

/// Where each source takes up a log.
#[derive(Clone, Copy, PartialEq)]
enum Start {
    /// Where the export ended before, since what led somewhere other than the cut may be the wrong side of a fork.
    Held,
    /// Where the source before it stopped.
    Reached,
}

impl<'a> Extension<'a> {
    pub(super) fn copy_records(&self, strand: &mut Strand<'a>, stragglers: &Stragglers) -> Result<(), Error> {
        if matches!(self.goal, Goal::Cut(cut) if cut.end(strand.validator) <= strand.next()) {
            return Ok(());
        }
        let short_in_tail = self.copy_from(&Tails(self.export), strand, None)?;
        match self.goal {
            Goal::Cut(_) if short_in_tail.is_none() => Ok(()),
            Goal::Cut(_) => self.copy_to_cut(strand, stragglers),
            Goal::Newest => self.copy_newest(strand, stragglers),
        }
    }

    /// Sources are first tried alone, so that none can spoil the work of one that has everything.
    fn copy_to_cut(&self, strand: &mut Strand<'a>, stragglers: &Stragglers) -> Result<(), Error> {
        self.try_each_pace(strand, stragglers, Start::Held)?;
        let Some(alone) = strand.flaw.clone().filter(|_| self.sources.len() > 1) else { return Ok(()) };
        let held = self.export.cut().head(strand.validator).copied();
        strand.go_back_to(held);
        self.join_sources(strand, stragglers, |_| true)?;
        // One of them may have led the others onto the wrong side of a fork.
        if let Some(fork) = strand.flaw.clone().filter(|flaw| is_fork(flaw) && self.sources.len() > 2) {
            for left_out in 0..self.sources.len() {
                strand.left_out = Some(left_out);
                strand.go_back_to(held);
                self.join_sources(strand, stragglers, |_| true)?;
                if strand.flaw.is_none() {
                    return Ok(());
                }
            }
            strand.flaw = Some(fork);
        }
        if strand.flaw.is_some() && is_fork(&alone) {
            strand.flaw = Some(alone);
        }
        Ok(())
    }

    fn copy_newest(&self, strand: &mut Strand<'a>, stragglers: &Stragglers) -> Result<(), Error> {
        let most_holes = self.export.cut().holes_of(strand.validator).count() + MAX_NEW_HOLES;
        loop {
            self.join_sources(strand, stragglers, is_a_lack)?;
            if strand.holes.len() >= most_holes || !self.skip_hole(strand, stragglers)? {
                return Ok(());
            }
        }
    }

    /// Goes round the sources for as long as that gets further, since one that lacked a record may have those after it.
    fn join_sources(
        &self,
        strand: &mut Strand<'a>,
        stragglers: &Stragglers,
        may_pass: fn(&Flaw) -> bool,
    ) -> Result<(), Error> {
        loop {
            let before = strand.next();
            self.try_each_pace(strand, stragglers, Start::Reached)?;
            if strand.next() == before || !strand.flaw.as_ref().is_some_and(may_pass) {
                return Ok(());
            }
        }
    }

    fn try_each_pace(
        &self,
        strand: &mut Strand<'a>,
        stragglers: &Stragglers,
        start: Start,
    ) -> Result<(), Error> {
        for pace in PACES {
            if !self.try_each_source(strand, stragglers, pace, start)? {
                break;
            }
        }
        Ok(())
    }

    /// Returns whether more patience might get further.
    fn try_each_source(
        &self,
        strand: &mut Strand<'a>,
        stragglers: &Stragglers,
        pace: Duration,
        start: Start,
    ) -> Result<bool, Error> {
        let (validator, is_to_cut) = (strand.validator, matches!(self.goal, Goal::Cut(_)));
        strand.flaw = Some(Fault::Missing.at(validator, strand.next()));
        let (mut failed, mut stood_in_for, mut was_slow) = (Vec::new(), None, false);
        let (mut is_whole, mut has_ended) = (false, false);
        let mut lacking = Vec::new();
        for (at, &source) in self.sources.iter().enumerate() {
            if strand.left_out == Some(at) {
                continue;
            }
            if start == Start::Held {
                strand.go_back_to(self.export.cut().head(validator).copied());
            }
            let taken_up_at = strand.head;
            let mut copy = |source| self.copy_from(&Paced(&Hurried(source, stragglers), pace), strand, None);
            let (mut flaw, mut last) = (copy(source)?, source);
            // A stand-in may be behind, or empty. It has done its job only if the validator can take over.
            if let (None, Some(first), false) = (&flaw, stood_in_for, is_to_cut || is_whole) {
                (flaw, last) = (copy(first)?, first);
                // A slow validator may never be caught up with, so the stand-ins' word will do, once all have been asked.
                is_whole = flaw.as_ref().is_some_and(|flaw| flaw.fault == Fault::TooSlow);
            }
            let Some(flaw) = flaw else {
                strand.flaw.take_if(|flaw| flaw.evidence().is_none() || is_to_cut);
                has_ended = strand.head.is_some();
                // Where a copy ends says nothing of the log, so it must not hide the rest from the sources that have it.
                let is_present = strand.head.is_some_and(|head| head.header.timestamp >= self.export.present);
                if is_to_cut || (last.is_first_hand() && is_present) {
                    lacking.clear();
                    break;
                }
                continue;
            };
            if flaw.fault == Fault::OtherBranch {
                strand.go_back_to(taken_up_at);
            }
            failed.push(at);
            if is_a_lack(&flaw) && !matches!(flaw.fault, Fault::Unavailable(_) | Fault::Straggling) {
                lacking.push((source, flaw.clone(), strand.next()));
            }
            was_slow |= flaw.fault == Fault::TooSlow;
            let has_more = flaw.fault == Fault::Pruned || (flaw.fault == Fault::TooSlow && failed.len() == 1);
            stood_in_for = stood_in_for.or(has_more.then_some(source));
            has_ended &= flaw.fault != Fault::Pruned;
            // Keep the most telling flaw: a fork by the validator matters more than a source that is behind.
            if flaw.fault == Fault::TooLong {
                (strand.flaw, was_slow) = (Some(flaw), false);
                break;
            } else if !strand.flaw.as_ref().is_some_and(is_fork) {
                strand.flaw = Some(flaw);
            }
        }
        is_whole |= has_ended;
        if is_whole {
            strand.flaw.take_if(|flaw| flaw.evidence().is_none() && flaw.fault != Fault::TooLong);
        }
        if strand.flaw.is_none() && !is_to_cut {
            strand.flaw = self.go_on_from(lacking, strand, (stragglers, pace))?;
        }
        // A source that failed here will probably time out again, so it is asked for bodies last.
        let sound = (0..self.sources.len()).filter(|at| !failed.contains(at));
        strand.sources = sound.chain(failed.iter().copied()).map(|at| self.sources[at]).collect();
        Ok(was_slow && !is_whole)
    }

    /// A source has ended, which says nothing of the log. So those that lacked a record, each given with that record's number, are asked
    /// again whenever another has taken the strand past it. Returns a flaw if the log is known to go on beyond what they give.
    fn go_on_from(
        &self,
        mut lacking: Vec<(&dyn Source, Flaw, Sequence)>,
        strand: &mut Strand<'a>,
        (stragglers, pace): (&Stragglers, Duration),
    ) -> Result<Option<Flaw>, Error> {
        while let Some(at) = lacking.iter().position(|&(.., lacked)| lacked < strand.next()) {
            let (source, ..) = lacking.remove(at);
            match self.copy_from(&Paced(&Hurried(source, stragglers), pace), strand, None)? {
                Some(flaw) if flaw.evidence().is_some() || flaw.fault == Fault::TooLong => {
                    return Ok(Some(flaw));
                }
                Some(flaw) if is_a_lack(&flaw) => lacking.push((source, flaw, strand.next())),
                _ => {}
            }
        }
        // Only an export says this, and no liar can.
        Ok(lacking.into_iter().map(|(_, flaw, _)| flaw).find(|it| it.fault == Fault::BeforeStart))
    }

    /// Goes on from the lowest record that any source offers, if the operator allows it and every source says that it
    /// lacks the next. One that does not answer may have it, so then nothing is skipped.
    fn skip_hole(&self, strand: &mut Strand, stragglers: &Stragglers) -> Result<bool, Error> {
        let is_stuck = strand.flaw.as_ref().is_some_and(|flaw| flaw.evidence().is_none());
        if !(self.export.skip_lost_history && matches!(self.goal, Goal::Newest) && is_stuck) {
            return Ok(false);
        }
        let (validator, next, mut offers) = (strand.validator, strand.next(), Vec::new());
        for &source in self.sources {
            match Hurried(source, stragglers).first_held(validator, next) {
                Ok(first) => offers.extend(first.map(|first| (first, source))),
                Err(fault) => {
                    strand.flaw = Some(fault.at(validator, next));
                    return Ok(false);
                }
            }
        }
        if let Some((first, source)) = offers.into_iter().min_by_key(|offer| offer.0).filter(|it| it.0 > next)
        {
            self.copy_from(&Paced(&Hurried(source, stragglers), PACES[0]), strand, Some(first))?;
        }
        Ok(strand.next() > next)
    }

    /// Appends after the strand's head, or after a hole that ends at `skip_to`. A flaw is the source's fault, and an error
    /// is our own disk's.
    fn copy_from(
        &self,
        source: &dyn Source,
        strand: &mut Strand,
        skip_to: Option<Sequence>,
    ) -> Result<Option<Flaw>, Error> {
        let (logs, validator, first) = (&self.export.logs, strand.validator, strand.stretch().start);
        let mut path = logs.path(validator, first);
        let (stored, found) = logs.seek(validator, first, strand.next()).map_err(Error::file(&path))?;
        if found < strand.next() {
            return Err(Fault::Missing.at(validator, found).into());
        }
        let mut out =
            Appender::open(&self.export.folder, &path, stored.offset()).map_err(Error::file(&path))?;

        let mut chain = Chain::new(self.network, source, validator, strand.head);
        skip_to.into_iter().for_each(|first| chain.skip_to(first));
        let flaw = loop {
            let next = match self.goal {
                Goal::Cut(cut) => chain.take_under(cut),
                Goal::Newest if strand.copied_bytes > strand.allowed_bytes => {
                    Err(Fault::TooLong.at(validator, strand.next()))
                }
                Goal::Newest => chain.take(),
            };
            let Ok(Some(record)) = next else { break next.err() };
            if record.seal.header.sequence != strand.next() {
                out.sync().map_err(Error::file(&path))?;
                path = logs.path(validator, record.seal.header.sequence);
                out = Appender::open(&self.export.folder, &path, 0).map_err(Error::file(&path))?;
                strand.holes.push(Hole { before: strand.head, after: record.seal });
            }
            strand.copied_bytes += out.append(&[&wire::encode(&record)]).map_err(Error::file(&path))?;
            strand.head = Some(record.seal);
            if strand.began == Timestamp::ZERO {
                strand.began = record.seal.header.timestamp;
            }
            self.progress.records_fetched.add(1);
        };
        out.sync().map_err(Error::file(&path))?;
        Ok(flaw)
    }
}

fn is_a_lack(flaw: &Flaw) -> bool {
    !is_fork(flaw) && !matches!(flaw.fault, Fault::TooLong | Fault::TooSlow)
}

fn is_fork(flaw: &Flaw) -> bool {
    flaw.evidence().is_some() || flaw.fault == Fault::OtherBranch
}
