//! What a follower tells its consumer.

use std::sync::Arc;

use tallyline_protocol::wire::Answer;
use tallyline_protocol::{
    Body, Bundle, DeathProof, Evidence, LossNotice, Receipt, Seal, Sequence, Timestamp, ValidatorIndex,
    VeiledReceipt, VerifiedRecord,
};

/// What a [`crate::Follower`] yields.
#[derive(Clone, Debug)]
pub enum Followed {
    /// Logs are read from this time on, or earlier, and not from their beginnings.
    Start(Timestamp),
    /// A bundle that some validator stamped. Its payments' signatures are not checked. It comes before any
    /// record that names it, and comes again only if it was dropped or is very old.
    Bundle(Arc<Bundle>),
    /// A verified notice that comes just before its record, in place of a bundle that nobody has. That bundle may yet
    /// come, if another log stamps it.
    Lost(Arc<LossNotice>),
    /// The next record of its validator's log. If it breaks the chain or turns time back, evidence says so.
    Record(Arc<VerifiedRecord>),
    /// A broken link or a reversed time, once for each kind and validator.
    Evidence(Box<Evidence>),
    /// The validator no longer has the record that is to be taken next; its oldest is this one. Unless
    /// [`crate::Options::skip_holes`] is set, its log waits for an archive, and this repeats.
    Pruned(ValidatorIndex, Sequence),
    /// A validator's answer to a bundle that was sent to it.
    Answer(ValidatorIndex, Box<Answer>),
    /// The newest seals that an archive was shown, unchecked. A validator that shows each reader a different log
    /// contradicts itself to none of them. Seals are chained, so comparing any one after the fork finds it.
    Heads(Vec<Seal>),
    /// An archive's answer to [`crate::Follower::ask_for_receipts`], unchecked.
    Receipts(Respondent, Vec<Receipt>, Vec<Body>),
    /// The same, to a stranger on a closed network.
    VeiledReceipts(Respondent, Vec<VeiledReceipt>, Vec<Body>),
    /// An archive's answer to [`crate::Follower::ask_for_deaths`], unchecked.
    Deaths(Vec<DeathProof>),
}

/// How far one validator's log has been followed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// Whether the validator has welcomed the reader on a link that is still up.
    pub connected: bool,
    /// Whether it is known to have a good deal more than has been taken, or has not been heard from yet.
    pub behind: bool,
    /// Whether it has pruned the next record to be taken, so that only an archive can help.
    pub pruned: bool,
    /// The last seal taken.
    pub taken: Option<Seal>,
    /// The first record that the validator did not have when it welcomed the reader, if that link is still up.
    pub welcomed_at: Option<Sequence>,
}

/// The archive that gave an answer.
#[derive(Clone, Copy, Debug, Default)]
pub struct Respondent {
    /// Its place in the network's list.
    pub archive: usize,
    /// How far it had said that it holds a quorum of the logs. Its silence about anything later means nothing.
    pub caught_up_to: Timestamp,
}
