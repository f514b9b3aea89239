//! A whole network in one folder, for development, tests and load runs.
//!
//! A [`Plan`] says what is wanted, [`Devnet`] lays it out, and [`Processes`] runs it, one process a node.
//!
//! ```text
//! network.toml              the network file
//! plan.json                 the plan, written last: a folder without it is unfinished
//! devnet.json               the running processes
//! keys/ROLE-N.key           secret keys, and the banks' operator tokens
//! config/ROLE-N.toml        each node's config file
//! data/ROLE-N/              each node's state, and nothing else
//! mirrors/bank-N/           each bank's second copy of its journal
//! logs/ROLE-N.log           each node's stderr
//! wallets/                  alice and bob
//! ```
//!
//! One party holds every key here, so a devnet is no way to form a real network.

mod configs;
mod create;
mod error;
mod folder;
mod layout;
mod manifest;
mod node;
mod plan;
mod ports;
mod processes;
mod readiness;

pub use error::{Error, Result};
pub use folder::Devnet;
pub use manifest::{Manifest, RunningNode};
pub use node::{Node, NodeId, Role};
pub use plan::{CUSTOMERS, Customer, OPENING_DEPOSIT, Plan};
pub use processes::Processes;
pub use readiness::Probe;
