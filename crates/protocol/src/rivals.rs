//! Rivals: two payments of one account, of which at most one may be confirmed.
//!
//! Overlapping payments claim the same money. Payments of different runs, neither of whose signers knew how the other's
//! range had ended, may be for the same bill. So of two confirmed payments, either they were signed together, or the signer
//! of the higher knew the lower.

use serde::{Deserialize, Serialize};

use crate::account::Account;
use crate::encoding;
use crate::fixed::fixed_bytes;
use crate::hash::Domain;
use crate::range::Range;
use crate::reference::Reference;
use crate::units::Offset;

/// The most bills that a wallet signs as one run.
pub const MAX_RUN_BILLS: usize = 4096;

fixed_bytes! {
    /// Names payments that were signed together.
    Run[16]
}

/// Which rules of voting a payment is under.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Kind {
    /// It pays another account. If round 0 does not end it, a later round does.
    Transfer,
    /// It pays the payer, so that its range is released. It has only round 0.
    Cancel,
    /// It is of format 1. It lies on a line that is closed, and gets no more votes.
    Old,
}

/// All that decides whose rival a payment is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are as in the terms")]
pub struct Claim {
    pub range: Range,
    pub known: Offset,
    pub run: Option<Run>,
    pub kind: Kind,
}

impl Run {
    /// The run of these bills, each a payee, a reference and a range, in ascending order. A copy of the wallet that signs
    /// other bills, or the same on other ranges, makes another run.
    pub fn of_bills(bills: impl IntoIterator<Item = (Account, Reference, Range)>) -> Self {
        let mut hasher = Domain::Run.hasher();
        bills.into_iter().for_each(|bill| hasher.update(&encoding::encode(&bill)));
        Self(*hasher.finish().0.first_chunk().expect("a hash is longer"))
    }

    /// Whether two different payments are of one run. A payment that names none is a run of its own.
    #[inline]
    pub fn same(first: Option<Self>, second: Option<Self>) -> bool {
        first.is_some() && first == second
    }
}

impl Claim {
    /// Whether two different payments of one account are rivals.
    #[inline]
    pub fn is_rival(&self, other: &Self) -> bool {
        let share_a_line = (self.kind == Kind::Old) == (other.kind == Kind::Old);
        let may_share_a_bill = (self.kind, other.kind) == (Kind::Transfer, Kind::Transfer)
            && self.range.end > other.known
            && other.range.end > self.known
            && !Run::same(self.run, other.run);
        may_share_a_bill || share_a_line && self.range.overlaps(&other.range)
    }
}
