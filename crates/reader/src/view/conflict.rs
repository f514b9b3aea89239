//! Payments that compete for the same money: which are dead or contested, and who voted for both.

use tallyline_protocol::{Evidence, ValidatorIndex};

use super::View;
use super::entry::{Phase, Reply};
use super::memory::{EntryKey, Memory, TallyKey};
use crate::Event;

impl Memory {
    /// Adds the payments whose standing may have changed with the votes for this bundle's residents.
    pub(super) fn collect_disputed(&self, key: TallyKey, disputed: &mut Vec<EntryKey>) {
        for &resident in self[key].residents.iter().flatten() {
            let rare = self[resident].rare();
            if !(rare.rivals.is_empty() && rare.replies.is_empty()) {
                disputed.push(resident);
            }
            if !rare.rivals.is_empty() && self.votes_at_most(resident) > 0 {
                disputed.extend(&rare.rivals);
            }
        }
    }

    /// Whether some validator has voted both for the payment and for a rival.
    fn shares_a_voter(&self, key: EntryKey) -> bool {
        let own = self.voters(key);
        let shares =
            |&rival: &EntryKey| own.iter().zip(self.voters(rival)).any(|(own, other)| own & other != 0);
        self[key].rare().rivals.iter().any(shares)
    }

    /// For each validator, a rival of the payment that it voted for.
    pub(super) fn votes_against(&self, key: EntryKey) -> Vec<Option<EntryKey>> {
        let mut against = vec![None; self.network.quorum().validators()];
        for &rival in self[key].rare().rivals.iter().filter(|&&rival| self.votes_at_most(rival) > 0) {
            for (against, vote) in against.iter_mut().zip(self.votes(rival)) {
                *against = against.or(vote.map(|_| rival));
            }
        }
        against
    }
}

impl View {
    pub(super) fn judge_dispute(&mut self, key: EntryKey) {
        // Once it is decided, a late vote can only be evidence.
        if self.memory[key].phase.is_decided() && !self.memory.shares_a_voter(key) {
            return;
        }
        let quorum = self.network.quorum();
        let (votes, against) = (self.memory.votes(key), self.memory.votes_against(key));
        for (validator, (vote, rival)) in (0..).map(ValidatorIndex).zip(votes.iter().zip(&against)) {
            if let (Some(_), Some(rival)) = (vote, rival) {
                self.accuse_of_overlap(validator, [key, *rival]);
            }
        }

        let entry = &self.memory[key];
        let has_ruled_out = |&validator: &usize| {
            votes[validator].is_none()
                && (against[validator].is_some() || entry.reply(validator) == Some(Reply::RuledOut))
        };
        // Such a validator refuses a re-send as an overlap too, once it has forgotten its vote.
        let may_have_voted = |&validator: &usize| {
            votes[validator].is_none()
                && against[validator].is_none()
                && self.heads.may_hide(validator, entry.issued_at)
        };
        let exceed_spare = |counts: &dyn Fn(&usize) -> bool| {
            (0..quorum.validators()).filter(counts).count() > quorum.validators() - quorum.size()
        };
        let is_out_of_reach = exceed_spare(&has_ruled_out);
        // Only a vote from before a log's late start can confirm it, so nothing may be promised of it. Each log starts
        // once, and then not above the horizon, so a liar can move that by 30 s at most.
        if entry.phase.is_waiting()
            && exceed_spare(&|validator| has_ruled_out(validator) || may_have_voted(validator))
            && !exceed_spare(&|validator| has_ruled_out(validator) && !may_have_voted(validator))
        {
            self.heads.raise_horizon(entry.issued_at);
        }
        if !entry.phase.is_decided() && against.iter().flatten().count() >= quorum.fatal() {
            self.memory[key].phase = Phase::Dead;
            self.report.push(Event::Dead(self.memory.seen(key), Box::new(self.memory.death(key))));
        // For a historical payment, a refusal may only mean that it was stamped long ago.
        } else if entry.phase == Phase::Pending && entry.horizon.is_some() && is_out_of_reach {
            self.memory[key].phase = Phase::Contested;
            self.report.push(Event::Contested(self.memory.seen(key)));
        }
    }

    fn accuse_of_overlap(&mut self, validator: ValidatorIndex, payments: [EntryKey; 2]) {
        if !self.report.has_convicted(validator, "overlapping_votes") {
            let [first, second] = payments.map(|key| {
                self.memory.payment_vote(key, &self.memory.ballot(key, validator).expect("it voted for both"))
            });
            self.report.accuse(Evidence::OverlappingVotes(first, second));
        }
    }
}
