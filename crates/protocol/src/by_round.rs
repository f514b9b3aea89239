//! Sorts a payment's checked votes by round, for the proofs that share votes among many payments.

use std::collections::BTreeMap;

use crate::bounds::Quorum;
use crate::proof_error::ProofError;
use crate::units::{Round, Timestamp, ValidatorIndex};

/// The lowest round in which a quorum has voted, with a time for each validator that has. A validator's first vote of a
/// round counts. Every validator must be of the network.
pub(crate) fn quorum_of_one_round(
    quorum: Quorum,
    votes: impl Iterator<Item = (Round, ValidatorIndex, Timestamp)>,
) -> Result<(Round, Vec<Option<Timestamp>>), ProofError> {
    let (mut times, mut later) = (vec![None; quorum.validators()], BTreeMap::<_, Vec<_>>::new());
    for (round, validator, time) in votes {
        if round == Round::FIRST {
            times[validator.as_usize()].get_or_insert(time);
        } else {
            later.entry(round).or_default().push((validator, time));
        }
    }
    let mut most = 0;
    for (round, votes) in [(Round::FIRST, Vec::new())].into_iter().chain(later) {
        votes.into_iter().for_each(|(validator, time)| _ = times[validator.as_usize()].get_or_insert(time));
        most = most.max(times.iter().flatten().count());
        if most >= quorum.size() {
            return Ok((round, times));
        }
        times.fill(None);
    }
    Err(ProofError::TooFewVotes { held: most, needed: quorum.size() })
}
