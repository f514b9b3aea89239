//! The public log: every confirmed id with its place in the order, which is all that veiled bundles show.
//!
//! The other ids that have a yes are listed too, since one of them may yet be confirmed below the past-perfect time.
//!
//! It needs no terms. A payment with a quorum has honest voters and so is valid, and its bounds follow from its own votes.

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Choice, Digest, Domain, Evidence, Fate, Gap, Kind, Network, Order, PaymentId, Quorum, Round, Sequence,
    Sight, Standing, Sway, Timestamp, ValidatorIndex, ValidatorSet, VeiledReceipt, wire,
};

use super::heads::Heads;
use super::hidden::HiddenVotes;
use super::offence::{Offences, PlacedVote};
use super::period::{Counting, Period, Seen};
use super::summary::VoteSummary;
use super::votes::Votes;
use super::{Entry, Log};
use crate::cut::Cut;
use crate::error::Error;
use crate::progress::Progress;
use crate::saved_cut::AuditedCut;
use crate::scratch::{Address, Item, Merge, Sorted, Sorter, Spool};
use crate::source::Source;
use crate::votes::bundles::earliest;
use crate::votes::stamped::Stamped;
use crate::votes::stamps::{self, Remarks, Stamps};

/// What the signed output under a cut says to a stranger.
pub struct PublicLog {
    digest: Digest,
    pub(crate) entries: Sorted<PublicEntry>,
    confirmed: u64,
    lost: BTreeSet<PaymentId>,
    past_perfect: Timestamp,
    remarks: Remarks,
    period: Period,
}

/// A payment that has a yes, without its terms. Only its own noes can show a stranger that it is dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[allow(missing_docs, reason = "they are as in an entry")]
pub struct PublicEntry {
    pub id: PaymentId,
    pub state: Fate,
    pub round: Round,
    pub votes: u16,
    pub timestamp: Option<Timestamp>,
    pub sway: Sway,
}

/// One id at one place in one bundle.
#[derive(Serialize, Deserialize)]
struct Glimpse {
    id: PaymentId,
    issued_at: Timestamp,
    /// Where the bundle's stamps were put aside.
    stamped: Address,
    /// The first of them, which puts copies in the same order at every audit.
    first_stamp: (ValidatorIndex, (Sequence, u16)),
    index: u16,
    /// What the votes come to if there is no other copy, where that is plain.
    alone: Option<VoteSummary>,
}

impl PublicLog {
    /// Rebuilds the public log at `cut` from veiled bodies or whole ones, checking every seal and every link.
    pub fn at(network: &Network, cut: &Cut, source: &dyn Source, progress: &Progress) -> Result<Self, Error> {
        Self::since(network, (&AuditedCut::beginning(network), cut), source, progress)
    }

    /// See [`Log::since`].
    pub fn since(
        network: &Network,
        (since, cut): (&AuditedCut, &Cut),
        source: &dyn Source,
        progress: &Progress,
    ) -> Result<Self, Error> {
        let (stamps, remarks) = stamps::read(network, (&since.cut, cut), source, progress)?;
        let (heads, entries, period) = (Heads::of(cut), Sorter::new(), Counting::new(network, since));
        let (glimpses, shelf) = glimpse(network, (stamps, &heads), source, progress)?;
        let confirmed = glimpses
            .map_shards(|shard| count(network.quorum(), (&heads, &shelf, &period), shard, &entries))?;
        let (entries, past_perfect) =
            (entries.finish()?, network.quorum().past_perfect(&heads.before_holes()));
        let (period, lost) = period.finish((cut, &heads), entries.iter().map(|entry| Ok(entry?.id)))?;
        let digest = period.digest(network, digest(network, (cut, past_perfect), &entries, |entry| entry)?);
        Ok(Self { digest, entries, confirmed: confirmed.iter().sum(), lost, past_perfect, remarks, period })
    }

    /// See [`Log::audited`].
    pub fn audited(&self, cut: &Cut) -> Result<AuditedCut, Error> {
        let ended = self
            .entries
            .iter()
            .filter_map(|it| it.map(|it| it.state.is_final().then_some(it.id)).transpose());
        self.period.audited(cut, self.confirmed, ended)
    }

    /// See [`Log::unplaced`].
    pub fn unplaced(&self) -> u64 {
        self.period.unplaced.count()
    }

    pub(crate) fn without_entries(&self) -> impl Iterator<Item = Result<(PaymentId, &'static str), Error>> {
        self.period.without_entries(&self.lost)
    }

    /// See [`Log::short_of_hidden_votes`].
    pub fn short_of_hidden_votes(&self, network: &Network, cut: &Cut) -> Result<Vec<PaymentId>, Error> {
        let hidden = HiddenVotes::under(network, cut);
        let is_short =
            |it: &PublicEntry| !it.state.is_final() && hidden.may_confirm(&it.id, it.votes, it.sway);
        let listed = self
            .entries
            .iter()
            .filter_map(|entry| entry.map(|it| is_short(&it).then_some(it.id)).transpose());
        listed.chain(self.period.short_of_hidden_votes(&hidden, &self.lost).into_iter().map(Ok)).collect()
    }

    /// Confirms the payments of those receipts that hold, where the logs do not. The digest stays that of the cut alone.
    pub fn add_receipts(&mut self, network: &Network, receipts: &[VeiledReceipt]) -> Result<(), Error> {
        let proved_by = |receipt: &VeiledReceipt| {
            let entry = PublicEntry::proved_by(network, receipt)?;
            Some((entry.id, (entry, self.period.is_placed_by(&entry.id, &receipt.parts))))
        };
        let mut proved = BTreeMap::from_iter(receipts.iter().filter_map(proved_by));
        if proved.is_empty() {
            return Ok(());
        }
        let entries = Sorter::new();
        for entry in self.entries.iter() {
            let logged = entry?;
            if logged.state == Fate::Confirmed {
                proved.remove(&logged.id);
            }
            match proved.get_mut(&logged.id) {
                Some((_, is_placed)) => *is_placed = true,
                None => entries.push(logged)?,
            }
        }
        for (id, (entry, _)) in proved.into_iter().filter(|&(_, (_, is_placed))| is_placed) {
            entries.push(entry)?;
            self.lost.remove(&id);
            self.confirmed += 1;
        }
        self.entries = entries.finish()?;
        Ok(())
    }

    /// A hash of the cut and of every confirmed entry. It equals [`Log::public_digest`] at the same cut.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// How many payments are confirmed.
    pub fn confirmed(&self) -> u64 {
        self.confirmed
    }

    /// How many others have a yes, or are named by a loss notice.
    pub fn unconfirmed(&self) -> u64 {
        self.entries.count() - self.confirmed + self.lost.len() as u64
    }

    /// See [`Log::lost`].
    pub fn lost(&self) -> &BTreeSet<PaymentId> {
        &self.lost
    }

    /// How one confirmed payment stands to another.
    pub fn order(&self, first: &PaymentId, second: &PaymentId) -> Result<Order, Error> {
        let sway = |id: &PaymentId| {
            let found = self.entries.shard(id.0[0])?.find(|it| !it.as_ref().is_ok_and(|it| it.id != *id));
            let confirmed = found.transpose()?.filter(|entry| entry.state == Fate::Confirmed);
            confirmed.map(|entry| entry.sway).ok_or(Error::NotConfirmed(*id))
        };
        Ok(sway(first)?.order(&sway(second)?))
    }

    /// See [`Log::past_perfect`].
    pub fn past_perfect(&self) -> Timestamp {
        self.past_perfect
    }

    /// See [`Log::gaps`].
    pub fn gaps(&self) -> &[(ValidatorIndex, Gap)] {
        &self.remarks.gaps
    }

    /// The evidence that seals give by themselves.
    pub fn evidence(&self) -> &[Evidence] {
        &self.remarks.reversals
    }
}

impl Log {
    /// The digest that a stranger gets for `cut`, which is this log's. Take it before adding any receipts.
    pub fn public_digest(&self, network: &Network, cut: &Cut) -> Result<Digest, Error> {
        let of_the_log = digest(
            network,
            (cut, self.past_perfect),
            &self.entries,
            |Entry { id, state, round, votes, timestamp, sway, .. }| PublicEntry {
                id,
                state,
                round,
                votes,
                timestamp,
                sway,
            },
        )?;
        Ok(self.period.digest(network, of_the_log))
    }
}

impl PublicEntry {
    fn proved_by(network: &Network, receipt: &VeiledReceipt) -> Option<Self> {
        let confirmation = receipt.verify(network).ok()?;
        let voters: ValidatorSet =
            receipt.parts.iter().flat_map(|part| &part.votes).map(|vote| vote.validator).collect();
        Some(Self {
            id: confirmation.id(),
            state: Fate::Confirmed,
            round: confirmation.round(),
            votes: voters.len() as u16,
            timestamp: Some(confirmation.timestamp()),
            sway: confirmation.sway(),
        })
    }

    /// What the digest covers, which is nothing unless it is confirmed. Of the others, an auditor knows more.
    fn digested(self) -> Option<impl Serialize> {
        Some((self.id, self.round, self.votes, self.timestamp?, self.sway))
    }
}

impl Item for PublicEntry {
    fn shard(&self) -> u8 {
        self.id.0[0]
    }

    fn key(&self) -> impl Ord {
        &self.id
    }
}

impl Item for Glimpse {
    fn shard(&self) -> u8 {
        self.id.0[0]
    }

    fn key(&self) -> impl Ord {
        (&self.id, self.first_stamp, self.index)
    }
}

/// Returns every place of every id, and the stamps that they point to.
fn glimpse(
    network: &Network,
    (stamps, heads): (Stamps, &Heads),
    source: &dyn Source,
    progress: &Progress,
) -> Result<(Sorted<Glimpse>, Spool), Error> {
    let (sorter, shelf, quorum) = (Sorter::new(), Mutex::new(Spool::default()), network.quorum());
    let open = |stamped: &Stamped| -> Result<(), Error> {
        let first = &stamped.casts[0];
        let bundle = stamped.wanted(first).read(network, Sight::Veiled, source)?;
        let (is_plain, is_piecemeal) = (stamped.is_one_first_round(), stamped.is_piecemeal());
        let summary = |index| {
            let votes = is_plain.then(|| stamped.first_yeses(quorum.validators(), index))?;
            Some(VoteSummary::of(quorum, votes, ValidatorSet::all(quorum), &heads.times))
        };
        let (shared, address) = (stamped.is_whole().then(|| summary(0)), shelf.lock().push(stamped)?);
        (0..).zip(bundle.ids()).try_for_each(|(index, &id): (u16, _)| {
            let (issued_at, first_stamp) = (bundle.issued_at(index.into()), (first.validator, first.place()));
            let alone =
                shared.unwrap_or_else(|| summary(index)).filter(|_| !heads.has_lost_vote(&id, issued_at));
            let stamped = if is_piecemeal { shelf.lock().push(&stamped.about(index))? } else { address };
            sorter.push(Glimpse { id, issued_at, stamped, first_stamp, index, alone })
        })
    };
    progress.stamps.add(stamps.count());
    let flaws = stamps.map_shards(|mut shard| {
        let mut flaw = None;
        while let Some(stamped) = Stamped::next(&mut shard)? {
            match open(&stamped) {
                Err(Error::Flaw(found)) => flaw = earliest(flaw.into_iter().chain([found])),
                opened => opened?,
            }
            progress.stamps_checked.add(stamped.casts.len() as u64);
        }
        Ok(flaw)
    })?;
    match earliest(flaws.into_iter().flatten()) {
        Some(flaw) => Err(flaw.into()),
        None => Ok((sorter.finish()?, shelf.into_inner())),
    }
}

/// Counts each id's votes over all its copies, and keeps those that have a yes. Returns how many are confirmed.
fn count(
    quorum: Quorum,
    (heads, shelf, period): (&Heads, &Spool, &Counting),
    mut shard: Merge<Glimpse>,
    entries: &Sorter<PublicEntry>,
) -> Result<u64, Error> {
    let mut confirmed = 0;
    // Their proofs would quote the payments.
    let mut unprovable = Offences::default();
    while let Some(first @ Glimpse { id, issued_at, alone, .. }) = shard.next().transpose()? {
        let (Standing { fate: state, round }, VoteSummary { votes, timestamp, sway }, is_placed) =
            match alone.filter(|_| shard.peek().is_none_or(|next| next.id != id) && !period.carries(&id)) {
                Some(summary) if summary.timestamp.is_some() => {
                    (Standing { fate: Fate::Confirmed, round: Round::FIRST }, summary, true)
                }
                _ => {
                    let (mut votes, mut next) = (Votes::new(quorum), Some(first));
                    while let Some(copy) = next {
                        PlacedVote::all(shelf.get(copy.stamped)?, copy.index)
                            .for_each(|it| votes.add(it, &mut unprovable));
                        next = shard.next_if(|next| next.id == id)?;
                    }
                    let (Seen { tally, first_yeses, .. }, is_placed) =
                        period.count((id, issued_at, Kind::Transfer), &votes, heads)?;
                    let standing = tally.standing(quorum, Kind::Transfer);
                    let (deciding, heads) =
                        (tally.voters(standing.round, Choice::Yes), heads.for_payment(&id, issued_at));
                    (standing, VoteSummary::of(quorum, first_yeses, deciding, &heads), is_placed)
                }
            };
        if votes > 0 && period.lists(id, state, is_placed)? {
            entries.push(PublicEntry { id, state, round, votes, timestamp, sway })?;
            confirmed += u64::from(state == Fate::Confirmed);
        }
    }
    Ok(confirmed)
}

/// It covers a hash of the entries for each first byte of an id, so that they can be hashed side by side.
fn digest<T: Item>(
    network: &Network,
    (cut, past_perfect): (&Cut, Timestamp),
    entries: &Sorted<T>,
    public: fn(T) -> PublicEntry,
) -> Result<Digest, Error> {
    let shards = entries.map_shards(|shard| {
        let mut hasher = None;
        for entry in shard.filter_map(|entry| entry.map(|it| public(it).digested()).transpose()) {
            hasher.get_or_insert_with(|| Domain::Audit.hasher()).update(&wire::encode(&entry?));
        }
        Ok(hasher.map(|hasher| hasher.finish()))
    })?;
    let (shards, losses) = (Vec::from_iter(shards.iter().flatten()), cut.losses.iter());
    let losses = Vec::from_iter(losses.map(|notice| notice.lost.hash(network)));
    let cut = (cut.hashes(network), losses, cut.hole_hashes(network));
    Ok(Domain::Audit.hash(&("public", network.id(), cut, past_perfect, shards)))
}
