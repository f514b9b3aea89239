//! Turning remembered votes into proofs that stand alone.

use std::sync::Arc;

use tallyline_protocol::{DeathProof, Endorsement, Part, Payment, PaymentVote};

use super::entry::{Ballot, Origin};
use super::memory::{EntryKey, Memory};

/// All that it takes to prove a payment dead.
///
/// The proof has a Merkle path for every vote, which is the work of a thousand confirmations. Cheats can cause deaths
/// at will, so it is made only when asked for, and on the asker's thread.
#[derive(Clone, Debug)]
pub struct Death {
    payment: Payment,
    rivals: Vec<Backing>,
}

/// A payment and votes for it.
#[derive(Clone, Debug)]
struct Backing {
    payment: Payment,
    ballots: Vec<Ballot>,
}

impl Death {
    /// The payment with one vote of each validator that stamped a rival.
    pub fn proof(&self) -> DeathProof {
        DeathProof::new(self.payment, self.rivals.iter().map(Backing::endorsement).collect())
    }
}

impl Backing {
    fn endorsement(&self) -> Endorsement {
        let mut parts: Vec<Part> = Vec::new();
        for ballot in &self.ballots {
            let vote = ballot.origin.vote();
            match parts.iter_mut().find(|part| part.place == *ballot.place) {
                Some(part) => part.votes.push(vote),
                None => parts.push(Part { place: (*ballot.place).clone(), votes: vec![vote] }),
            }
        }
        Endorsement { payment: self.payment, parts }
    }
}

impl Memory {
    /// The payment with up to `limit` of its votes.
    pub(super) fn endorsement(&self, key: EntryKey, limit: usize) -> Endorsement {
        let mut backing = self.backing(key);
        backing.ballots.truncate(limit);
        backing.endorsement()
    }

    pub(super) fn death(&self, key: EntryKey) -> Death {
        let rivals = self[key].rare().rivals.iter().filter(|&&rival| self.votes_at_most(rival) > 0);
        Death {
            payment: *self.seen(key).payment(),
            rivals: rivals.map(|&rival| self.backing(rival)).collect(),
        }
    }

    pub(super) fn payment_vote(&self, key: EntryKey, ballot: &Ballot) -> PaymentVote {
        let terms = self.bundle(self[key].home).payments()[self[key].index()].terms;
        let payment = Payment { terms, signature: ballot.place.signature };
        PaymentVote { payment, path: ballot.place.path.clone(), vote: ballot.origin.vote() }
    }

    /// Each validator's first vote. Each bundle is decoded once, and its votes share their place.
    fn backing(&self, key: EntryKey) -> Backing {
        let bundles: Vec<_> =
            self[key].places().map(|(tally, index)| (tally, index, self.bundle(tally))).collect();
        let mut ballots = self[key].rare().ballots.clone();
        for (tally, index, bundle) in &bundles {
            let place = Arc::new(bundle.place(*index));
            for cast in self[*tally].casts().iter().flatten().filter(|cast| cast.covers(*index)) {
                ballots.push(Ballot {
                    validator: cast.validator(),
                    place: place.clone(),
                    origin: Origin::Log(cast.clone()),
                });
            }
        }
        ballots.sort_by_key(|ballot| (ballot.validator, ballot.origin.sequence()));
        ballots.dedup_by_key(|ballot| ballot.validator);
        Backing { payment: *self.seen(key).payment(), ballots }
    }
}
