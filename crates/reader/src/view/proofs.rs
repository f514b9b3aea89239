//! Turning remembered votes into proofs that stand alone.

use tallyline_protocol::{DeathProof, Endorsement, Part, Payment, PaymentVote};

use super::entry::Ballot;
use super::memory::{EntryKey, Memory};

impl Memory {
    /// The payment with up to `limit` of its votes.
    pub(super) fn endorsement(&self, key: EntryKey, limit: usize) -> Endorsement {
        // Held so that each bundle is decoded once, not once for each vote.
        let _bundles: Vec<_> = self[key].places().map(|(tally, _)| self.bundle(tally)).collect();
        let mut parts: Vec<Part> = Vec::new();
        for ballot in self.network.validators().filter_map(|(voter, _)| self.ballot(key, voter)).take(limit) {
            let vote = ballot.origin.vote();
            match parts.iter_mut().find(|part| part.place == *ballot.place) {
                Some(part) => part.votes.push(vote),
                None => parts.push(Part { place: (*ballot.place).clone(), votes: vec![vote] }),
            }
        }
        Endorsement { payment: *self.seen(key).payment(), parts }
    }

    /// The payment with every vote for its rivals. A bank needs them all to work out a refund.
    pub(super) fn death_proof(&self, key: EntryKey) -> DeathProof {
        let rivals = self[key].rare().rivals.iter().filter(|&&rival| self.votes_at_most(rival) > 0);
        let rivals = rivals.map(|&rival| self.endorsement(rival, usize::MAX)).collect();
        DeathProof { payment: *self.seen(key).payment(), rivals }
    }

    pub(super) fn payment_vote(&self, key: EntryKey, ballot: &Ballot) -> PaymentVote {
        let terms = self.bundle(self[key].home).payments()[self[key].index()].terms;
        let payment = Payment { terms, signature: ballot.place.signature };
        PaymentVote { payment, path: ballot.place.path.clone(), vote: ballot.origin.vote() }
    }
}
