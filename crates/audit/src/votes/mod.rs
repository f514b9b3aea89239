//! The checked votes between two cuts, which both the log and a statement start from. Two passes over all cores:
//!
//! 1. `stamps` walks every chain from one head to the other, and sorts the stamps by bundle.
//! 2. `bundles` opens every stamped bundle and checks both signatures of every payment in it.

pub(crate) mod bundles;
pub(crate) mod stamped;
pub(crate) mod stamps;

use tallyline_protocol::{Round, Tally, ValidatorSet};

/// What a tally takes on the heap.
pub(crate) fn tally_bytes(tally: &Tally) -> usize {
    tally.counts().count() * size_of::<(Round, [ValidatorSet; 2])>()
}
