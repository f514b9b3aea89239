//! Takes payments to every validator and brings back receipts and proofs of death. A gateway is this behind a listener, and a
//! wallet that trusts no gateway runs it for itself.
//!
//! The [`Dispatcher`] makes every decision and does no I/O. A payment passes through its parts like this:
//!
//! 1. `intake`: it waits for the `cadence` and for room in the congestion `window`. This is the only place in the
//!    whole network where payments are parked or refused. Whatever gets past it is finished.
//! 2. `job`: it is checked and packed into a bundle, on another thread.
//! 3. `fanout`: the bundle goes to every validator, at once if that one's `link` has room and otherwise later.
//! 4. `collector`: the bundle's `flight` counts votes, and has them checked once they could make a quorum. If some are
//!    on earlier bundles, `fetch` gets those bodies, which the `shelf` keeps, or only the payments' places in them.
//! 5. `clients`: whoever awaits it gets the proof.
//!
//! At an `edge`, a payment is only checked, and another gateway takes it through these steps.
//!
//! A relay knows only round 0. If that can end a payment neither way, it says so, and the archives take it from there.
//!
//! [`Relay`] drives a dispatcher with real links, threads and time.
//!
//! Nobody trusts a relay, so nothing here can make a wrong answer believed. What it must get right is time:
//! no validator, client or forger may hold up the payments of another.

mod budget;
mod cadence;
mod certified;
mod clients;
mod collector;
mod dispatcher;
mod edge;
mod fanout;
mod fetch;
mod flight;
mod intake;
mod job;
mod link;
mod output;
mod race;
mod shelf;
mod shell;
mod timing;
mod window;

pub use cadence::BUNDLERS;
pub use certified::Certified;
pub use clients::Client;
pub use dispatcher::Dispatcher;
pub use edge::bundlers_of;
pub use intake::Origin;
pub use job::{Done, Job};
pub use output::{Measure, Output, Stage};
pub use race::Race;
pub use shell::{Ending, Listed, Relay, Replies, Submitter};
pub use timing::{INTERVAL, OUTAGE, PROBE, ROUND, SLACK, TIMEOUT};
