//! What goes wrong, and when.

mod inject;
mod plan;

use std::time::Duration;

pub(crate) use plan::{around_holders, disks_in_turn, of_devices, plan};
use tallyline_protocol::ValidatorIndex;

use crate::address::Address;
use crate::links::Cut;
use crate::nodes::Conduct;

/// Each `Duration` is how long the fault lasts.
#[derive(Clone, Debug)]
pub(crate) enum Fault {
    Kill(Address, Duration),
    PowerLoss(Address, Duration),
    Pause(Address, Duration),
    /// An archive reads and answers, but ends no payment.
    Idle(Address, Duration),
    /// The disk fails after this many more changes, which stops the process between two of its steps.
    DiskFails(Address, u64),
    DiskFull(Address),
    SlowDisk(Address),
    DiskMended(Address),
    Backup(Address),
    OldDisk(Address, Duration),
    EmptyDisk(Address, Duration),
    /// The second device becomes a copy of the first, and nothing shows it that it is one.
    Clone(Address, Address),
    TwinStarts(ValidatorIndex),
    TwinEnds(ValidatorIndex),
    Skew(Address, i64),
    Cut(Cut),
    LinksBreak(Address),
    Behaves(Address, Conduct),
    /// Every fault ends, and the dishonest gateways leave. Liars go on lying.
    Heal,
}
