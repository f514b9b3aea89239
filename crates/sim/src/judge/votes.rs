//! Every honest vote, and what liars could make of them. The thresholds and the rule for rivals are written out again here,
//! so that a mistake in the product's is not shared.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tallyline_protocol::{
    Account, BundleRoot, Choice, Payment, PaymentId, Range, Round, Sequence, Terms, Timestamp,
    ValidatorIndex, ValidatorSet,
};

use crate::Scenario;
use crate::traffic::Kind;

/// A validator, and the sequence number and timestamp of one of its seals.
pub(super) type Position = (ValidatorIndex, Sequence, Timestamp);

pub(super) struct Votes {
    validators: usize,
    quorum: usize,
    support: usize,
    liars: usize,
    /// Every valid payment that has been signed.
    payments: BTreeMap<PaymentId, Cast>,
    seals: BTreeSet<Position>,
}

/// One honest validator's vote on one payment.
#[derive(Clone, Copy, Debug)]
pub(super) struct HonestVote {
    pub position: Position,
    pub bundle: BundleRoot,
    pub is_logged: bool,
    pub round: Round,
    pub choice: Choice,
    pub first_yes: Timestamp,
}

struct Cast {
    payment: Payment,
    rivals: Vec<PaymentId>,
    voters: BTreeMap<(Round, Choice), ValidatorSet>,
    first_yeses: BTreeMap<ValidatorIndex, Timestamp>,
    yeses_of_round_0: BTreeMap<ValidatorIndex, (Position, BundleRoot)>,
    /// Each validator's earliest.
    noes_of_round_0: BTreeMap<ValidatorIndex, Timestamp>,
    /// Each validator's earliest in each later round.
    later_yeses: BTreeMap<(ValidatorIndex, Round), Timestamp>,
    /// The true time of the first yes.
    voted_at: Option<Duration>,
}

fn are_rivals(one: &Terms, other: &Terms) -> bool {
    let end = |terms: &Terms| terms.offset.0 + terms.amount.0;
    let overlap = one.offset.0 < end(other) && other.offset.0 < end(one);
    let are_transfers = one.payer != one.payee && other.payer != other.payee;
    let runs_differ = one.run.is_none() || one.run != other.run;
    let are_blind = end(one) > other.known.0 && end(other) > one.known.0;
    one.payer == other.payer && (overlap || (are_transfers && runs_differ && are_blind))
}

impl Votes {
    pub fn new(scenario: &Scenario) -> Self {
        let (file, setting) = (scenario.network.file(), &scenario.setting);
        let mut votes = Self {
            validators: file.validators.len(),
            quorum: file.validators.len() - file.byzantine - file.omission,
            support: 2 * file.byzantine + file.omission + 1,
            liars: setting.indexes().filter(|&index| !setting.is_honest(index)).count(),
            payments: BTreeMap::new(),
            seals: BTreeSet::new(),
        };
        let valid = scenario.payments.iter().filter(|planned| planned.kind != Kind::Invalid);
        valid.for_each(|planned| votes.meet(planned.id, planned.payment));
        votes
    }

    pub fn meet(&mut self, id: PaymentId, payment: Payment) {
        if self.payments.contains_key(&id) {
            return;
        }
        let mut rivals = Vec::new();
        for (&rival, cast) in
            self.payments.iter_mut().filter(|(_, it)| are_rivals(&it.payment.terms, &payment.terms))
        {
            cast.rivals.push(id);
            rivals.push(rival);
        }
        let (voters, first_yeses, yeses_of_round_0, noes_of_round_0, later_yeses, voted_at) =
            Default::default();
        self.payments.insert(
            id,
            Cast {
                payment,
                rivals,
                voters,
                first_yeses,
                yeses_of_round_0,
                noes_of_round_0,
                later_yeses,
                voted_at,
            },
        );
    }

    /// A forgery has the id of the payment that it copies, so this compares the bytes.
    pub fn is_valid(&self, id: &PaymentId, payment: &Payment) -> bool {
        self.payments.get(id).is_some_and(|cast| cast.payment == *payment)
    }

    pub fn payments(&self) -> impl Iterator<Item = (PaymentId, &Terms)> {
        self.payments.iter().map(|(&id, cast)| (id, &cast.payment.terms))
    }

    pub fn terms(&self, id: &PaymentId) -> &Terms {
        &self.payments[id].payment.terms
    }

    pub fn rivals(&self, id: &PaymentId) -> &[PaymentId] {
        &self.payments[id].rivals
    }

    /// Fails with the offence, if this vote and an earlier one are evidence against their validator.
    pub fn add(&mut self, id: PaymentId, vote: HonestVote, now: Duration) -> Result<(), String> {
        let HonestVote { position: position @ (validator, ..), bundle, round, choice, first_yes, .. } = vote;
        let opposite = if choice == Choice::Yes { Choice::No } else { Choice::Yes };
        if self.voters(&id, round, opposite).contains(validator) {
            return Err("it has said the opposite in that round".to_owned());
        }
        let has_its_yes = |rival: &&PaymentId| self.voters(rival, round, Choice::Yes).contains(validator);
        if let Some(rival) = self.rivals(&id).iter().find(has_its_yes).filter(|_| choice == Choice::Yes) {
            return Err(format!("it has said yes to the rival {rival:?} in that round"));
        }
        let cast = self.payments.get_mut(&id).expect("only valid payments are added");
        if choice == Choice::Yes {
            cast.voted_at.get_or_insert(now);
            if *cast.first_yeses.entry(validator).or_insert(first_yes) != first_yes {
                return Err("it has given that payment another date".to_owned());
            }
            let place = (position, bundle);
            if round == Round::FIRST && *cast.yeses_of_round_0.entry(validator).or_insert(place) != place {
                return Err("it has another yes of round 0".to_owned());
            }
        }
        if (round, choice) == (Round::FIRST, Choice::No) {
            let earliest = cast.noes_of_round_0.entry(validator).or_insert(position.2);
            *earliest = position.2.min(*earliest);
        }
        if round != Round::FIRST && choice == Choice::Yes {
            let earliest = cast.later_yeses.entry((validator, round)).or_insert(position.2);
            *earliest = position.2.min(*earliest);
        }
        cast.voters.entry((round, choice)).or_default().insert(validator);
        self.seals.extend(vote.is_logged.then_some(position));
        Ok(())
    }

    /// Each logged vote's validator and seal.
    pub fn seals(&self) -> impl Iterator<Item = Position> {
        self.seals.iter().copied()
    }

    /// The date of the payment's first honest yes.
    pub fn first(&self, id: &PaymentId) -> Option<Timestamp> {
        self.payments.get(id)?.first_yeses.values().copied().min()
    }

    /// The true time of that yes.
    pub fn voted_at(&self, id: &PaymentId) -> Option<Duration> {
        self.payments[id].voted_at
    }

    /// How many honest validators have said yes, in any round.
    pub fn honest(&self, id: &PaymentId) -> usize {
        self.payments.get(id).map_or(0, |cast| cast.first_yeses.len())
    }

    pub fn yeses_of_round_0(&self, id: &PaymentId) -> impl Iterator<Item = Position> {
        self.payments[id].yeses_of_round_0.values().map(|&(position, _)| position)
    }

    pub fn noes_of_round_0(&self, id: &PaymentId) -> impl Iterator<Item = (ValidatorIndex, Timestamp)> {
        self.payments[id].noes_of_round_0.iter().map(|(&validator, &at)| (validator, at))
    }

    pub fn later_yeses(&self, id: &PaymentId) -> impl Iterator<Item = (ValidatorIndex, Timestamp)> {
        self.payments[id].later_yeses.iter().map(|(&(validator, _), &at)| (validator, at))
    }

    pub fn has_said_yes(&self, id: &PaymentId, validator: ValidatorIndex) -> bool {
        self.payments[id].first_yeses.contains_key(&validator)
    }

    /// Whether the honest votes so far make a receipt with the liars' help.
    pub fn is_confirmable(&self, id: &PaymentId) -> bool {
        self.most(id, Choice::Yes) + self.liars >= self.quorum
    }

    /// Whether they make one without it.
    pub fn has_honest_quorum(&self, id: &PaymentId) -> bool {
        self.most(id, Choice::Yes) >= self.quorum
    }

    /// Whether they make a proof of death with the liars' help.
    pub fn can_be_proved_dead(&self, id: &PaymentId) -> bool {
        self.most(id, Choice::No) + self.liars >= self.quorum
    }

    /// Whether they make a proposal for this vote with the liars' help.
    pub fn supports(&self, id: &PaymentId, round: Round, choice: Choice) -> bool {
        round.previous().is_none_or(|before| self.count(id, before, choice) + self.liars >= self.support)
    }

    /// Whether a quorum of logs could pass the payment's deadline and show no yes for it.
    pub fn can_go_unseen(&self, id: &PaymentId) -> bool {
        let deadline = self.payments[id].payment.terms.deadline;
        self.validators - self.yeses_of_round_0(id).filter(|&(.., at)| at <= deadline).count() >= self.quorum
    }

    /// For each piece of a range that lies between two edges of the account's payments, whether the liars could complete its release.
    pub fn releasable(&self, account: Account, range: Range) -> Vec<bool> {
        let near = || self.payments().filter(|(_, it)| it.payer == account && it.range().overlaps(&range));
        let void: Vec<_> =
            near().filter(|(id, it)| it.is_self_payment() || self.can_be_proved_dead(id)).collect();
        let edges = near().flat_map(|(_, it)| [it.offset, it.range().end]).chain([range.start]);
        let is_releasable = |point| {
            let covering = void.iter().filter(|(_, it)| it.offset <= point && point < it.range().end);
            let voters = covering.map(|(id, _)| self.voters(id, Round::FIRST, Choice::Yes));
            voters.fold(ValidatorSet::default(), |all, voters| all | voters).len() + self.liars >= self.quorum
        };
        edges.filter(|point| (range.start..range.end).contains(point)).map(is_releasable).collect()
    }

    /// The earliest and the latest timestamp at which anyone could be made to confirm the payment: all the liars
    /// at one extreme, and only as many honest votes as are needed, from that end. The yeses of all rounds count together,
    /// since a lying archive can gather any of them in one more round.
    pub fn reach(&self, id: &PaymentId) -> Option<(Timestamp, Timestamp)> {
        let cast = self.payments.get(id).filter(|_| self.is_confirmable(id))?;
        let mut honest: Vec<_> = cast.first_yeses.values().copied().collect();
        honest.sort();
        let unneeded = honest.len() - (self.quorum - self.liars);
        Some((honest[self.quorum / 2 - self.liars], honest[unneeded + self.quorum / 2]))
    }

    fn voters(&self, id: &PaymentId, round: Round, choice: Choice) -> ValidatorSet {
        self.payments[id].voters.get(&(round, choice)).copied().unwrap_or_default()
    }

    /// A yes for a rival counts as a no.
    fn count(&self, id: &PaymentId, round: Round, choice: Choice) -> usize {
        let rivals = self.rivals(id).iter().filter(|_| choice == Choice::No);
        rivals
            .fold(self.voters(id, round, choice), |all, rival| all | self.voters(rival, round, Choice::Yes))
            .len()
    }

    /// The highest count of any round.
    fn most(&self, id: &PaymentId, choice: Choice) -> usize {
        let Some(cast) = self.payments.get(id) else { return 0 };
        let rivals = cast.rivals.iter().filter(|_| choice == Choice::No).map(|rival| &self.payments[rival]);
        let last = rivals.chain([cast]).filter_map(|cast| Some(cast.voters.last_key_value()?.0.0)).max();
        (0..=last.unwrap_or_default().0).map(|round| self.count(id, Round(round), choice)).max().unwrap_or(0)
    }
}
