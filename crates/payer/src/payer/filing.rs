//! Letting a shell keep the payments that have ended, so that neither memory nor the time to start grows with an account's age.
//!
//! A shell that never calls these has a payer that remembers everything. One that does must call [`Payer::handle_recalled`]
//! before it gives a task or asks about a payment, with no other call of this file in between. Otherwise a bill that has been
//! forgotten would be paid again.

use super::Payer;
use crate::line::Line;
use crate::{Checkpoint, OutgoingPayment, Snapshot};

/// After so many payments have been recalled, those that no task needs are forgotten again.
const MAX_RECALLED: usize = 32_768;

/// The payer has forgotten more since the search began. Search again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Stale;

#[derive(Clone, Debug, Default)]
pub(super) struct Filing {
    /// The entries of the last checkpoint whose payments may have been forgotten.
    entries: u64,
    recalled: usize,
}

impl Payer {
    /// All that it knows. File it only once the entries so far are durable, and then call [`Self::handle_filed`].
    pub fn checkpoint(&self) -> Checkpoint {
        self.line.checkpoint()
    }

    /// The shell can now find a checkpoint's payments by id and by dossier. The payer forgets those that no task needs, and returns their
    /// memory, which the shell may free when that holds up nothing.
    pub fn handle_filed(&mut self, checkpoint: &Checkpoint) -> impl Sized + use<> {
        self.filing.entries = checkpoint.snapshot.entries;
        self.forget(Some(&checkpoint.snapshot))
    }

    /// Starts from the last checkpoint that was filed. The entries after it are then [replayed](Self::replay).
    pub fn restore(&mut self, snapshot: Snapshot) {
        assert_eq!(self.line.entries, 0, "a snapshot comes before any entry");
        (self.filing.entries, self.saved) = (snapshot.entries, snapshot.entries);
        self.line = Line::restore(snapshot);
        self.drop_anothers_allowance();
    }

    /// Filed payments that are needed again: for a task, all those of its [dossiers](crate::PreparedTask::dossiers). `searched` is the
    /// number of entries of the last checkpoint that the search covered.
    pub fn handle_recalled(&mut self, searched: u64, payments: Vec<OutgoingPayment>) -> Result<(), Stale> {
        if searched < self.filing.entries {
            return Err(Stale);
        }
        if self.filing.recalled >= MAX_RECALLED {
            self.forget(None);
        }
        self.filing.recalled += payments.len();
        payments.into_iter().for_each(|outgoing| self.line.recall(outgoing));
        Ok(())
    }

    fn forget(&mut self, just_filed: Option<&Snapshot>) -> impl Sized + use<> {
        let dossiers = self.jobs.all().flat_map(|job| &job.dossiers).copied().collect();
        self.filing.recalled = 0;
        self.line.forget_all_but(
            &dossiers,
            &self.jobs.all().flat_map(|job| [job.payment, job.repeats]).flatten().collect(),
            just_filed,
        )
    }
}
