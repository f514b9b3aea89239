//! The witness's decisions.
//!
//! It acknowledges an entry only once it is on disk, and never replaces one. Two copies of a validator can
//! therefore never both get an acknowledgement for different seals with one sequence number, and since
//! neither signs without one, they cannot sign a fork.
//!
//! The one exception is after its own disk has gone back. It enters each term before the validator does, so
//! only then can a validator show it a higher term, and have it discard a few entries.

use tallyline_chain::{Chain, Entry, Error, Extent, FromWitness, MAX_UNSIGNED, ToWitness, WitnessStatus};
use tallyline_protocol::{NetworkId, Sequence, Timestamp};
use tallyline_service::VERSION;

/// Tells one connection from another.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session(pub u64);

/// A copy of the log and the rules for changing it.
pub struct Witness {
    chain: Chain,
    /// Only the newest session is served. A killed validator's last entry may still be in a socket's buffer,
    /// and must not slip in after its successor has compared logs.
    session: Option<Session>,
    /// Whether the newest session has found the two copies equal.
    is_in_step: bool,
    /// See [`WitnessStatus::is_current`]. Being in step is not enough, since two old disks agree.
    is_current: bool,
    /// Entries before this may have been sent before an interruption, so they show nothing about the time after it.
    stale_before: Sequence,
    prune_before: Option<Sequence>,
    reserve_bytes: u64,
    short_of_room: bool,
}

impl Witness {
    /// A witness that asks its validator to stop stamping when less than `reserve_bytes` are free.
    pub fn new(chain: Chain, reserve_bytes: u64) -> Self {
        Self {
            chain,
            session: None,
            is_in_step: false,
            is_current: false,
            stale_before: Sequence(0),
            prune_before: None,
            reserve_bytes,
            short_of_room: false,
        }
    }

    /// The process has stood still, or has been put back from a snapshot of its memory. The validator may have signed more meanwhile.
    pub fn handle_interruption(&mut self) {
        (self.is_current, self.stale_before) = (false, Sequence(self.chain.extent().next.0 + MAX_UNSIGNED));
    }

    /// An archive has a genuine seal with this number, by the validator's newest key. The witness in use holds every seal before it
    /// is signed. So if this one lacks it, the validator has gone on with another.
    pub fn handle_signed(&mut self, sequence: Sequence) {
        if sequence >= self.chain.extent().next {
            self.handle_interruption();
        }
    }

    /// The copy of the log.
    pub fn chain(&self) -> &Chain {
        &self.chain
    }

    /// Whether this copy has been found equal to the validator's since it was opened, and no comparison is under way. Until
    /// then either may be old or partly resynced, which an old disk cannot tell by itself.
    pub fn is_in_step(&self) -> bool {
        self.is_in_step
    }

    /// Carries out a request, syncing the disk if it wrote. An error means that the disk has failed.
    pub fn handle(
        &mut self,
        session: Session,
        request: ToWitness,
        now: Timestamp,
    ) -> Result<FromWitness, Error> {
        match request.restored(self.chain.history().network()) {
            ToWitness::Hello { network, next } => self.greet(session, network, next, now),
            _ if self.session != Some(session) => Ok(FromWitness::OutOfStep),
            ToWitness::Fetch(from) => match self.chain.history().portion(from..Sequence(u64::MAX)) {
                Err(error) if error.is_pruned() => Ok(FromWitness::OutOfStep),
                entries => entries.map(FromWitness::Entries),
            },
            ToWitness::Resync(source) => self.resync(source, now),
            ToWitness::Append(entries) => self.append(&entries, now),
            ToWitness::Prune(before) => self.allow_pruning(before, now),
            ToWitness::Agree(term) => {
                self.chain.enter_term(term)?;
                (self.is_in_step, self.stale_before) = (true, Sequence(0));
                Ok(FromWitness::Saved { through: None, status: self.status(now) })
            }
            ToWitness::Copy(wanted) => {
                Ok(FromWitness::Copy(wanted.clone(), self.chain.history().copies(wanted)?))
            }
            ToWitness::Repair(copies) => match self.chain.scrubber().repair(&copies) {
                Err(Error::Unlinked(sequence)) => Ok(FromWitness::Rejected(sequence)),
                repaired => repaired.map(|_| FromWitness::Saved { through: None, status: self.status(now) }),
            },
            ToWitness::Lacks(entries) => {
                self.chain.scrubber().note_lost(entries, &[]);
                Ok(FromWitness::Saved { through: None, status: self.status(now) })
            }
            ToWitness::Discard { from, term } => self.discard(from, term, now),
            // The validator then compares logs, and sends the entry whole.
            ToWitness::AppendAbridged(_) | ToWitness::AppendShortened(..) => Ok(FromWitness::OutOfStep),
            ToWitness::Amendments | ToWitness::Signing | ToWitness::Handover => Ok(FromWitness::OutOfStep),
        }
    }

    /// The entries before this may be dropped, on any thread. It is also the time for a step of the scrubber.
    pub fn poll_prune(&mut self) -> Option<Sequence> {
        self.prune_before.take()
    }

    fn greet(
        &mut self,
        session: Session,
        network: NetworkId,
        next: Sequence,
        now: Timestamp,
    ) -> Result<FromWitness, Error> {
        if network != self.chain.history().network().id() {
            return Ok(FromWitness::WrongNetwork);
        }
        (self.session, self.is_in_step) = (Some(session), false);
        self.measure_room()?;
        let extent = self.chain.extent();
        let end = extent.next.min(next).0;
        let mut hashes = Vec::new();
        for sequence in (end.saturating_sub(MAX_UNSIGNED + 1).max(extent.first.0)..end).map(Sequence) {
            hashes.extend(self.chain.hash(sequence)?.map(|hash| (sequence, hash)));
        }
        Ok(FromWitness::Holds { extent, hashes, status: self.status(now), version: VERSION.to_owned() })
    }

    fn resync(&mut self, source: Extent, now: Timestamp) -> Result<FromWitness, Error> {
        if source.reach() <= self.chain.extent().reach().max(source.first) {
            return Ok(FromWitness::OutOfStep);
        }
        self.chain.prepare_resync(source)?;
        Ok(FromWitness::Saved { through: None, status: self.status(now) })
    }

    fn discard(&mut self, from: Sequence, term: u64, now: Timestamp) -> Result<FromWitness, Error> {
        let held = self.chain.extent();
        let is_tail = (held.first..held.next).contains(&from) && held.next.0 - from.0 <= MAX_UNSIGNED;
        if term <= held.term || !is_tail {
            return Ok(FromWitness::Rejected(from));
        }
        self.chain.truncate(from)?;
        Ok(FromWitness::Saved { through: None, status: self.status(now) })
    }

    fn append(&mut self, entries: &[Entry], now: Timestamp) -> Result<FromWitness, Error> {
        let mut reply = FromWitness::Saved {
            through: entries.last().map(|last| last.sequence().next()),
            status: self.status(now),
        };
        for entry in entries {
            match self.chain.append_copy(entry) {
                Ok(()) => {}
                Err(Error::Unlinked(sequence) | Error::Foreign(sequence)) => {
                    let beyond = sequence > self.chain.extent().next;
                    reply = if beyond { FromWitness::OutOfStep } else { FromWitness::Rejected(sequence) };
                    break;
                }
                Err(error) => return Err(error),
            }
        }
        // A crash before this returns loses entries that nobody has been told of, and so nobody has signed.
        self.chain.sync()?;
        self.is_current |= self.is_in_step && self.chain.extent().next > self.stale_before;
        Ok(reply)
    }

    fn allow_pruning(&mut self, before: Sequence, now: Timestamp) -> Result<FromWitness, Error> {
        // Whatever it is told, the witness keeps enough to rebuild the validator's ranges.
        self.prune_before = Some(self.chain.needed().min(before));
        self.measure_room()?;
        let saved = FromWitness::Saved { through: None, status: self.status(now) };
        Ok(self.chain.scrubber().poll_damaged().map_or(saved, FromWitness::Damaged))
    }

    fn measure_room(&mut self) -> Result<(), Error> {
        self.short_of_room = self.chain.free_bytes()? < self.reserve_bytes;
        Ok(())
    }

    fn status(&self, now: Timestamp) -> WitnessStatus {
        WitnessStatus { clock: now, short_of_room: self.short_of_room, is_current: self.is_current }
    }
}
