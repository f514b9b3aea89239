//! What a relay asks of its shell, and what it reports about its own work.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use tallyline_protocol::ValidatorIndex;
use tallyline_protocol::wire::{Forwarded, FromGateway};

use crate::Certified;

/// What the shell must do.
#[derive(Debug)]
pub enum Output {
    /// Send this encoded [`tallyline_protocol::wire::ToValidator`], or else end the link and say so.
    Send(ValidatorIndex, Bytes),
    /// Pass this to a session, if it is still there.
    Reply(u64, FromGateway),
    /// Send these to the bundler at this place in the network file, or else end the link and say so. An empty list asks for a sign of life.
    Forward(usize, Vec<Forwarded>),
    /// Pass this to every delivery node. It comes only if the network lists any.
    Certified(Arc<Certified>),
    /// Count this, or not. Nothing depends on it.
    Measure(Measure),
}

/// A part of a payment's way through a gateway.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// All of it, for a payment that came alone.
    Request,
    /// From a session's handing over payments to the relay's taking them.
    Queue,
    /// Before forwarding: from the arrival of a batch's oldest payment until the batch is checked.
    Screen,
    /// From forwarding a batch's oldest payment to a bundler's proof of it.
    Forward,
    /// From the arrival of a bundle's oldest payment to its cut.
    Wait,
    /// Checking its payments and packing them.
    Pack,
    /// From then until every link has taken it.
    Send,
    /// From sending it to having answers from a quorum.
    Answers,
    /// From then to its first proofs.
    Check,
    /// What the window believes that those two take with no queue.
    Path,
    /// From the arrival of its oldest payment to the end of its last.
    Whole,
    /// From making replies until the last of their sessions has taken its own.
    Reply,
}

/// One observation.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Measure {
    /// A stage of one bundle took this long.
    Took(Stage, Duration),
    /// A bundle of this many payments was made.
    Bundled(usize),
    /// This many payments were already in hand when they were submitted, and are not bundled again.
    Joined(usize),
    /// This many payments got a receipt.
    Confirmed(usize),
    /// This many payments got a proof of death.
    Dead(usize),
    /// This many payments were invalid.
    Invalid(usize),
    /// This many payments went to a bundler.
    Forwarded(usize),
    /// This many payments were taken from a bundler that had stopped, and went another way.
    Moved(usize),
    /// A bundler was late with a sign of life, and new payments avoid it for a while.
    BundlerFaltered,
    /// The bundler at this place in the network file sent a false proof, and is no longer used.
    DistrustedBundler(usize),
    /// This many first attempts found no room while they were new, and joined the backlog.
    Parked(usize),
    /// This many payments were answered `Busy`.
    Shed(usize),
    /// This many valid payments were refused by the validators, or left short of votes.
    Unconfirmed(usize),
    /// This many votes had their signatures checked.
    CheckedVotes(usize),
    /// This many validators were not sent a new bundle, since they had no link or no room.
    Skipped(usize),
    /// A bundle went to a validator that had been skipped.
    SentLate,
    /// A validator was asked for the body of an earlier bundle.
    Fetched,
    /// A validator sent a false vote or body, and is ignored for a while.
    Distrusted(ValidatorIndex),
}
