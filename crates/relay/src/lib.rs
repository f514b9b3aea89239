//! Takes payments to every validator and brings back receipts. A gateway is this behind a listener, and a
//! wallet that trusts no gateway runs it for itself.
//!
//! The [`Dispatcher`] makes every decision and does no I/O. A payment passes through it like this:
//!
//! 1. `intake`: it waits its client's turn and the `cadence`, while the `window` says whether the validators are keeping up.
//! 2. `job`: it is checked and packed into a bundle, on another thread.
//! 3. `peer`: the bundle goes to each validator that is not lagging, and later to those that were. `speed`
//!    says which are far enough behind to be spared it.
//! 4. `flight`: votes are counted, checked once they could make a quorum, and turned into receipts.
//! 5. `fetch`, `shelf`: if its votes are on earlier bundles, their bodies are fetched once and shared.
//!
//! [`Relay`] drives a dispatcher with real links, threads and time.
//!
//! Nobody trusts a relay, so nothing here can make a wrong answer believed. What it must get right is time:
//! no validator, client or forger may hold up the payments of another.

mod cadence;
mod dispatcher;
mod fetch;
mod flight;
mod intake;
mod job;
mod measure;
mod options;
mod peer;
mod shelf;
mod shell;
mod speed;
mod spell;
mod window;

pub use dispatcher::{Client, Dispatcher, Output};
pub use intake::Origin;
pub use job::{Done, Job};
pub use measure::{Measure, Stage};
pub use options::{Options, Pacing};
pub use shell::{Relay, Replies, Submitter};
