//! Which saved votes to hand to a bank that has released less than they prove.
//!
//! A bank learns of votes from the archives. It never sees one that a liar has kept out of its log, and after losing its disks it
//! does not see those that the archives have lost. It counts each point once, so handing it a vote again does no harm.

use std::collections::BTreeMap;

use tallyline_protocol::PaymentId;

use super::{PaymentState, WalletState};

/// How many sets of votes one word from the bank brings about.
const AT_ONCE: usize = 32;

/// Where the log has votes for a cancel or a dead payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SavedVotes {
    /// The number of the entry that has them.
    pub votes: u64,
    /// The number of the entry that has the payment's proof of death, unless it is a cancel.
    pub death: Option<u64>,
}

#[derive(Debug, Default)]
pub(super) struct Releases {
    /// The entries that have votes, with their payments.
    pub saved: BTreeMap<u64, PaymentId>,
    is_due: bool,
    /// The entries from this one up have been handed over since the bank fell short.
    handed_from: Option<u64>,
}

impl Releases {
    pub fn handle_word(&mut self, is_short: bool) {
        self.is_due = is_short;
        self.handed_from.take_if(|_| !is_short);
    }
}

impl WalletState {
    /// The votes to hand to the bank, each time that its word has fallen short. It does not say which points it lacks. So these are
    /// the newest, then older ones, and after the oldest the newest again.
    pub fn poll_votes_for_bank(&mut self) -> Vec<SavedVotes> {
        if !std::mem::take(&mut self.releases.is_due) {
            return Vec::new();
        }
        let if_void = |(&votes, id): (&u64, &PaymentId)| match self.outgoing[id] {
            it if it.payment.terms.is_self_payment() => Some(SavedVotes { votes, death: None }),
            it if it.state == PaymentState::Dead => Some(SavedVotes { votes, death: Some(it.entry) }),
            _ => None,
        };
        let older = self.releases.saved.range(..self.releases.handed_from.unwrap_or(u64::MAX));
        let next: Vec<_> = older.rev().filter_map(if_void).take(AT_ONCE).collect();
        self.releases.handed_from = next.get(AT_ONCE - 1).map(|last| last.votes);
        next
    }
}
