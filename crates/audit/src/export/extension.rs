//! Extending an export, in rounds. In each, every validator's log has a thread of its own.
//!
//! 1. Copy the records, checking the chain. No log may grow much more than an honest one has.
//! 2. Fetch the bodies that they stamp, each for one log, which spreads the load. That is usually all. Here too no log
//!    may add much more than an honest one can.
//! 3. Share out what was withheld among the logs that withheld nothing, and then ask for the rest everywhere.
//! 4. Put each head at the last record that has all its bodies, and those of every record before it. A body that nobody
//!    has is given up if its validator says that it has lost it.

use std::ops::Range;
use std::time::Instant;

use parking_lot::{FairMutex, Mutex};
use tallyline_protocol::{
    LONE_BYTES_PER_S, LossNotice, MAX_BODY_BYTES, Network, Seal, Sequence, Timestamp, ValidatorIndex,
    ValidatorSet,
};

use super::errands::{Errands, Needs};
use super::pace::GRACE;
use super::stragglers::{Hurried, Stragglers};
use super::{Export, Goal};
use crate::cut::{Cut, Hole, after};
use crate::error::{Error, Fault, Flaw};
use crate::progress::Progress;
use crate::source::{Source, Wanted};

/// A thread holds at most this many bodies, which is 19 MB of the largest.
const BATCH_BODIES: usize = 64;
/// In one extension any log may grow by this many times what more than β logs have.
const GROWTH_RATIO: u64 = 4;

pub(super) struct Extension<'a> {
    pub export: &'a Export,
    pub network: &'a Network,
    pub sources: &'a [&'a dyn Source],
    pub goal: Goal<'a>,
    pub progress: &'a Progress,
    /// The logs for which a body was still on its way when time ran out. If they are more than a quorum can do without, the line that
    /// is too narrow is our own, and logs take turns on it.
    starved: Mutex<ValidatorSet>,
    line: FairMutex<()>,
}

/// How far one validator's log has got.
pub(super) struct Strand<'a> {
    pub validator: ValidatorIndex,
    pub head: Option<Seal>,
    /// All of them, old and new.
    pub holes: Vec<Hole>,
    /// Why it got no further.
    pub flaw: Option<Flaw>,
    /// The order in which to ask for bodies.
    pub sources: Vec<&'a dyn Source>,
    /// The position of a source that is not asked for records.
    pub left_out: Option<usize>,
    /// Its time where this extension began. That is zero until a record has a time, which a log's very first has not.
    pub began: Timestamp,
    /// First of records, and then of bodies.
    pub copied_bytes: u64,
    pub allowed_bytes: u64,
    /// Why the first body that could not be had could not be had.
    withheld: Option<Flaw>,
    losses: Vec<LossNotice>,
}

impl Strand<'_> {
    pub fn next(&self) -> Sequence {
        after(self.head.as_ref())
    }

    /// The records since its last hole.
    pub fn stretch(&self) -> Range<Sequence> {
        self.holes.last().map_or(Sequence(0), |hole| hole.sequences().end)..self.next()
    }

    pub fn go_back_to(&mut self, head: Option<Seal>) {
        self.holes.retain(|hole| hole.sequences().end < after(head.as_ref()));
        self.head = head;
    }

    fn is_too_long(&self) -> bool {
        matches!(self.flaw, Some(Flaw { fault: Fault::TooLong, .. }))
    }

    fn has_too_many_bodies(&self) -> bool {
        matches!(self.withheld, Some(Flaw { fault: Fault::TooLong, .. }))
    }

    fn seconds_copied(&self) -> u64 {
        self.head.map_or(0, |head| head.header.timestamp.since(self.began).as_secs())
    }
}

impl<'a> Extension<'a> {
    /// Returns the new cut, and why it stops short where it does.
    pub fn run(
        export: &'a Export,
        network: &'a Network,
        sources: &'a [&'a dyn Source],
        goal: Goal<'a>,
        progress: &'a Progress,
    ) -> Result<(Cut, Vec<Flaw>), Error> {
        if let Goal::Cut(cut) = goal {
            cut.verify(network)?;
        }
        let (starved, line) = Default::default();
        let this = Self { export, network, sources, goal, progress, starved, line };
        let strand = |(validator, _)| {
            let head = export.cut().head(validator).copied();
            Strand {
                validator,
                head,
                holes: export.cut().holes_of(validator).copied().collect(),
                flaw: None,
                began: head.map_or(Timestamp::ZERO, |head| head.header.timestamp),
                copied_bytes: 0,
                allowed_bytes: export.least_growth_bytes,
                sources: sources.to_vec(),
                left_out: None,
                withheld: None,
                losses: Vec::new(),
            }
        };
        let mut strands: Vec<_> = network.validators().map(strand).collect();

        this.copy_all_records(&mut strands)?;
        this.fetch_all_bodies(&mut strands)?;

        let mut cut = this.cut_of(&strands);
        // Another log may have brought a body since it was given up. If the index cannot say, the notice stays.
        let is_lost = |it: &LossNotice| !export.bodies.read().holds(&it.lost.bundle).unwrap_or(false);
        cut.add_losses(strands.iter_mut().flat_map(|strand| strand.losses.drain(..)).filter(is_lost));
        let flaws: Vec<_> = strands.into_iter().filter_map(|strand| strand.flaw).collect();
        match (goal, flaws.first().cloned()) {
            (Goal::Cut(_), Some(first)) => Err(first.into()),
            _ => Ok((cut, flaws)),
        }
    }

    fn copy_all_records(&self, strands: &mut [Strand<'a>]) -> Result<(), Error> {
        self.rounds_within_limits(strands, 0, Strand::is_too_long, |strand, stragglers| {
            self.copy_records(strand, stragglers)
        })
    }

    /// Does `work` for every log, and again for those that it stopped at their limits, for as long as the others' growth
    /// raises those. `extra_bytes` is what an honest log may have beyond the others.
    fn rounds_within_limits(
        &self,
        strands: &mut [Strand<'a>],
        extra_bytes: u64,
        is_stopped: fn(&Strand<'a>) -> bool,
        work: impl Fn(&mut Strand<'a>, &Stragglers) -> Result<(), Error> + Sync,
    ) -> Result<(), Error> {
        self.round(strands, &work)?;
        loop {
            let allowed_bytes =
                extra_bytes.saturating_add(GROWTH_RATIO * self.vouched_for(strands, |it| it.copied_bytes));
            let may_go_on = |strand: &Strand<'a>| is_stopped(strand) && strand.allowed_bytes < allowed_bytes;
            if !strands.iter().any(may_go_on) {
                return Ok(());
            }
            self.round(strands, |strand, stragglers| {
                if !may_go_on(strand) {
                    return Ok(());
                }
                strand.allowed_bytes = allowed_bytes;
                work(strand, stragglers)
            })?;
        }
    }

    /// The most that β + 1 logs reach. One of those is honest, so liars cannot raise it.
    fn vouched_for(&self, strands: &[Strand], measure: impl Fn(&Strand) -> u64) -> u64 {
        let mut all = Vec::from_iter(strands.iter().map(measure));
        all.sort_unstable_by(|a, b| b.cmp(a));
        all[self.network.quorum().byzantine()]
    }

    /// The strands' heads, with the losses that were settled before this extension began. A body that was given up is
    /// wanted again if the goal counts it.
    fn cut_of(&self, strands: &[Strand]) -> Cut {
        let mut cut = Cut::new(self.network, strands.iter().map(|strand| strand.head).collect());
        cut.holes = strands.iter().flat_map(|strand| strand.holes.iter().copied()).collect();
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
        // A customer can have an honest validator stamp this much that no other does, and must not hold its log back by that.
        let lone_bytes = LONE_BYTES_PER_S.saturating_mul(self.vouched_for(strands, |it| it.seconds_copied()));
        let allowed_bytes = match self.goal {
            Goal::Newest => self.export.least_growth_bytes.max(lone_bytes),
            Goal::Cut(_) => u64::MAX,
        };
        strands.iter_mut().for_each(|it| (it.copied_bytes, it.allowed_bytes) = (0, allowed_bytes));
        let fetch = |strands: &mut [Strand<'a>], errands: &Errands| {
            self.rounds_within_limits(
                strands,
                lone_bytes,
                Strand::has_too_many_bodies,
                |strand, stragglers| self.fetch_bodies(strand, stragglers, errands),
            )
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
        let stragglers = Stragglers::new(self.network.quorum(), matches!(self.goal, Goal::Cut(_)));
        let work = |strand: &mut Strand<'a>| {
            let outcome = work(strand, &stragglers);
            let is_whole = (strand.flaw.is_none() || strand.is_too_long())
                && (strand.withheld.is_none() || strand.has_too_many_bodies());
            stragglers.finish_one(outcome.is_ok() && is_whole);
            outcome
        };
        std::thread::scope(|scope| {
            let threads: Vec<_> = strands.iter_mut().map(|strand| scope.spawn(|| work(strand))).collect();
            threads.into_iter().try_for_each(|thread| thread.join().expect("a panic stops the process"))
        })
    }

    /// Runs the strand's errands, until they end, a source stops answering, or it has fetched all that it may.
    fn fetch_bodies(
        &self,
        strand: &mut Strand,
        stragglers: &Stragglers,
        errands: &Errands,
    ) -> Result<(), Error> {
        let mut missing = errands.still_missing(strand.validator)?;
        strand.withheld = None;
        loop {
            let room =
                strand.allowed_bytes.saturating_sub(strand.copied_bytes).div_ceil(MAX_BODY_BYTES as u64);
            if room == 0 {
                let next = missing.next().transpose()?;
                strand.withheld = next.map(|it| it.flaw(Fault::TooLong)).or(strand.withheld.take());
                return Ok(());
            }
            let most = room.min(BATCH_BODIES as u64) as usize;
            let mut batch = missing.by_ref().take(most).collect::<Result<Vec<_>, _>>()?;
            let is_last = batch.len() < most;
            // If our own connection is slow, answers are cut short for every log. A liar's are for its log alone, which is soon
            // late.
            let withheld = loop {
                let asked = batch.len();
                let withheld = self.fetch_batch(strand, &mut batch, stragglers)?;
                if batch.is_empty() || batch.len() == asked || stragglers.are_late() {
                    break withheld;
                }
            };
            let is_silent = matches!(
                withheld,
                Some(Flaw { fault: Fault::Unavailable(_) | Fault::TooSlow | Fault::Straggling, .. })
            );
            strand.withheld = strand.withheld.take().or(withheld);
            if is_last || is_silent {
                return Ok(());
            }
        }
    }

    /// Leaves in `wanted` the bodies that no source gave, and returns what is wrong with the first. One that is slow is asked last next time.
    fn fetch_batch(
        &self,
        Strand { sources, copied_bytes, .. }: &mut Strand,
        wanted: &mut Vec<Wanted>,
        stragglers: &Stragglers,
    ) -> Result<Option<Flaw>, Error> {
        let mut flaws = Vec::new();
        let mut turns = Vec::from_iter(sources.iter().map(|&source| (false, source)));
        for (is_slow, source) in &mut turns {
            let Some(first) = wanted.first() else { break };
            let quorum = self.network.quorum();
            let is_narrow = self.starved.lock().len() > quorum.validators() - quorum.size();
            let turn = is_narrow.then(|| self.line.lock());
            let (asked_at, answer) = (Instant::now(), Hurried(*source, stragglers).bodies(wanted));
            *is_slow = asked_at.elapsed() > GRACE;
            drop(turn);
            if answer == Err(Fault::TooSlow) {
                self.starved.lock().insert(first.validator);
            }
            let mut bodies = match answer {
                Ok(bodies) => bodies.into_iter(),
                Err(fault) => {
                    flaws.push(first.flaw(fault));
                    continue;
                }
            };
            for asked in std::mem::take(wanted) {
                let cut_short =
                    || asked.flaw(Fault::Unavailable("the source's answer was cut short".to_owned()));
                match bodies
                    .next()
                    .ok_or_else(cut_short)
                    .and_then(|body| asked.check(self.network, self.export.sight(), body))
                {
                    Ok(bundle) => {
                        self.export.bodies.write().add(&bundle)?;
                        *copied_bytes += bundle.body().0.len() as u64;
                        self.progress.bundles_fetched.add(1);
                    }
                    Err(flaw) => {
                        wanted.push(asked);
                        flaws.push(flaw);
                    }
                }
            }
        }
        turns.sort_by_key(|&(is_slow, _)| is_slow);
        sources.iter_mut().zip(turns).for_each(|(place, (_, source))| *place = source);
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
        let mut payments = 0;
        for wanted in errands.still_missing(strand.validator)? {
            let wanted = wanted?;
            // Nobody may have been asked for this body, so it is not given up.
            if strand.has_too_many_bodies() {
                return Ok(Some(wanted.flaw(Fault::TooLong)));
            }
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
            strand.withheld = None;
            return Ok(());
        };
        strand.losses.retain(|notice| notice.lost.sequence < sequence);
        if strand.flaw.as_ref().is_none_or(|flaw| flaw.evidence().is_none()) {
            strand.flaw = Some(flaw);
        }
        // Nothing that the export held before is taken back.
        let held = self.export.cut().head(validator).copied();
        let hole = strand.holes.iter().rfind(|hole| hole.sequences().end <= sequence);
        let head = match hole {
            _ if sequence <= after(held.as_ref()) => held,
            Some(hole) if hole.sequences().end == sequence => hole.before,
            _ => {
                let (first, last) =
                    (hole.map_or(Sequence(0), |it| it.sequences().end), Sequence(sequence.0 - 1));
                let record = (self.export.logs.records(validator, first..sequence, last))
                    .and_then(|mut records| records.next().unwrap_or(Err(Fault::Missing)));
                Some(record.map_err(|fault| fault.at(validator, last))?.seal)
            }
        };
        strand.go_back_to(head);
        Ok(())
    }
}
