//! The backstop for losing both disks: clients and archives show the validator what it once signed.

use tallyline_chain::{Error, History, WitnessStatus};
use tallyline_protocol::{SealOrVote, Sequence, Timestamp};

use super::Identity;
use super::timekeeper::LEAP;

/// The validator's key has signed something that its log does not have. It must never sign again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "this validator was shown its own signature on seal {0}, which its log does not have: both of its disks were \
     rolled back, or its key is in use elsewhere"
)]
pub struct Amnesia(pub Sequence);

/// Whether the witness proves, at a start, that the two disks have not both gone back.
///
/// If not, the archives must answer, as [`Attendance`](super::Attendance) says.
pub fn is_vouched_for(witness: WitnessStatus, now: Timestamp) -> bool {
    // A witness that is put back with its memory notices the lost time, unless its clock has gone back with it.
    witness.is_current && now.since(witness.clock) <= LEAP
}

/// Whether an archive's newest seal is a retired key's, and the log lacks it. Either both disks are from before the change of
/// key, or the archive lies and has that key. So it stops nothing, but it does not vouch for the disks either.
///
/// A retired key's vote casts no such doubt, since honest archives keep any vote that a client posts.
pub fn lacks_retired_seal(
    identity: &Identity,
    history: &History,
    published: Sequence,
    shown: &SealOrVote,
) -> Result<bool, Error> {
    let newest = history.head_if_whole(Sequence(published.0 - 1))?;
    Ok(matches!(shown, SealOrVote::Seal(_))
        && shown.term() < identity.term()
        && newest.is_none_or(|head| head.header.term <= shown.term())
        && compare(identity, history, published, shown)?.is_some())
}

/// Compares something said to be signed by this validator with its log, whose seals below `published` are all
/// that it can have signed. A forgery shows nothing, and neither does a seal that has merely been pruned or damaged.
pub fn check_shown(
    identity: &Identity,
    history: &History,
    published: Sequence,
    shown: &SealOrVote,
) -> Result<Option<Amnesia>, Error> {
    // A leaked old key must not stop the validator.
    if shown.term() < identity.term() { Ok(None) } else { compare(identity, history, published, shown) }
}

fn compare(
    identity: &Identity,
    history: &History,
    published: Sequence,
    shown: &SealOrVote,
) -> Result<Option<Amnesia>, Error> {
    let (validator, sequence, genuine) = match shown {
        SealOrVote::Seal(seal) => {
            (seal.header.validator, seal.header.sequence, seal.verify(&identity.network).is_ok())
        }
        // An unlogged no is in no log by design, and anyone can get one. So it is no sign of a forgotten seal.
        SealOrVote::Vote(_, vote) if !vote.is_logged() => return Ok(None),
        SealOrVote::Vote(bundle, vote) => {
            (vote.validator, vote.sequence, vote.verify(&identity.network, bundle).is_ok())
        }
    };
    if validator != identity.index || !genuine {
        return Ok(None);
    }
    if sequence >= published {
        return Ok(Some(Amnesia(sequence)));
    }
    let Some(head) = history.head_if_whole(sequence)? else { return Ok(None) };
    let remembered = match shown {
        SealOrVote::Seal(seal) => seal.header.is_same_seal(&head.header),
        SealOrVote::Vote(bundle, vote) => {
            vote.timestamp == head.header.timestamp
                && head.stamps.iter().any(|stamp| stamp.bundle == *bundle && stamp.ballot == vote.ballot)
        }
    };
    Ok((!remembered).then_some(Amnesia(sequence)))
}
