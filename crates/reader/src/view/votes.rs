//! Merging a payment's votes: the first stamps on its home and on its copies, and its own ballots.
//!
//! Where a validator has voted in more than one of these, the lowest sequence number counts.

use std::sync::Arc;

use tallyline_protocol::{Timestamp, ValidatorIndex};

use super::entry::{Ballot, Origin};
use super::memory::{EntryKey, Memory, TallyKey};
use super::tally::Cast;

impl Memory {
    /// Fills `pattern` so that two payments without ballots have the same votes if they have the same pattern.
    pub(super) fn write_pattern(&self, key: EntryKey, pattern: &mut Vec<u64>) {
        pattern.clear();
        for (tally, index) in self[key].places() {
            pattern.push(tally.number());
            pattern.extend(self[tally].voters(index));
        }
    }

    /// At least the number of validators that voted for the payment, and zero only if none did.
    pub(super) fn votes_at_most(&self, key: EntryKey) -> usize {
        let stamps = self[key].places().map(|(tally, index)| self[tally].votes_for(index));
        stamps.sum::<usize>() + self[key].rare().ballots.len()
    }

    /// Whether the payment has any vote but the first stamps on its home.
    pub(super) fn has_votes_elsewhere(&self, key: EntryKey) -> bool {
        self.votes_at_most(key) > self[self[key].home].votes_for(self[key].index())
    }

    /// The time of each validator's first vote for the payment.
    pub(super) fn votes(&self, key: EntryKey) -> Vec<Option<Timestamp>> {
        let (mut votes, mut repeated) = (vec![None; self.network.quorum().validators()], Vec::new());
        let mut count = |voter: usize, timestamp| {
            if votes[voter].replace(timestamp).is_some() {
                repeated.push(voter);
            }
        };
        for (tally, index) in self[key].places() {
            for (voter, cast) in self[tally].casts().iter().enumerate() {
                if let Some(cast) = cast.as_ref().filter(|cast| cast.covers(index)) {
                    count(voter, cast.timestamp);
                }
            }
        }
        for ballot in &self[key].rare().ballots {
            count(ballot.validator.as_usize(), ballot.origin.timestamp());
        }
        for voter in repeated {
            let validator = ValidatorIndex(voter as u16);
            let own = self.own_ballot(key, validator).map(|ballot| ballot.origin.clone());
            let all =
                own.into_iter().chain(self.casts(key, validator).map(|(.., cast)| Origin::Log(cast.clone())));
            votes[voter] = all.min_by_key(Origin::sequence).map(|first| first.timestamp());
        }
        votes
    }

    /// `validator`'s first vote for the payment.
    pub(super) fn ballot(&self, key: EntryKey, validator: ValidatorIndex) -> Option<Ballot> {
        self.ballots(key, validator).min_by_key(|ballot| ballot.origin.sequence())
    }

    /// All of `validator`'s votes for the payment that are held.
    pub(super) fn ballots(&self, key: EntryKey, validator: ValidatorIndex) -> impl Iterator<Item = Ballot> {
        let stamps = self.casts(key, validator).map(move |(tally, index, cast)| Ballot {
            validator,
            place: Arc::new(self.bundle(tally).place(index)),
            origin: Origin::Log(cast.clone()),
        });
        self.own_ballot(key, validator).cloned().into_iter().chain(stamps)
    }

    /// Who has voted for the payment, one bit for each validator.
    pub(super) fn voters(&self, key: EntryKey) -> Vec<u64> {
        let mut voters = Vec::new();
        self.write_ballot_voters(key, &mut voters);
        for (tally, index) in self[key].places() {
            voters.iter_mut().zip(self[tally].voters(index)).for_each(|(all, more)| *all |= more);
        }
        voters
    }

    /// The validators of which more than one vote for the payment is held. It may be the same vote twice.
    /// `seen` is only room to work in.
    pub(super) fn repeat_voters(&self, key: EntryKey, seen: &mut Vec<u64>) -> Vec<ValidatorIndex> {
        self.write_ballot_voters(key, seen);
        let mut repeats = Vec::new();
        for (tally, index) in self[key].places() {
            for (word, voters) in self[tally].voters(index).enumerate() {
                let again = seen[word] & voters;
                seen[word] |= voters;
                if again != 0 {
                    let bits = (0..64).filter(|bit| again >> bit & 1 == 1);
                    repeats.extend(bits.map(|bit| ValidatorIndex(64 * word as u16 + bit)));
                }
            }
        }
        repeats
    }

    fn write_ballot_voters(&self, key: EntryKey, voters: &mut Vec<u64>) {
        voters.clear();
        voters.resize(self.network.quorum().validators().div_ceil(64), 0);
        for ballot in &self[key].rare().ballots {
            voters[ballot.validator.as_usize() / 64] |= 1 << (ballot.validator.0 % 64);
        }
    }

    fn own_ballot(&self, key: EntryKey, validator: ValidatorIndex) -> Option<&Ballot> {
        let rare = self[key].rare();
        rare.find_ballot(validator).ok().map(|at| &rare.ballots[at])
    }

    fn casts(
        &self,
        key: EntryKey,
        validator: ValidatorIndex,
    ) -> impl Iterator<Item = (TallyKey, usize, &Cast)> {
        self[key].places().filter_map(move |(tally, index)| {
            Some((tally, index, self[tally].cast(validator).filter(|cast| cast.covers(index))?))
        })
    }
}
