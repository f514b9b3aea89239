//! A validator's check of a proposal, which needs none of its state.

use foldhash::{HashMap, HashSet};

use super::{Proposal, ProposalError};
use crate::account::Account;
use crate::bundle::Bundle;
use crate::network::Network;
use crate::payment::Terms;
use crate::rivals::{Claim, Kind};
use crate::stamp::Choice;
use crate::units::{Round, Timestamp, ValidatorIndex};
use crate::validator_set::ValidatorSet;
use crate::vote::Vote;

/// The knowledge that a choice on one payment has support. Only verification makes one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Motion {
    choice: Choice,
    supported_at: Timestamp,
    own_vote_at: Option<Timestamp>,
    own_yes: OwnYes,
}

/// What a proposal shows a validator of its own yes of round 0 on a payment's range. It keeps only merged ranges, so without
/// this it cannot tell whether it has dated the payment already.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OwnYes {
    /// Nothing.
    NotShown,
    /// Its yes for this payment, at this time.
    ForThis(Timestamp),
    /// Its yes for an overlapping payment. So it gave this one none in round 0.
    ForOverlapping,
}

/// Validators, each with the time of its seal.
#[derive(Clone, Default)]
struct Voters {
    set: ValidatorSet,
    times: Vec<(ValidatorIndex, Timestamp)>,
}

/// The checked votes on one payment.
struct Shown {
    claim: Claim,
    /// In the round before the proposal's, by choice.
    voters: [Voters; 2],
    own_yes: Option<Timestamp>,
    /// When the validator itself voted on it in the round before.
    own_vote_at: Option<Timestamp>,
}

impl Motion {
    /// What is proposed.
    pub fn choice(&self) -> Choice {
        self.choice
    }

    /// The median time of the support's seals. Liars are under half of any support.
    pub fn supported_at(&self) -> Timestamp {
        self.supported_at
    }

    /// When the wait for an archive's turn began: at [`Self::supported_at`], or at the validator's own vote in the round before, if that was shown and
    /// is earlier. So other validators' fast clocks do not lengthen it.
    pub fn waiting_since(&self) -> Timestamp {
        self.own_vote_at.map_or(self.supported_at, |own| own.min(self.supported_at))
    }

    /// What the validator was shown of its own yes.
    pub fn own_yes(&self) -> OwnYes {
        self.own_yes
    }
}

impl Proposal {
    /// Checks the support for all that it asks of validator `me`, and returns a motion for each position that it asks about.
    /// `bundle` is its body, decoded, whose payments the caller checks. Votes that are neither of the round before, nor `me`'s of
    /// round 0, are ignored.
    pub fn verify(
        &self,
        network: &Network,
        bundle: &Bundle,
        me: ValidatorIndex,
    ) -> Result<Vec<Option<Motion>>, ProposalError> {
        let count = bundle.ids().len();
        let asks_well = !(self.yes.is_empty() && self.no.is_empty())
            && self.yes.iter().all(|index| index < count && !self.no.contains(index))
            && self.no.iter().all(|index| index < count);
        let before = self.round.previous().filter(|_| asks_well).ok_or(ProposalError::Malformed)?;
        if bundle.root() != self.bundle {
            return Err(crate::BundleError::WrongRoot.into());
        }
        let terms: Vec<_> =
            bundle.payments().iter().map(|payment| &payment.terms).chain(&self.others).collect();
        let shown = self.checked_votes(network, bundle, &terms, before, me)?;

        let mut with_a_yes: HashMap<&Account, Vec<usize>> = HashMap::default();
        for (number, shown) in shown.iter().enumerate() {
            if shown.own_yes.is_some() || !shown.voters[Choice::Yes as usize].set.is_empty() {
                with_a_yes.entry(&terms[number].payer).or_default().push(number);
            }
        }
        let motion = |index: usize| {
            let Some(choice) = self.asked(index) else { return Ok(None) };
            let own = &shown[index];
            if own.claim.kind != Kind::Transfer {
                return Err(ProposalError::NoLaterRounds { index: index as u16 });
            }
            let others = with_a_yes.get(&terms[index].payer).into_iter().flatten();
            let others = others.filter(|&&number| number != index).map(|&number| &shown[number]);
            let motion =
                own.motion(network, me, choice, others.filter(|other| other.claim.is_rival(&own.claim)));
            motion.map(Some).ok_or(ProposalError::Unsupported { index: index as u16 })
        };
        (0..count).map(motion).collect()
    }

    /// One entry for each of `terms`, which are all different.
    fn checked_votes(
        &self,
        network: &Network,
        bundle: &Bundle,
        terms: &[&Terms],
        before: Round,
        me: ValidatorIndex,
    ) -> Result<Vec<Shown>, ProposalError> {
        let ids: Vec<_> =
            bundle.ids().iter().copied().chain(self.others.iter().map(|it| it.id(network))).collect();
        // No payment may appear twice: the copy would count as its rival, and turn its yeses into noes. Repeated certificates and
        // places are refused to bound the work.
        let repeats_nothing = all_differ(ids.iter())
            && all_differ(self.certificates.iter().map(|held| held.bundle))
            && all_differ(self.places.iter().map(|(_, placed)| (placed.certificate, placed.place.index())));
        if !repeats_nothing {
            return Err(ProposalError::Malformed);
        }
        let is_own = |vote: &Vote| vote.validator == me && vote.round() == Round::FIRST;
        let votes =
            self.certificates.iter().flat_map(|held| held.votes.iter().map(|vote| (held.bundle, vote)));
        Vote::verify_all(network, votes.filter(|(_, vote)| vote.round() == before || is_own(vote)))
            .map_err(|_| ProposalError::BadVote)?;

        let blank = |terms: &&Terms| Shown {
            claim: terms.claim(),
            voters: Default::default(),
            own_yes: None,
            own_vote_at: None,
        };
        let mut shown: Vec<_> = terms.iter().map(blank).collect();
        let mut signers = vec![Vec::new(); terms.len()];
        let mut count = |number: usize, votes: &[Vote], index: usize| {
            // Note who signed the yeses, for the check of retired keys. Without that check, leaked keys could support a round in
            // which honest validators confirm anything.
            let yeses = votes.iter().filter(|vote| vote.covers(index)).map(Vote::signer);
            signers[number].extend(yeses.take_while(|_| network.has_retirements()));
            for vote in votes {
                let Some(choice) = vote.choice(index) else { continue };
                if vote.round() == before {
                    shown[number].voters[choice as usize].insert(vote.validator, vote.timestamp);
                    if vote.validator == me {
                        shown[number].own_vote_at = Some(vote.timestamp);
                    }
                }
                if choice == Choice::Yes && is_own(vote) {
                    shown[number].own_yes = Some(vote.timestamp);
                }
            }
        };
        if let Some(held) = self.certificates.iter().find(|held| held.bundle == self.bundle) {
            (0..bundle.ids().len()).for_each(|index| count(index, &held.votes, index));
        }
        for (number, placed) in &self.places {
            let number = usize::from(*number);
            let named = ids.get(number).zip(self.certificates.get(usize::from(placed.certificate)));
            let (id, held) = named.ok_or(ProposalError::Malformed)?;
            if placed.place.bundle(id) != Ok(held.bundle) {
                return Err(ProposalError::BadVote);
            }
            count(number, &held.votes, placed.place.index());
        }
        for (terms, signers) in terms.iter().zip(signers) {
            network
                .check_retirements(terms.issued_at, signers.into_iter())
                .map_err(|_| ProposalError::BadVote)?;
        }
        Ok(shown)
    }
}

impl Shown {
    fn motion<'a>(
        &self,
        network: &Network,
        me: ValidatorIndex,
        choice: Choice,
        rivals: impl Iterator<Item = &'a Self>,
    ) -> Option<Motion> {
        let mut support = self.voters[choice as usize].clone();
        let mut own_yes = self.own_yes.map_or(OwnYes::NotShown, OwnYes::ForThis);
        let mut own_vote_at = self.own_vote_at;
        for rival in rivals {
            if own_vote_at.is_none() && rival.voters[Choice::Yes as usize].set.contains(me) {
                own_vote_at = rival.own_vote_at;
            }
            if choice == Choice::No {
                support.unite(&rival.voters[Choice::Yes as usize]);
            }
            if self.own_yes.is_none()
                && rival.own_yes.is_some()
                && rival.claim.range.overlaps(&self.claim.range)
            {
                own_yes = OwnYes::ForOverlapping;
            }
        }
        let held = support.times.len();
        (held >= network.quorum().support()).then(|| {
            let (_, &mut (_, supported_at), _) =
                support.times.select_nth_unstable_by_key(held / 2, |&(_, time)| time);
            Motion { choice, supported_at, own_vote_at, own_yes }
        })
    }
}

impl Voters {
    fn insert(&mut self, validator: ValidatorIndex, time: Timestamp) {
        if self.set.insert(validator) {
            self.times.push((validator, time));
        }
    }

    fn unite(&mut self, other: &Self) {
        if !(other.set - self.set).is_empty() {
            other.times.iter().for_each(|&(validator, time)| self.insert(validator, time));
        }
    }
}

fn all_differ<T: Eq + std::hash::Hash>(mut items: impl Iterator<Item = T>) -> bool {
    let mut seen = HashSet::default();
    items.all(|item| seen.insert(item))
}
