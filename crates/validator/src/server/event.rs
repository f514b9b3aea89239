//! What clients' links tell the validator's loop.

use std::time::Instant;

use tallyline_protocol::wire::FromValidator;
use tokio::sync::mpsc;

use super::Error;
use crate::rules::{Client, Sender, Submission};

/// Where a link's answers go. The link's allotment bounds how many there can be.
pub(super) type Answers = mpsc::UnboundedSender<FromValidator>;

pub(super) enum Event {
    Joined {
        client: Client,
        answers: Answers,
        submits: bool,
    },
    /// With the time at which it was read.
    Submitted(Submission, Instant),
    /// A client has nothing to submit.
    StillHere,
    Left(Client, Sender),
    Failed(Error),
}
