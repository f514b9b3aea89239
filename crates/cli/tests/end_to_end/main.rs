//! The whole system from outside: real processes, sockets and disks.
//!
//! These tests check answers and never speeds, so they pass on a slow machine. `tallyline-lab` measures speed.
//! With `TALLYLINE_TEST_CLOSED` set, every rig is a closed network, and the tests' own questions are an auditor's.

mod amending;
mod amnesia;
mod auditing;
mod bad_input;
mod batches;
mod bills;
mod checkout;
mod client;
mod configuration;
mod core_systems;
mod crashes;
mod delivery;
mod devnet;
mod disks;
mod disputes;
mod drafts;
mod edges;
mod examples;
mod folder_formats;
mod following;
mod forming;
mod founding_file;
mod gateway;
mod holes;
mod learning_keys;
mod liar;
mod losses;
mod lying;
mod money;
mod monitoring;
mod orders;
mod output;
mod pasting;
mod paying;
mod paying_back;
mod power;
mod power_cuts;
mod privacy;
mod program;
mod readme;
mod receipts;
mod rekeying;
mod relisting;
mod restoring_banks;
mod rig;
mod serving;
mod settling;
mod shunning;
mod splits;
mod status;
mod steady;
mod usage;
mod voting;
