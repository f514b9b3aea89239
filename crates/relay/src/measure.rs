//! What a relay reports about its own work, for metrics. Nothing depends on anyone listening.

use std::time::Duration;

use tallyline_protocol::ValidatorIndex;

/// A part of a bundle's life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// From the arrival of its oldest payment to its cut.
    Wait,
    /// Checking its payments and packing them.
    Pack,
    /// From sending it to having answers from a quorum.
    Answers,
    /// From then to its first receipts.
    Check,
    /// From the arrival of its oldest payment to the end of its last.
    Whole,
}

/// One observation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    /// A stage of one bundle took this long.
    Took(Stage, Duration),
    /// A bundle of this many payments was made.
    Bundled(usize),
    /// This many payments were already in hand when they were submitted, and cost nothing more.
    Joined(usize),
    /// This many payments got a receipt.
    Confirmed(usize),
    /// This many payments were invalid.
    Invalid(usize),
    /// This many payments were answered `Busy`.
    Shed(usize),
    /// This many valid payments were refused by the validators or timed out.
    Unconfirmed(usize),
    /// This many votes had their signatures checked.
    CheckedVotes(usize),
    /// This many validators that were behind were not sent a bundle.
    Spared(usize),
    /// A bundle went to a validator that had been away, lagging or busy.
    Resent,
    /// A validator was asked for the body of an earlier bundle.
    Fetched,
    /// A validator sent a false vote or body, and is ignored for a while.
    Distrusted(ValidatorIndex),
}
