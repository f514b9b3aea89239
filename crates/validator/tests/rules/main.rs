//! The validator's rules and the witness's, on disks in memory and in virtual time.

mod clocks;
mod intake;
mod restarts;
mod rig;
mod stamping;
