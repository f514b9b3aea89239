//! One shard's votes of the rounds after 0. Each is kept until its account's floor reaches the payment's end.

use std::collections::BTreeMap;
use std::ops::Bound::{Excluded, Included};

use foldhash::HashMap;
use tallyline_chain::{AccountKey, LaterVote};
use tallyline_protocol::{Claim, Offset, PaymentId, Round, Run, Timestamp};

/// How many yeses the search for one proposal's rivals may read, which takes a few milliseconds of the sealing thread.
const SEARCH_STEPS: usize = 1 << 20;

const LAST_ROUND: Round = Round(u32::MAX);

/// The payment's end comes before its id, so that a floor passes votes in their order.
type VoteKey = (AccountKey, Offset, PaymentId, Round);

#[derive(Default)]
pub(in crate::rules) struct Later {
    /// For each vote, the archive that proposed it, and the `first_yes` if it is a yes.
    votes: BTreeMap<VoteKey, (u16, Option<Timestamp>)>,
    /// The yeses, by where their ranges end. Those of one account and round are not rivals, so they do not overlap.
    yeses: BTreeMap<(AccountKey, Round, Offset), Claim>,
    counts: BTreeMap<(AccountKey, u16), usize>,
}

/// The search for the rivals of one proposal's payments. A run's payments mostly share their `known`, and then one search serves all.
#[derive(Default)]
pub(in crate::rules) struct Search {
    steps: usize,
    /// For each account, the last payment searched for, and of the yeses of other runs above its `known`, the one that knew least.
    last: HashMap<AccountKey, (Claim, Option<Claim>)>,
}

impl Later {
    pub(super) fn len(&self) -> usize {
        self.votes.len()
    }

    pub(super) fn count(&self, key: AccountKey, archive: u16) -> usize {
        self.counts.get(&(key, archive)).copied().unwrap_or(0)
    }

    pub(super) fn iter(&self) -> impl Iterator<Item = (AccountKey, LaterVote)> {
        self.votes.iter().map(|(&(key, end, id, round), &(archive, first_yes))| {
            let yes = first_yes.map(|time| (self.yeses[&(key, round, end)], time));
            (key, LaterVote { id, end, round, archive, yes })
        })
    }

    /// A payment's rounds, each with the `first_yes` if the vote was a yes.
    pub fn votes_on(
        &self,
        key: AccountKey,
        id: PaymentId,
        end: Offset,
    ) -> impl Iterator<Item = (Round, Option<Timestamp>)> {
        let votes = self.votes.range((key, end, id, Round::FIRST)..=(key, end, id, LAST_ROUND));
        votes.map(|(&(.., round), &(_, first_yes))| (round, first_yes))
    }

    pub fn first_yes(&self, key: AccountKey, id: PaymentId, end: Offset) -> Option<Timestamp> {
        self.votes_on(key, id, end).find_map(|(_, first_yes)| first_yes)
    }

    /// Whether a payment that has no vote in `round` has a rival with a yes in it. `None` once the search has taken too long.
    pub fn has_rival(
        &self,
        key: AccountKey,
        round: Round,
        claim: &Claim,
        search: &mut Search,
    ) -> Option<bool> {
        let ending_above = |point| {
            let ends = (Excluded((key, round, point)), Included((key, round, Offset(u64::MAX))));
            self.yeses.range(ends).map(|(_, held)| *held)
        };
        let knew_least = match search.last.get(&key) {
            Some(&(last, found)) if Run::same(last.run, claim.run) && last.known == claim.known => found,
            _ if search.steps > SEARCH_STEPS => return None,
            _ => {
                let unknown = ending_above(claim.known).inspect(|_| search.steps += 1);
                let found =
                    unknown.filter(|held| !Run::same(held.run, claim.run)).min_by_key(|held| held.known);
                search.last.insert(key, (*claim, found));
                found
            }
        };
        let nearest = ending_above(claim.range.start).next();
        Some(nearest.iter().chain(&knew_least).any(|held| held.is_rival(claim)))
    }

    /// Returns whether the vote is new, and as a yes the only one of its round with that end.
    pub(super) fn insert(&mut self, key: AccountKey, vote: &LaterVote) -> bool {
        let &LaterVote { id, end, round, archive, yes } = vote;
        if self.votes.contains_key(&(key, end, id, round)) {
            return false;
        }
        self.votes.insert((key, end, id, round), (archive, yes.map(|(_, time)| time)));
        *self.counts.entry((key, archive)).or_default() += 1;
        yes.is_none_or(|(claim, _)| self.yeses.insert((key, round, end), claim).is_none())
    }

    /// Forgets the votes on payments that end at the floor or below it, and returns each one's archive.
    pub(super) fn forget(&mut self, key: AccountKey, floor: Offset) -> Vec<u16> {
        let passed = (key, Offset(0), PaymentId([0; 32]), Round::FIRST)
            ..=(key, floor, PaymentId([0xff; 32]), LAST_ROUND);
        let forget = |((_, end, _, round), (archive, _))| {
            self.yeses.remove(&(key, round, end));
            let left = self.counts.remove(&(key, archive)).expect("each vote is counted") - 1;
            if left > 0 {
                self.counts.insert((key, archive), left);
            }
            archive
        };
        self.votes.extract_if(passed, |_, _| true).map(forget).collect()
    }
}
