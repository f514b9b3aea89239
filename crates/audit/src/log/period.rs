//! Which payments belong to the period between two cuts, so that all the periods together count each confirmed payment once.
//!
//! The earlier cut carries the votes of every payment that was undecided and could still be confirmed, and nothing of the rest. So a
//! payment that it does not carry is either new, or ended long ago and has got more votes: late ones, a liar's, or even a whole
//! later round, which has no deadline. *First* yeses tell the two apart, since an honest validator gives a payment only one.
//!
//! - A quorum has α − β honest voters. If the payment is new or carried, the first yes of each is in the period, or is carried.
//! - A payment that was counted earlier had α − β voters under that cut, or it would not have been asked about. Of those α − 2β are
//!   honest. So at most n − α + 2β first yeses can follow, which is less than α − β, since n > 5β + 3γ.
//!
//! A payment is therefore *placed* in the period once α − β of its first yeses are known. One that has fewer is not counted, and has no
//! entry unless it is dead. It is carried on like any other. Its id is listed, since it may yet be confirmed below the past-perfect time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Choice, Digest, Domain, Fate, Kind, MAX_LIFETIME, Network, Part, PaymentId, Quorum, Round, Sway, Tally,
    Timestamp, ValidatorIndex, ValidatorSet, wire,
};

use super::heads::Heads;
use super::hidden::HiddenVotes;
use super::votes::Votes;
use crate::cut::Cut;
use crate::error::Error;
use crate::saved_cut::{AuditedCut, Issued};
use crate::scratch::{Item, Sorted, Sorter};
use crate::votes::tally_bytes;

/// The votes that are known of one payment.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Seen {
    /// Its own, without the yeses for its rivals.
    pub(super) tally: Tally,
    /// By validator.
    pub(super) first_yeses: Vec<Option<Timestamp>>,
    /// Those whose first yes cannot have counted for it in an earlier period.
    fresh: ValidatorSet,
}

/// A period whose votes are being counted.
pub(super) struct Counting {
    start: Start,
    undecided: Sorter<Undecided>,
    unplaced: Sorter<PaymentId>,
    in_doubt: Mutex<BTreeSet<PaymentId>>,
}

/// What is left over once they have been.
pub(super) struct Period {
    start: Start,
    undecided: Sorted<Undecided>,
    pub unplaced: Sorted<PaymentId>,
    /// The carried payments that are placed and have no entry, with the number and the range of their yeses.
    idle: BTreeMap<PaymentId, (u16, Sway)>,
}

struct Start {
    quorum: Quorum,
    since: AuditedCut,
    times: Vec<Timestamp>,
    /// Nothing came before, so every payment is placed.
    is_beginning: bool,
    /// A payment whose votes were lost by then may have been counted by its receipt, however few it had.
    lost: HiddenVotes,
}

#[derive(Serialize, Deserialize)]
struct Undecided(PaymentId, Issued, Seen);

impl Seen {
    pub(crate) fn fits(&self, quorum: Quorum) -> bool {
        let voters =
            self.tally.counts().flat_map(|it| CHOICES.map(|choice| self.tally.voters(it.round, choice)));
        self.first_yeses.len() == quorum.validators()
            && voters.chain([self.fresh]).all(|it| (it - ValidatorSet::all(quorum)).is_empty())
    }

    fn yeses(&self) -> usize {
        self.first_yeses.iter().flatten().count()
    }

    /// A validator's first yes is the one that `self` has, if it has one.
    fn add(&mut self, later: &Self) {
        for round in later.tally.counts().map(|count| count.round) {
            CHOICES.into_iter().for_each(|it| self.tally.add(round, it, later.tally.voters(round, it)));
        }
        self.first_yeses.iter_mut().zip(&later.first_yeses).for_each(|(own, other)| *own = own.or(*other));
        self.fresh |= later.fresh;
    }
}

const CHOICES: [Choice; 2] = [Choice::No, Choice::Yes];

impl Start {
    fn carried(&self, id: &PaymentId) -> Option<&Seen> {
        self.since.undecided.get(id).map(|(_, seen)| &**seen)
    }

    fn places(&self, id: &PaymentId, fresh: ValidatorSet) -> bool {
        self.is_beginning
            || (fresh.len() + self.quorum.byzantine() >= self.quorum.size() && !self.lost.are_lost(id))
    }
}

impl Counting {
    pub fn new(network: &Network, since: &AuditedCut) -> Self {
        let start = Start {
            quorum: network.quorum(),
            since: since.clone(),
            times: since.cut.timestamps(),
            is_beginning: since.cut.heads.iter().all(Option::is_none),
            lost: HiddenVotes::under(network, &since.cut),
        };
        Self { start, undecided: Sorter::new(), unplaced: Sorter::new(), in_doubt: Mutex::default() }
    }

    pub fn carries(&self, id: &PaymentId) -> bool {
        self.start.carried(id).is_some()
    }

    /// Whether an honest validator has said yes to it in an earlier period, so that it is valid.
    pub fn vouches_for(&self, id: &PaymentId) -> bool {
        self.start.carried(id).is_some_and(|seen| seen.yeses() > self.start.quorum.byzantine())
    }

    /// Joins a payment's votes in the period to those that were carried, and says whether that places it. Every payment must come
    /// here, unless it is not carried and has a quorum of round 0.
    pub fn count(
        &self,
        (id, issued_at, kind): (PaymentId, Timestamp, Kind),
        votes: &Votes,
        heads: &Heads,
    ) -> Result<(Seen, bool), Error> {
        let Start { quorum, times, .. } = &self.start;
        let casts = votes.first_votes().map(|vote| (vote.cast(), vote.cast().first_yes(vote.index)));
        let fresh =
            casts.filter(|&(it, first)| first == it.timestamp || first > times[it.validator.as_usize()]);
        let fresh = fresh.map(|(cast, _)| cast.validator).collect();
        let mut seen = Seen { tally: votes.tally(), first_yeses: votes.first_yeses(), fresh };
        if let Some(carried) = self.start.carried(&id) {
            let later = std::mem::replace(&mut seen, carried.clone());
            seen.add(&later);
        }
        let is_placed = self.start.places(&id, seen.fresh);
        if !is_placed
            && seen.yeses() + quorum.byzantine() >= quorum.size()
            && heads.has_lost_vote(&id, issued_at)
        {
            self.in_doubt.lock().insert(id);
        }
        if seen.yeses() > 0 && !(is_placed && seen.tally.standing(*quorum, kind).fate == Fate::Confirmed) {
            self.undecided.push(Undecided(id, (kind != Kind::Old).then_some(issued_at), seen.clone()))?;
        }
        Ok((seen, is_placed))
    }

    /// Whether a payment that has a yes or is dead gets an entry. Ask once for each.
    pub fn lists(&self, id: PaymentId, state: Fate, is_placed: bool) -> Result<bool, Error> {
        let is_listed = is_placed || state == Fate::Dead;
        if !is_listed {
            self.unplaced.push(id)?;
        }
        Ok(is_listed)
    }

    /// Also returns the payments that have no entry, and whose lost votes leave open whether the period has confirmed them.
    pub fn finish(
        self,
        (cut, heads): (&Cut, &Heads),
        mut listed: impl Iterator<Item = Result<PaymentId, Error>>,
    ) -> Result<(Period, BTreeSet<PaymentId>), Error> {
        let (start, mut lost, mut idle) = (self.start, self.in_doubt.into_inner(), BTreeMap::new());
        let notices = cut.losses.iter().filter(|notice| !start.since.cut.covers(notice));
        lost.extend(notices.flat_map(|notice| &notice.lost.ids));
        for (&id, (issued, seen)) in &start.since.undecided {
            self.undecided.push(Undecided(id, *issued, Seen::clone(seen)))?;
            if start.places(&id, seen.fresh) {
                let heads = heads.for_payment(&id, issued.unwrap_or(Timestamp::ZERO));
                idle.insert(id, (seen.yeses() as u16, start.quorum.sway(&seen.first_yeses, &heads)));
            }
        }
        if !lost.is_empty() || !idle.is_empty() {
            listed.try_for_each(|id| id.map(|id| _ = (lost.remove(&id), idle.remove(&id))))?;
        }
        let (undecided, unplaced) = (self.undecided.finish()?, self.unplaced.finish()?);
        Ok((Period { start, undecided, unplaced, idle }, lost))
    }
}

impl Period {
    /// The payments that have no entry, each with the word for that: the `lost` ones, and then the other unplaced ones.
    pub fn without_entries<'a>(
        &'a self,
        lost: &'a BTreeSet<PaymentId>,
    ) -> impl Iterator<Item = Result<(PaymentId, &'static str), Error>> {
        let unplaced = self.unplaced.iter().filter(|id| !id.as_ref().is_ok_and(|id| lost.contains(id)));
        lost.iter().map(|&id| Ok((id, "lost"))).chain(unplaced.map(|id| Ok((id?, "unplaced"))))
    }

    /// A period's digest says where it starts.
    pub fn digest(&self, network: &Network, of_the_log: Digest) -> Digest {
        match self.start.is_beginning {
            true => of_the_log,
            false => Domain::Audit.hash(&("since", self.start.since.cut.hashes(network), of_the_log)),
        }
    }

    /// The payments with no entry that may have a receipt: carried ones that have got no more votes, and `lost` ones.
    pub fn short_of_hidden_votes(
        &self,
        hidden: &HiddenVotes,
        lost: &BTreeSet<PaymentId>,
    ) -> BTreeSet<PaymentId> {
        let idle = self.idle.iter().filter(|&(id, &(votes, sway))| hidden.may_confirm(id, votes, sway));
        idle.map(|(id, _)| id).chain(lost.iter().filter(|id| hidden.are_lost(id))).copied().collect()
    }

    /// Whether a verified receipt places a payment that has no entry.
    pub fn is_placed_by(&self, id: &PaymentId, parts: &[Part]) -> bool {
        let mut fresh = self.start.carried(id).map(|seen| seen.fresh).unwrap_or_default();
        for (place, vote) in parts.iter().flat_map(|part| part.votes.iter().map(|vote| (&part.place, vote))) {
            let first_yes = vote.ballot.first_yes(place.path.index.into(), vote.timestamp);
            if first_yes > self.start.times[vote.validator.as_usize()] {
                fresh.insert(vote.validator);
            }
        }
        self.start.places(id, fresh)
    }

    /// What the next period starts from. `ended` are the entries that are confirmed or dead, by id.
    pub fn audited(
        &self,
        cut: &Cut,
        confirmed: u64,
        ended: impl Iterator<Item = Result<PaymentId, Error>>,
    ) -> Result<AuditedCut, Error> {
        let (heads, mut items, mut ended) =
            (Heads::of(cut), self.undecided.iter().peekable(), ended.peekable());
        let (mut undecided, mut alike) = (HashMap::default(), HashMap::default());
        while let Some(Undecided(id, issued, mut seen)) = items.next().transpose()? {
            while let Some(other) = items.next_if(|it| !it.as_ref().is_ok_and(|it| it.0 != id)) {
                seen.add(&other?.2);
            }
            while let Some(passed) = ended.next_if(|it| !it.as_ref().is_ok_and(|it| *it >= id)) {
                passed?;
            }
            let has_ended = matches!(ended.peek(), Some(Ok(next)) if *next == id);
            if !has_ended && self.may_be_confirmed((&id, issued), &seen, &heads) {
                let seen = Arc::new(seen);
                undecided.insert(id, (issued, alike.entry(wire::encode(&*seen)).or_insert(seen).clone()));
            }
        }
        Ok(AuditedCut { cut: cut.clone(), confirmed: self.start.since.confirmed + confirmed, undecided })
    }

    /// A quorum of round 0, and the support for a later yes, each need more than n − α honest yeses from before the deadline.
    fn may_be_confirmed(&self, (id, issued): (&PaymentId, Issued), seen: &Seen, heads: &Heads) -> bool {
        let quorum = self.start.quorum;
        let in_time =
            |it: &ValidatorIndex| issued.is_none_or(|at| heads.times[it.as_usize()] <= at + MAX_LIFETIME);
        let possible = seen.tally.voters(Round::FIRST, Choice::Yes)
            | ValidatorSet::all(quorum).iter().filter(in_time).collect();
        !seen.tally.standing(quorum, Kind::Transfer).fate.is_final()
            && (possible.len() > quorum.validators() - quorum.size()
                || heads.has_lost_vote(id, issued.unwrap_or(Timestamp::ZERO)))
    }
}

/// One payment may have several, which are joined in the same order at every audit.
impl Item for Undecided {
    fn shard(&self) -> u8 {
        self.0.0[0]
    }

    fn key(&self) -> impl Ord {
        (&self.0, &self.2.first_yeses)
    }

    fn heap_bytes(&self) -> usize {
        size_of_val(&self.2.first_yeses[..]) + tally_bytes(&self.2.tally)
    }
}
