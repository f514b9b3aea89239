//! The one error of every signed thing that a verifier checks.

use crate::invalid::Invalid;
use crate::units::ValidatorIndex;

/// Why a proof proves nothing. Checking it again cannot help, unless a term is unknown; fetching it from someone else may.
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
    #[error("the vote of validator {0} gives the payment no yes")]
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
    #[error("a payment offered as a rival is not one")]
    NotARival,
    #[error("an honest validator could have signed all of this")]
    NoContradiction,
    #[error("the proof has more votes than any proof needs")]
    TooManyVotes,
    #[error("these votes show no point to be releasable")]
    NothingToRelease,
    #[error("the votes are not all of one round, or not of the round that this proof needs")]
    WrongRound,
    #[error("the vote of validator {0} does not say no to the payment")]
    NotANo(ValidatorIndex),
    #[error(
        "validator {0} has no key of the term that is named; if it has a new one, `tallyline amendment fetch` adds that to the network file"
    )]
    UnknownTerm(ValidatorIndex),
    #[error("a release of format 1 counts for nothing, since every account has started a new line")]
    OldFormat,
    #[error("too many of the votes are by keys that were retired before the payment was issued")]
    RetiredKeys,
}
