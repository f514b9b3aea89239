//! A bundle's tally: who has stamped it, where the proof is, and which of its payments need no more thought.
//!
//! Votes are kept for each bundle and not for each payment, which is what makes 18 million a second affordable.

use std::collections::BTreeMap;
use std::ops::Deref;

use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Ballot, Choice, Count, Fate, Kind, MAX_BUNDLE_PAYMENTS, Payment, Quorum, Record, Round, Stamp, Standing,
    Tally, Timestamp, ValidatorIndex, ValidatorSet,
};

use crate::address::{Address, Bitmap, without};
use crate::turns::Sponsors;

/// Turns double, so honest validators reach no higher round for days, and an honest archive ends a payment long before.
const MAX_ROUND: Round = Round(32);

/// One stamp.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct HeldBallot {
    pub validator: ValidatorIndex,
    /// The record or the imported receipt that proves it.
    pub source: Address,
    pub timestamp: Timestamp,
    /// Its record's stamps fill about so many times [`HeldBallot::WEIGHT_BYTES`], rounded down. Nearly always that is none.
    pub weight: u8,
    /// What the stamp says, less what this validator had already said in this bundle.
    pub said: Ballot,
}

/// No two of its ballots have the same vote of one validator on one payment.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "Packed", into = "Packed")]
pub(crate) struct BundleTally {
    size: usize,
    /// When the newest of its payments was issued.
    pub issued_at: Timestamp,
    ballots: Vec<HeldBallot>,
    /// The validators that have a ballot.
    voters: Bitmap,
    /// Payments with no vote, and those that are [set aside](Self::set_aside). They decide nothing, so however many there are, they cost no work.
    unvoted: Bitmap,
    validity: Validity,
    pub verdicts: Verdicts,
}

/// What the journal has said about a bundle's payments.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Verdicts {
    /// Through this bundle or another.
    pub confirmed: Bitmap,
    /// Forgeries that have gained no vote here since they were reviewed.
    pub invalid: Bitmap,
    /// Void payments that have gained no yes of round 0 here since they were reported to their bank.
    pub reported: Bitmap,
    /// Whether any payment has ever been among those. If not, no death that needs these votes has been reported.
    pub has_had_reports: bool,
    /// Payments on which a validator has contradicted itself in this bundle, until the evidence is taken.
    pub suspect: Bitmap,
    /// Payments that are confirmed, but perhaps not in a cut: by an imported receipt, or with the vote of a forker.
    pub awaits_logs: Bitmap,
    /// Payments that were found to be dead, contested or without a yes, and have gained no vote here since.
    pub ruled_out: Bitmap,
    /// Those of them that died in this bundle, and had no other copy. Further noes change nothing, and leave them ruled out.
    pub dead_alone: Bitmap,
}

/// Liars can forge payments in anyone's name. So a payment is listed under its payer when it is known to be valid, or before
/// that if it has the vote of a validator that is not known to vote for forgeries. Each liar can abuse that only until it is caught.
#[derive(Clone, Debug, Serialize, Deserialize)]
enum Validity {
    Unstamped,
    /// Only liars may have stamped the bundle, so a review must check it.
    Unchecked {
        unlisted: Bitmap,
    },
    /// By an honest validator, or by a review.
    Checked {
        forged: Bitmap,
    },
}

/// Whose stamps list a payment before it has been checked.
#[derive(Clone, Copy)]
pub(crate) struct Trust {
    pub quorum: Quorum,
    pub forgers: ValidatorSet,
    /// Then any stamp does, since the archive may once have answered from it.
    pub is_catching_up: bool,
    pub convicted: Convicted,
}

/// Those against whom there is evidence of each kind of contradiction. Another of that kind makes no payment suspect.
#[derive(Clone, Copy, Default)]
pub(crate) struct Convicted {
    pub of_yes_and_no: ValidatorSet,
    pub of_redating: ValidatorSet,
}

/// Payments of one bundle that have the same votes in it, but for those of the `ignored`.
pub(crate) struct Alike {
    pub positions: Bitmap,
    pub votes: Tally,
    pub ignored: ValidatorSet,
}

/// What new stamps on a bundle mean for the index.
#[derive(Default)]
pub(crate) struct News {
    /// The payments that had no vote, and have one.
    pub voted: Bitmap,
    /// The payments that are now to be listed under their payers.
    pub listed: Bitmap,
    /// Those of the listed that have no vote.
    pub unvoted: Bitmap,
    /// The payments that a search by reference must now meet: see [`BundleTally::unsearchable`].
    pub searchable: Bitmap,
    /// The copies that have gained a vote and are forged, or may be. They list no payment, but their votes count for one.
    pub doubtful: Bitmap,
}

impl HeldBallot {
    pub const WEIGHT_BYTES: usize = 2048;

    pub fn weight_of(record: &Record) -> u8 {
        let bytes = |Stamp { ballot, .. }: &Stamp| 34 + ballot.bytes();
        (record.stamps.iter().map(bytes).sum::<usize>() / Self::WEIGHT_BYTES).try_into().unwrap_or(u8::MAX)
    }

    /// Whether it is a yes of round 0 for the payment.
    pub fn is_first_round_yes(&self, index: usize) -> bool {
        self.round() == Round::FIRST && !self.exclusions().contains(index)
    }

    /// When its validator first voted yes for the payment, if this is a yes.
    pub fn date(&self, index: usize) -> Timestamp {
        self.first_yes(index, self.timestamp)
    }

    /// Drops the votes that are not wanted, and all that lies beyond a bundle of `size` payments.
    fn retain(&mut self, size: usize, is_wanted: impl Fn(usize, Choice) -> bool) {
        let mut kept = Ballot::new(self.round());
        for index in 0..size {
            match self.choice(index).filter(|&choice| is_wanted(index, choice)) {
                None => kept.abstain(index),
                Some(Choice::No) => kept.say_no(index),
                Some(Choice::Yes) if self.round() == Round::FIRST => {}
                Some(Choice::Yes) => kept.date_yes(index, self.date(index)),
            }
        }
        self.said = kept;
    }
}

impl Deref for HeldBallot {
    type Target = Ballot;
    fn deref(&self) -> &Ballot {
        &self.said
    }
}

impl BundleTally {
    /// For a bundle of these payments, with room for a stamp from every validator.
    pub fn new(payments: &[Payment], quorum: Quorum) -> Self {
        let size = payments.len();
        Self {
            size,
            issued_at: payments.iter().map(|payment| payment.terms.issued_at).max().unwrap_or_default(),
            ballots: Vec::with_capacity(quorum.validators()),
            voters: Bitmap::default(),
            unvoted: (0..size).collect(),
            validity: Validity::Unstamped,
            verdicts: Verdicts::default(),
        }
    }

    /// Counts the votes of a stamp that its validator has not cast in this bundle before.
    pub fn add(&mut self, ballot: HeldBallot) {
        self.add_knowing(ballot, Convicted::default());
    }

    fn add_knowing(&mut self, mut ballot: HeldBallot, convicted: Convicted) {
        if ballot.round() > MAX_ROUND {
            return;
        }
        if self.voters.contains(ballot.validator.as_usize()) {
            self.drop_repeats(&mut ballot, convicted);
        } else if !ballot.is_plain() {
            ballot.retain(self.size, |_, _| true);
        }
        if (0..self.size).all(|index| ballot.choice(index).is_none()) {
            return;
        }
        let but_noes = (!ballot.noes().is_empty()).then(|| without(ballot.exclusions(), ballot.noes()));
        let abstentions = but_noes.as_ref().unwrap_or(ballot.exclusions());
        self.unvoted.intersect(abstentions);
        self.verdicts.ruled_out.intersect(abstentions);
        self.verdicts.dead_alone.intersect(ballot.exclusions());
        self.verdicts.ruled_out.unite(&self.verdicts.dead_alone);
        self.verdicts.invalid.intersect(abstentions);
        if ballot.round() == Round::FIRST {
            self.verdicts.reported.intersect(ballot.exclusions());
        }
        self.voters.insert(ballot.validator.as_usize());
        self.ballots.push(ballot);
    }

    /// Whether such a stamp would add a vote on a payment that is not confirmed.
    pub fn would_gain(&self, validator: ValidatorIndex, said: &Ballot) -> bool {
        let earlier: Vec<_> = self.ballots.iter().filter(|it| it.validator == validator).collect();
        let is_new = |index, choice| {
            !earlier.iter().any(|it| it.round() == said.round() && it.choice(index) == Some(choice))
        };
        said.round() <= MAX_ROUND
            && self.has_room_after(earlier.len())
            && self.unconfirmed().any(|index| said.choice(index).is_some_and(|choice| is_new(index, choice)))
    }

    pub fn unconfirmed(&self) -> impl Iterator<Item = usize> {
        (0..self.size).filter(|&index| !self.verdicts.confirmed.contains(index))
    }

    /// Whether to keep another stamp from a validator that has so many here. Two for each payment and each round are more than
    /// any honest validator can be made to cast.
    fn has_room_after(&self, stamps: usize) -> bool {
        stamps < 2 * (self.size + MAX_ROUND.0 as usize)
    }

    /// Also notes where the validator contradicts itself.
    fn drop_repeats(&mut self, ballot: &mut HeldBallot, convicted: Convicted) {
        let earlier: Vec<_> = self.ballots.iter().filter(|it| it.validator == ballot.validator).collect();
        let (mut without_yes, mut noes): (Bitmap, _) = ((0..self.size).collect(), Bitmap::default());
        for same_round in earlier.iter().filter(|it| it.round() == ballot.round()) {
            without_yes.intersect(same_round.exclusions());
            noes.unite(same_round.noes());
        }
        let has_room = self.has_room_after(earlier.len());
        ballot.retain(self.size, |index, choice| {
            has_room
                && if choice == Choice::Yes { without_yes.contains(index) } else { !noes.contains(index) }
        });
        let is_redated = |index| {
            earlier.first().is_some_and(|first| {
                first.choice(index) == Some(Choice::Yes) && first.date(index) != ballot.date(index)
            })
        };
        let [is_flip_news, is_date_news] =
            [convicted.of_yes_and_no, convicted.of_redating].map(|known| !known.contains(ballot.validator));
        let contradicts = |&index: &usize| match ballot.choice(index) {
            Some(Choice::Yes) => {
                (is_flip_news && noes.contains(index)) || (is_date_news && is_redated(index))
            }
            Some(Choice::No) => is_flip_news && !without_yes.contains(index),
            None => false,
        };
        self.verdicts.suspect.unite(&(0..self.size).filter(contradicts).collect());
    }

    /// Adds ballots, and says what they mean for the index.
    pub fn add_all(&mut self, ballots: Vec<HeldBallot>, trust: Trust) -> News {
        let before = self.ballots.len();
        let news = self.noting_searchable(|tally| tally.count(ballots, trust));
        let has_gained = |&index: &usize| self.ballots[before..].iter().any(|it| it.choice(index).is_some());
        let doubtful = self.forged().cloned().unwrap_or_else(|| self.unlisted());
        News { doubtful: doubtful.iter().filter(has_gained).collect(), ..news }
    }

    /// All the payments are known to be valid, except the `forged`.
    pub fn mark_checked(&mut self, forged: &Bitmap) -> News {
        self.noting_searchable(|tally| tally.list_all_but(forged))
    }

    fn noting_searchable(&mut self, change: impl FnOnce(&mut Self) -> News) -> News {
        let (before, news) = (self.unsearchable(), change(self));
        News { searchable: without(&before, &self.unsearchable()), ..news }
    }

    /// A search by reference meets only the listed payments that have a vote and are not ruled out. A stranger can make any
    /// number of the others for nothing.
    fn unsearchable(&self) -> Bitmap {
        let mut all = self.unlisted();
        [&self.unvoted, &self.verdicts.ruled_out]
            .into_iter()
            .chain(self.forged())
            .for_each(|it| all.unite(it));
        all
    }

    fn count(&mut self, ballots: Vec<HeldBallot>, trust: Trust) -> News {
        let (unvoted, mut left) = (self.unvoted.clone(), self.unlisted());
        for ballot in ballots {
            if !trust.forgers.contains(ballot.validator) {
                left.intersect(ballot.exclusions());
            }
            self.add_knowing(ballot, trust.convicted);
        }
        let voted = without(&unvoted, &self.unvoted);
        if self.is_vouched_for(trust.quorum) {
            return News { voted, ..self.list_all_but(&Bitmap::default()) };
        }
        if matches!(self.validity, Validity::Checked { .. }) {
            return News { voted, ..News::default() };
        }
        let unlisted = if trust.is_catching_up { Bitmap::default() } else { left };
        News { voted, ..self.list(unlisted.clone(), Validity::Unchecked { unlisted }) }
    }

    fn list_all_but(&mut self, forged: &Bitmap) -> News {
        if self.forged().is_some() {
            return News::default();
        }
        self.list(forged.clone(), Validity::Checked { forged: forged.clone() })
    }

    /// The invalid payments, once those are known.
    pub fn forged(&self) -> Option<&Bitmap> {
        if let Validity::Checked { forged } = &self.validity { Some(forged) } else { None }
    }

    /// Whether it has stamps, and may have a forgery that has not been found.
    pub fn needs_check(&self) -> bool {
        matches!(self.validity, Validity::Unchecked { .. })
    }

    fn unlisted(&self) -> Bitmap {
        match &self.validity {
            Validity::Unstamped => (0..self.size).collect(),
            Validity::Unchecked { unlisted } => unlisted.clone(),
            Validity::Checked { .. } => Bitmap::default(),
        }
    }

    fn list(&mut self, except: Bitmap, validity: Validity) -> News {
        let listed = without(&self.unlisted(), &except);
        self.validity = validity;
        let mut unvoted = listed.clone();
        unvoted.intersect(&self.unvoted);
        News { listed, unvoted, ..News::default() }
    }

    /// Treats a payment as having no vote here, until it gains one. Its votes then all count again, and it is reviewed afresh.
    pub fn set_aside(&mut self, index: usize) {
        self.unvoted.insert(index);
        self.verdicts.invalid = self.verdicts.invalid.iter().filter(|&other| other != index).collect();
    }

    /// Whether it can be the tally of a bundle of `size` payments in this network.
    pub fn fits(&self, size: usize, quorum: Quorum) -> bool {
        self.size == size
            && self.ballots.iter().all(|ballot| ballot.validator.as_usize() < quorum.validators())
    }

    pub fn ballots(&self) -> &[HeldBallot] {
        &self.ballots
    }

    /// The votes on one payment.
    pub fn votes(&self, index: usize) -> impl Iterator<Item = (&HeldBallot, Choice)> {
        self.ballots.iter().filter_map(move |ballot| Some((ballot, ballot.choice(index)?)))
    }

    /// Adds them to its tally, but for those of some validators.
    pub fn count_into(&self, tally: &mut Tally, index: usize, except: ValidatorSet) {
        for of_a_round in self.ballots.chunk_by(|one, other| one.round() == other.round()) {
            let (mut yeses, mut noes) = (ValidatorSet::default(), ValidatorSet::default());
            for ballot in of_a_round {
                match ballot.choice(index) {
                    Some(Choice::Yes) => _ = yeses.insert(ballot.validator),
                    Some(Choice::No) => _ = noes.insert(ballot.validator),
                    None => {}
                }
            }
            tally.add(of_a_round[0].round(), Choice::Yes, yeses - except);
            tally.add(of_a_round[0].round(), Choice::No, noes - except);
        }
    }

    /// Whether the payment has a yes of round 0 here that its bank has not been told of.
    pub fn has_unreported_yes(&self, index: usize) -> bool {
        !self.verdicts.reported.contains(index) && self.ballots.iter().any(|it| it.is_first_round_yes(index))
    }

    /// Whether an honest validator has stamped the bundle, so that all its payments are valid.
    pub fn is_vouched_for(&self, quorum: Quorum) -> bool {
        self.voters.iter().count() > quorum.byzantine()
    }

    /// Those who have stamped it, unless they are so many that one is honest.
    pub fn sponsors(&self, quorum: Quorum) -> Sponsors {
        Sponsors::among(quorum, self.voters.iter().map(|it| ValidatorIndex(it as u16)).collect())
    }

    /// The open payments that have just the same votes here as the middle one. A liar could leave that one alone by voting
    /// differently on each, so up to `spare` validators are ignored if that gains over a thirty-second of the payments.
    /// The `unheeded` are ignored in any case.
    pub fn alike(&self, spare: usize, unheeded: ValidatorSet) -> Option<Alike> {
        let is_sound = |&index: &usize| {
            !self.verdicts.suspect.contains(index)
                && self.forged().is_none_or(|forged| !forged.contains(index))
        };
        let open = Vec::from_iter(self.open().filter(is_sound));
        let (&middle, mut unlike) = (open.get(open.len() / 2)?, BTreeMap::<_, Bitmap>::new());
        for ballot in self.ballots.iter().filter(|it| !it.is_plain() || !it.exclusions().is_empty()) {
            let choice = ballot.choice(middle);
            for &index in open.iter().filter(|&&index| ballot.choice(index) != choice) {
                unlike.entry(ballot.validator).or_default().insert(index);
            }
        }
        let mut unlike = Vec::from_iter(unlike.into_iter().filter(|(it, _)| !unheeded.contains(*it)));
        unlike.sort_by_cached_key(|(_, positions)| positions.iter().count());
        let (heeded, most_uneven) = unlike.split_at(unlike.len().saturating_sub(spare));
        let mut positions = heeded.iter().fold(Bitmap::from_iter(open), |left, it| without(&left, &it.1));
        let (most, mut ignored, mut votes) = (positions.iter().count(), unheeded, Tally::default());
        for (validator, differing) in most_uneven {
            match without(&positions, differing) {
                left if left.iter().count() >= most - most / 32 => positions = left,
                _ => _ = ignored.insert(*validator),
            }
        }
        self.count_into(&mut votes, middle, ignored);
        Some(Alike { positions, votes, ignored })
    }

    /// The payments with votes here that are not accounted for: pending ones, and any that has gained a vote since it was ruled out.
    pub fn open(&self) -> impl Iterator<Item = usize> {
        (0..self.size).filter(|&index| self.is_open(index))
    }

    pub fn needs_review(&self) -> bool {
        self.needs_check()
            || !self.verdicts.suspect.is_empty()
            || !self.verdicts.awaits_logs.is_empty()
            || self.open().next().is_some()
    }

    /// The same for some payments of a bundle that has been checked.
    pub fn needs_review_of(&self, positions: &Bitmap) -> bool {
        let Verdicts { suspect, awaits_logs, .. } = &self.verdicts;
        suspect.iter().chain(awaits_logs.iter()).chain(self.open()).any(|index| positions.contains(index))
    }

    pub fn is_open(&self, index: usize) -> bool {
        let Verdicts { confirmed, ruled_out, invalid, .. } = &self.verdicts;
        ![confirmed, ruled_out, invalid, &self.unvoted].iter().any(|closed| closed.contains(index))
    }

    /// Stops awaiting the logs for the payments that have a quorum in this logged bundle without the `forkers`.
    pub fn note_logged(&mut self, quorum: Quorum, forkers: ValidatorSet) {
        let is_short = |&index: &usize| {
            let sound = self
                .ballots
                .iter()
                .filter(|it| it.is_first_round_yes(index) && !forkers.contains(it.validator));
            !confirms(quorum, sound.count())
        };
        self.verdicts.awaits_logs = self.verdicts.awaits_logs.iter().filter(is_short).collect();
    }

    /// The open payments that round 0 confirms in this bundle alone.
    pub fn newly_confirmed(&self, quorum: Quorum) -> Bitmap {
        let mut open = self.open().peekable();
        if !confirms(quorum, self.ballots.len()) || open.peek().is_none() {
            return Bitmap::default();
        }
        let choosy: Vec<_> =
            self.ballots.iter().filter(|it| !it.is_plain() || !it.exclusions().is_empty()).collect();
        let yeses =
            |index| self.ballots.len() - choosy.iter().filter(|it| !it.is_first_round_yes(index)).count();
        open.filter(|&index| confirms(quorum, yeses(index))).collect()
    }
}

/// Whether so many yeses of round 0 confirm a payment, which depends neither on its kind nor on its noes.
pub(crate) fn confirms(quorum: Quorum, yes: usize) -> bool {
    Standing::of(quorum, Kind::Transfer, [Count { round: Round::FIRST, yes, no: 0 }]).fate == Fate::Confirmed
}

/// On disk, each ballot's address and time are the difference from the last's, which halves a tally's size.
#[derive(Serialize, Deserialize)]
struct Packed {
    size: usize,
    issued_at: Timestamp,
    ballots: Vec<(ValidatorIndex, i64, i64)>,
    /// The ballots that have a weight, or are not a yes for everything, each with its position.
    unusual: Vec<(usize, u8, Ballot)>,
    unvoted: Bitmap,
    validity: Validity,
    verdicts: Verdicts,
}

impl From<BundleTally> for Packed {
    fn from(BundleTally { size, issued_at, ballots, unvoted, validity, verdicts, .. }: BundleTally) -> Self {
        let step =
            |last: &mut u64, value: u64| value.wrapping_sub(std::mem::replace(last, value)).cast_signed();
        let (mut source, mut time, mut unusual) = (0, 0, Vec::new());
        let pack = |(position, ballot): (usize, HeldBallot)| {
            if ballot.weight > 0 || !ballot.is_plain() || !ballot.exclusions().is_empty() {
                unusual.push((position, ballot.weight, ballot.said));
            }
            (ballot.validator, step(&mut source, ballot.source.0), step(&mut time, ballot.timestamp.0))
        };
        let ballots = ballots.into_iter().enumerate().map(pack).collect();
        Self { size, issued_at, ballots, unusual, unvoted, validity, verdicts }
    }
}

impl TryFrom<Packed> for BundleTally {
    type Error = &'static str;
    fn try_from(
        Packed { size, issued_at, ballots, unusual, unvoted, validity, verdicts }: Packed,
    ) -> Result<Self, Self::Error> {
        if size > MAX_BUNDLE_PAYMENTS
            || ballots.iter().any(|ballot| ballot.0.as_usize() >= MAX_BUNDLE_PAYMENTS)
        {
            return Err("a position or a validator does not fit in a bitmap");
        }
        let (mut source, mut time) = (0u64, 0u64);
        let unpack = |(validator, source_step, time_step)| {
            (source, time) = (source.wrapping_add_signed(source_step), time.wrapping_add_signed(time_step));
            HeldBallot {
                validator,
                source: Address(source),
                timestamp: Timestamp(time),
                weight: 0,
                said: Ballot::default(),
            }
        };
        let mut ballots: Vec<_> = ballots.into_iter().map(unpack).collect();
        for (position, weight, said) in unusual {
            let ballot = ballots.get_mut(position).ok_or("a tally has no such ballot")?;
            (ballot.weight, ballot.said) = (weight, said);
        }
        let voters = ballots.iter().map(|ballot| ballot.validator.as_usize()).collect();
        Ok(Self { size, issued_at, ballots, voters, unvoted, validity, verdicts })
    }
}
