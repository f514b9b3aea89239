//! The validator's rules and the witness's, on disks in memory and in virtual time.

mod abridging;
mod attendance;
mod clocks;
mod damage;
mod filling;
mod first_round;
mod holes;
mod intake;
mod later_rounds;
mod outflow;
mod pruning;
mod restarts;
mod rig;
mod speed;
mod stamping;
mod voter;
