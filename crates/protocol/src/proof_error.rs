//! The one error of every signed thing that a verifier checks.

use crate::payment::Invalid;
use crate::units::ValidatorIndex;

/// Why a proof proves nothing. Checking it again cannot help; fetching it from someone else may.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages say it")]
pub enum ProofError {
    #[error(transparent)]
    Invalid(#[from] Invalid),
    #[error("validator {0} is not in the network")]
    UnknownValidator(ValidatorIndex),
    #[error("validator {0} is counted more than once")]
    RepeatedValidator(ValidatorIndex),
    #[error("the signature of validator {0} does not hold")]
    BadSignature(ValidatorIndex),
    #[error("the stamps are not the ones that validator {0} sealed")]
    WrongStamps(ValidatorIndex),
    #[error("the vote of validator {0} leaves the payment out")]
    Excluded(ValidatorIndex),
    #[error("a Merkle path does not lead to its root")]
    BadPath,
    #[error("the receipt is not packed as it must be")]
    BadPacking,
    #[error("this proof is not a receipt")]
    NotAReceipt,
    #[error("a payment or bundle is listed with no votes")]
    NoVotes,
    #[error("{held} votes are too few: {needed} are needed")]
    TooFewVotes { held: usize, needed: usize },
    #[error("a payment offered as a rival does not compete for the same money")]
    NotARival,
    #[error("an honest validator could have signed all of this")]
    NoContradiction,
    #[error("the proof has more votes than any proof needs")]
    TooManyVotes,
    #[error("these votes show no point to be releasable")]
    NothingToRelease,
}
