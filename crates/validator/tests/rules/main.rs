//! The validator's rules and the witness's, on disks in memory and in virtual time.

mod clocks;
mod damage;
mod holes;
mod intake;
mod pruning;
mod restarts;
mod rig;
mod stamping;
