//! Makes the local log and the witness's equal, before the validator signs or answers anything.
//!
//! Every seal that was ever signed reached both copies. Unless both have since been lost, the longer copy has
//! them all, so the longer fills the shorter. Where the two differ, the witness never acknowledged the local
//! entry, so it was never signed and can be dropped.
//!
//! It fills it with all that it retains, and not only what a replay needs. A vote, or a node that calls itself ready, tells the
//! operator that the other disk may now be lost.
//!
//! Dropping a local entry is wrong if the witness was restored from a backup which ends in an entry that was lost before
//! it could be signed. So each comparison ends with both copies entering a new term, the witness first. A witness
//! in an earlier term than the validator has gone back, and it is the witness's tail that is dropped.

use tallyline_chain::{Chain, Entry, EntryHash, Extent, FromWitness, MAX_UNSIGNED, ToWitness, WitnessStatus};
use tallyline_protocol::Sequence;

/// When the comparison takes place.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Phase {
    /// Before the log is replayed. Either copy may change.
    Starting,
    /// After a lost link, with every local entry synced. Memory rests on the local log, so that cannot change.
    Running,
}

/// What the driver does next.
#[derive(Debug)]
pub enum Step {
    /// Sends this and passes on the reply.
    Send(ToWitness),
    /// Both copies are synced and equal, and end before this sequence number.
    Done(Sequence, WitnessStatus),
}

/// The shorter copy lacks a few entries, and its disk is short of room. A write there might fail and stop the process, at every start.
#[derive(Clone, Copy, Debug)]
pub struct Shortage {
    /// Whether that copy is the validator's own.
    pub is_local: bool,
    /// Both copies hold the entries before this, so they may be signed.
    pub held_by_both: Sequence,
    /// Where the longer copy ends. No seal from here on was ever signed.
    pub end: Sequence,
    /// How the witness is.
    pub witness: WitnessStatus,
}

/// Why the copies could not be made equal.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ReconcileError {
    #[error("the witness answered out of step; connecting again")]
    OutOfStep,
    #[error("a disk is nearly full, so the log must be pruned before its end is copied")]
    NoRoom(Shortage),
    #[error(
        "neither this validator nor its witness has a log. If its key has never signed, create both with \
         --create-log; if it has, the key must not sign again"
    )]
    NoLog,
    #[error(
        "the log once reached seal {0}, but neither this validator nor its witness has that much of it now"
    )]
    Incomplete(Sequence),
    #[error("the witness holds another seal {0}: a second copy of this validator is running, or has run")]
    Fenced(Sequence),
    #[error(
        "the local log and the witness's differ by more than an unsigned tail; one is from another history"
    )]
    Diverged,
    #[error("the witness serves another network")]
    WrongNetwork,
    #[error(
        "entry {0} is damaged in the only copy that has it, and this validator needs it to rebuild its ranges"
    )]
    Unreadable(Sequence),
    #[error(
        "the older copy ends just before entry {0}, and damage there hides whether its last seals were ever signed; \
         set that copy's folder aside, and start it on an empty one"
    )]
    Unmatched(Sequence),
    #[error(transparent)]
    Log(#[from] tallyline_chain::Error),
}

impl ReconcileError {
    /// Whether to connect again. Every other error stops the validator.
    pub fn is_transient(&self) -> bool {
        matches!(self, Self::OutOfStep | Self::NoRoom(_))
    }
}

/// One comparison, on one link.
#[derive(Debug)]
pub struct Reconciler {
    phase: Phase,
    /// How far the witness's log reaches and how the witness is, once it has said so.
    witness: Option<(Sequence, WitnessStatus)>,
    /// The term after both copies' own.
    term: u64,
    asked: Option<Asked>,
    /// Whether one copy is being resynced, and so passes over what the other cannot read.
    is_resync: bool,
    /// The end of the shorter copy, if damage kept its newest entry from being compared. That may be one that was never
    /// signed, and only the next entry's link can tell.
    unmatched: Option<Sequence>,
    short_of_room: bool,
}

/// The requests whose acknowledgement needs more than copying on.
#[derive(Clone, Copy, Debug)]
enum Asked {
    Discard,
    Agree,
}

impl Reconciler {
    /// Starts a comparison, and gives the first request. `short_of_room` is whether the local disk is nearly full.
    pub fn start(phase: Phase, chain: &Chain, short_of_room: bool) -> (Self, ToWitness) {
        let hello = ToWitness::Hello { network: chain.history().network().id(), next: chain.extent().next };
        (
            Self {
                phase,
                witness: None,
                term: 0,
                asked: None,
                is_resync: false,
                unmatched: None,
                short_of_room,
            },
            hello,
        )
    }

    /// Takes the reply to the last request.
    pub fn handle(&mut self, chain: &mut Chain, reply: FromWitness) -> Result<Step, ReconcileError> {
        match (reply, self.witness) {
            (FromWitness::Holds { extent, hashes, status, .. }, None) => {
                check_complete(chain.extent(), extent)?;
                let differs_at = first_difference(chain, &hashes)?;
                if let Some(discard) = discard(chain.extent(), extent, differs_at) {
                    self.asked = Some(Asked::Discard);
                    return Ok(Step::Send(discard));
                }
                differs_at.map_or(Ok(()), |sequence| self.drop_local_tail(chain, sequence))?;
                self.unmatched = unmatched_end(chain, extent, &hashes)?;
                return self.plan(chain, extent, status);
            }
            (FromWitness::Saved { .. }, None) if matches!(self.asked, Some(Asked::Discard)) => {
                let hello;
                (*self, hello) = Self::start(self.phase, chain, self.short_of_room);
                return Ok(Step::Send(hello));
            }
            (FromWitness::Saved { status, .. }, Some((next, _)))
                if matches!(self.asked, Some(Asked::Agree)) =>
            {
                chain.enter_term(self.term)?;
                return Ok(Step::Done(next, status));
            }
            (FromWitness::Entries(entries), Some(_)) if self.phase == Phase::Starting => {
                self.check_run(chain.extent().next, &entries)?;
                entries.iter().try_for_each(|entry| chain.append_copy(entry))?;
                chain.sync()?;
            }
            (FromWitness::Saved { through, status }, Some((next, _))) if next <= chain.extent().next => {
                self.witness = Some((through.unwrap_or(next), status));
            }
            (FromWitness::Rejected(sequence), _) => return Err(ReconcileError::Fenced(sequence)),
            (FromWitness::WrongNetwork, _) => return Err(ReconcileError::WrongNetwork),
            _ => return Err(ReconcileError::OutOfStep),
        }
        self.copy(chain)
    }

    fn drop_local_tail(&self, chain: &mut Chain, from: Sequence) -> Result<(), ReconcileError> {
        match self.phase {
            Phase::Running => Err(ReconcileError::Fenced(from)),
            Phase::Starting if chain.extent().next.0 - from.0 > MAX_UNSIGNED => Err(ReconcileError::Diverged),
            Phase::Starting => Ok(chain.truncate(from)?),
        }
    }

    fn plan(
        &mut self,
        chain: &mut Chain,
        witness: Extent,
        status: WitnessStatus,
    ) -> Result<Step, ReconcileError> {
        let local = chain.extent();
        check_complete(local, witness)?;
        self.witness = Some((witness.next, status));
        self.term = local.term.max(witness.term).saturating_add(1);
        self.is_resync = needs_resync(local, witness) || needs_resync(witness, local);
        if witness.reach() > local.reach() {
            if self.phase == Phase::Running {
                return Err(ReconcileError::Fenced(local.next));
            }
            if self.is_resync {
                chain.prepare_resync(witness)?;
            }
        } else if self.is_resync {
            self.witness = Some((witness.reach().max(local.first), status));
            return Ok(Step::Send(ToWitness::Resync(local)));
        }
        let is_local = local.next < witness.next;
        let lacks_room = if is_local { self.short_of_room } else { status.short_of_room };
        if lacks_room && !self.is_resync && local.next != witness.next {
            let (held_by_both, end) = (local.next.min(witness.next), local.next.max(witness.next));
            return Err(ReconcileError::NoRoom(Shortage { is_local, held_by_both, end, witness: status }));
        }
        self.copy(chain)
    }

    fn copy(&mut self, chain: &Chain) -> Result<Step, ReconcileError> {
        let (theirs, _) = self.witness.expect("the witness has said what it holds");
        let ours = chain.extent().next;
        Ok(match theirs.cmp(&ours) {
            std::cmp::Ordering::Greater => Step::Send(ToWitness::Fetch(ours)),
            std::cmp::Ordering::Equal => {
                self.asked = Some(Asked::Agree);
                Step::Send(ToWitness::Agree(self.term))
            }
            std::cmp::Ordering::Less => match chain.history().portion(theirs..ours) {
                Err(error) if error.is_pruned() => return Err(ReconcileError::OutOfStep),
                Err(error) => return Err(error.into()),
                Ok(entries) => {
                    self.check_run(theirs, &entries)?;
                    Step::Send(ToWitness::Append(entries))
                }
            },
        })
    }

    fn check_run(&self, from: Sequence, entries: &[Entry]) -> Result<(), ReconcileError> {
        match entries.first().map(Entry::sequence) {
            Some(first) if first == from => Ok(()),
            Some(_) if self.is_resync && self.unmatched == Some(from) => Err(ReconcileError::Unmatched(from)),
            Some(_) if self.is_resync => Ok(()),
            _ => Err(ReconcileError::Unreadable(from)),
        }
    }
}

/// Fails unless one of the copies has all that either is known to have had.
fn check_complete(local: Extent, witness: Extent) -> Result<(), ReconcileError> {
    let (reach, owed) = (local.reach().max(witness.reach()), local.owed.max(witness.owed));
    if reach < owed {
        return Err(ReconcileError::Incomplete(owed));
    }
    if reach == Sequence(0) { Err(ReconcileError::NoLog) } else { Ok(()) }
}

/// The first of the witness's `hashes` that is not the local log's.
fn first_difference(
    chain: &Chain,
    hashes: &[(Sequence, EntryHash)],
) -> Result<Option<Sequence>, ReconcileError> {
    let local = chain.extent();
    for &(sequence, hash) in
        hashes.iter().filter(|(sequence, _)| (local.first..local.next).contains(sequence))
    {
        if chain.hash(sequence)?.is_some_and(|ours| ours.differs_from(&hash)) {
            return Ok(Some(sequence));
        }
    }
    Ok(None)
}

/// Where the shorter copy ends, if both retain its newest entry and one of them cannot read it.
fn unmatched_end(
    chain: &Chain,
    witness: Extent,
    hashes: &[(Sequence, EntryHash)],
) -> Result<Option<Sequence>, ReconcileError> {
    let local = chain.extent();
    let end = local.reach().min(witness.reach());
    if end <= local.first.max(witness.first) {
        return Ok(None);
    }
    let newest = Sequence(end.0 - 1);
    let is_matched = hashes.iter().any(|&(sequence, _)| sequence == newest) && chain.hash(newest)?.is_some();
    Ok((!is_matched).then_some(end))
}

/// A whole copy has every seal that was signed before its term. So whatever else a witness from an earlier term
/// holds was never signed.
fn discard(local: Extent, witness: Extent, differs_at: Option<Sequence>) -> Option<ToWitness> {
    let has_gone_back = witness.term < local.term && local.reach() >= local.owed && !local.is_empty();
    let from = differs_at.or((witness.reach() > local.next).then_some(local.next))?;
    has_gone_back.then_some(ToWitness::Discard { from, term: local.term })
}

/// Whether `shorter` lacks more than the last few entries, which a crash alone would explain.
fn needs_resync(shorter: Extent, longer: Extent) -> bool {
    shorter.reach() < longer.reach()
        && (shorter.reach() <= longer.first || longer.next.0 - shorter.reach().0 > MAX_UNSIGNED)
}
