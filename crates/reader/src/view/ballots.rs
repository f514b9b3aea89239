//! The votes that are kept with their payment, and finding a validator's second vote for one.
//!
//! The first vote is the one that counts, so a second never displaces it. It only becomes evidence.

use std::sync::Arc;

use tallyline_protocol::Evidence;

use super::View;
use super::entry::{Ballot, Origin};
use super::memory::{EntryKey, TallyKey};

/// About what a vote that is kept with its payment takes, with its share of a path or a proof.
const BALLOT_BYTES: usize = size_of::<Ballot>() + 300;

impl View {
    /// Turns the votes that a bundle's guests have in it into ballots, so that they outlive it.
    pub(super) fn send_guests_home(&mut self, key: TallyKey) {
        let mut bundle = None;
        for (position, guest) in std::mem::take(&mut self.memory[key].guests) {
            self.memory[guest].rare_mut().copies.retain(|&copy| copy != (key, position));
            let index = usize::from(position);
            let casts = self.memory[key].casts().iter().flatten().filter(|cast| cast.covers(index));
            let mut place = None;
            for cast in casts.cloned().collect::<Vec<_>>() {
                let bundle = bundle.get_or_insert_with(|| self.memory.bundle(key));
                let place = place.get_or_insert_with(|| Arc::new(bundle.place(index))).clone();
                self.keep_ballot(
                    guest,
                    Ballot { validator: cast.validator(), place, origin: Origin::Log(cast) },
                );
            }
        }
    }

    /// Looks for validators that have voted for one of a bundle's residents in another bundle too.
    pub(super) fn accuse_repeat_voters(&mut self, key: TallyKey) {
        let (mut room, mut decoded) = (Vec::new(), Vec::new());
        for at in 0..self.memory[key].copied.len() {
            let resident = self.memory[key].copied[at];
            for voter in self.memory.repeat_voters(resident, &mut room) {
                if self.report.has_convicted(voter, "double_vote") {
                    continue;
                }
                // Held so that each bundle is decoded once, not once for each vote.
                decoded.extend(self.memory[resident].places().map(|(tally, _)| self.memory.bundle(tally)));
                let ballots: Vec<_> = self.memory.ballots(resident, voter).collect();
                ballots[1..].iter().for_each(|other| self.accuse_if_double(resident, &ballots[0], other));
            }
        }
    }

    pub(super) fn take_ballot(&mut self, key: EntryKey, ballot: Ballot) {
        if self.keep_ballot(key, ballot) {
            self.mark_changed(self.memory[key].home);
        }
    }

    /// Keeps `ballot` if it is its validator's first vote for the payment, and says so. Any other is evidence.
    fn keep_ballot(&mut self, key: EntryKey, ballot: Ballot) -> bool {
        if let Some(held) = self.memory.ballot(key, ballot.validator) {
            self.accuse_if_double(key, &held, &ballot);
            // A receipt can show a vote before the log does, so the first held need not be the first made.
            if held.origin.sequence() <= ballot.origin.sequence() {
                return false;
            }
        }
        let (home, position) = (self.memory[key].home, self.memory[key].position);
        let rare = self.memory[key].rare_mut();
        match rare.find_ballot(ballot.validator) {
            Ok(at) => rare.ballots[at] = ballot,
            Err(at) => rare.ballots.insert(at, ballot),
        }
        self.memory[home].watch(position);
        self.memory.charge(home, BALLOT_BYTES);
        true
    }

    fn accuse_if_double(&mut self, key: EntryKey, first: &Ballot, second: &Ballot) {
        if self.report.has_convicted(first.validator, "double_vote") {
            return;
        }
        // One vote often comes both in a receipt and in the log.
        if first.origin.content() != second.origin.content() || first.place != second.place {
            let [first, second] = [first, second].map(|ballot| self.memory.payment_vote(key, ballot));
            self.report.accuse(Evidence::DoubleVote(first, second));
        }
    }
}
