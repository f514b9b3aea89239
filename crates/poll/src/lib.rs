//! When the archives' word may be believed.
//!
//! One archive is enough to show that something happened, since it brings a proof. Nothing proves that something did not
//! happen, and any one archive may be behind, may have lost history, or may lie. So that takes a majority of the listed
//! archives, each of which says that its answer covers the whole question. A [`Poll`] applies this rule, and only a poll can
//! make an [`Absent`], or the [`Basis`] that an answer about the present needs.
//!
//! This crate has no sockets or clocks. `tallyline_api::archives` drives a poll with real requests, and the simulator with
//! simulated ones. The rule is in `docs/protocol.md`, under "Polling the archives", and its cases are in `vectors/polls.jsonl`.

mod coverage;
mod majority;
mod poll;

pub use coverage::{Coverage, Need};
pub use majority::{is_majority, majority, reached_by_majority};
pub use poll::{Absent, Answer, Basis, Poll, Unknown, Verdict, Why};
