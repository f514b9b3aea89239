//! Why an audit has no answer. It never gives a partial one.

use std::path::{Path, PathBuf};

use tallyline_protocol::{BundleRoot, Evidence, NetworkId, PaymentId, ProofError, Sequence, ValidatorIndex};

/// What is wrong at one place in one validator's log, as a source gave it.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("validator {validator}, sequence {sequence}: {fault}")]
pub struct Flaw {
    /// Whose log.
    pub validator: ValidatorIndex,
    /// The first record that cannot be taken.
    pub sequence: Sequence,
    /// Why not.
    pub fault: Fault,
}

/// Why a record cannot be taken. Only a broken link, another branch, too many losses or too long a log are the validator's own doing.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Fault {
    #[error("the record is missing")]
    Missing,
    #[error("the record has been pruned; ask an archive")]
    Pruned,
    #[error("this export begins at a later cut; give that cut with --since, or use another source")]
    BeforeStart,
    #[error("the record was changed: it does not decode")]
    Undecodable,
    #[error("{}{}", if matches!(.0, ProofError::UnknownTerm(_)) { "" } else { "the record was changed: " }, .0)]
    Changed(ProofError),
    #[error("the record is missing or out of order: record {1} of validator {0} is in its place")]
    OutOfPlace(ValidatorIndex, Sequence),
    #[error("the record is signed, but does not follow the one before it")]
    BrokenLink(Box<Evidence>),
    #[error(
        "this validator has forked, and the source has a different branch from the one that the cut names"
    )]
    OtherBranch,
    #[error("the body of bundle {0}, which it stamps, is missing")]
    MissingBody(BundleRoot),
    #[error("the body of bundle {0}, which it stamps, was changed")]
    ChangedBody(BundleRoot),
    #[error(
        "the source veils bundle {0}, as a closed network does for a stranger; get the present network file, and give --keys if you are an auditor"
    )]
    VeiledBody(BundleRoot),
    #[error(
        "this validator has declared more payments lost than one run takes; the next run with the same folder goes on from here, or raise --max-lost-payments"
    )]
    TooManyLost,
    #[error(
        "this log has grown far more than the others; the next run with the same folder goes on from here"
    )]
    TooLong,
    #[error("the source gives this log too slowly")]
    TooSlow,
    #[error("it took far longer than a quorum of the others")]
    Straggling,
    #[error("{0}")]
    Unavailable(String),
}

/// Why there is no log, export or statement.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum Error {
    #[error(transparent)]
    Flaw(#[from] Flaw),
    #[error("the cut is for another network, {0}")]
    WrongNetwork(NetworkId),
    #[error(
        "a cut has one place for each validator, which holds that validator's seal or nothing, and its notices and holes lie in order under those seals"
    )]
    MisshapenCut,
    #[error("the head of validator {0} in the cut is behind its head in the cut before")]
    CutGoesBack(ValidatorIndex),
    #[error("only {read} validators' logs could be read to their end, and a quorum is {needed}; {first}")]
    TooFewLogs { read: usize, needed: usize, first: Flaw },
    #[error("{}: one export cannot hold both whole bundles and a stranger's veiled ones; use the key that made it, or another folder", .0.display())]
    OtherSight(PathBuf),
    #[error("payment {0} is not in the log at this cut")]
    UnknownPayment(PaymentId),
    #[error("payment {0} is not confirmed at this cut, so it has no place in the order")]
    NotConfirmed(PaymentId),
    #[error("the receipt for payment {id} proves nothing: {reason}")]
    BadReceipt { id: PaymentId, reason: ProofError },
    #[error(
        "no source has the log of validator {validator} up to the cut-off, and whether payment {id} was final by then depends on it"
    )]
    OpenAtCutOff { validator: ValidatorIndex, id: PaymentId },
    #[error(
        "the dates of validator {validator} have leapt over the cut-off, and whether payment {id} was final by then depends on when it votes"
    )]
    UndatedAtCutOff { validator: ValidatorIndex, id: PaymentId },
    #[error(
        "payment {0} is final by the vote of a validator whose dates have leapt over the cut-off, and no archive has given its receipt"
    )]
    UnprovedAtCutOff(PaymentId),
    #[error(
        "validator {validator} has lost a bundle that no source has, and whether payment {id} was final by the cut-off depends on it"
    )]
    LostAtCutOff { validator: ValidatorIndex, id: PaymentId },
    #[error("statement {number} is wrong: `{field}` is not what recomputing it gives")]
    WrongStatement { number: u64, field: &'static str },
    #[error("statement {number} is wrong: {reason}")]
    InconsistentStatement { number: u64, reason: &'static str },
    #[error("cannot use a temporary file (TMPDIR says where they go): {0}")]
    Scratch(std::io::Error),
    #[error(transparent)]
    Folder(std::io::Error),
    #[error("cannot use an index: {0}")]
    Index(#[from] tallyline_store::TablesError),
    #[error("{}: {reason}", path.display())]
    Malformed { path: PathBuf, reason: serde_json::Error },
    #[error("{}: {reason}", path.display())]
    File { path: PathBuf, reason: std::io::Error },
}

impl Fault {
    /// Whether a lying validator can bring it about in an honest archive's copy. A long or fat log is a slow one.
    pub fn may_be_the_validators(&self) -> bool {
        matches!(self, Self::BrokenLink(_) | Self::MissingBody(_) | Self::TooManyLost)
            || matches!(self, Self::TooLong | Self::TooSlow | Self::Straggling)
    }

    pub(crate) fn at(self, validator: ValidatorIndex, sequence: Sequence) -> Flaw {
        Flaw { validator, sequence, fault: self }
    }
}

impl Flaw {
    /// The evidence that it amounts to, if it is the validator's own doing.
    pub fn evidence(&self) -> Option<&Evidence> {
        if let Fault::BrokenLink(evidence) = &self.fault { Some(evidence) } else { None }
    }
}

impl Error {
    pub(crate) fn file(path: &Path) -> impl Fn(std::io::Error) -> Self {
        move |reason| Self::File { path: path.to_owned(), reason }
    }
}
