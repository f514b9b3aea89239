//! The log at a cut: a pure function of the cut, in passes over all cores with a sort on disk between them.
//!
//! 1. `votes` checks every chain and every payment, and `sightings` sorts the payments by payer.
//! 2. `line` goes up each account's line, counting votes. `fate` comes back down for what is not confirmed.
//! 3. The entries are sorted by id and hashed.
//!
//! The passes may start at an earlier cut. `period` then decides which payments are the period's.
//!
//! No pass depends on the order of what its sort leaves tied, so neither the source nor the threads show in the
//! result. None holds more than a buffer for each thread, and the log itself stays on disk.

mod fate;
mod frontier;
mod heads;
mod hidden;
mod lapsed;
mod line;
mod offence;
mod period;
mod public;
mod sightings;
mod summary;
mod votes;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use tallyline_paperwork::Category;
use tallyline_protocol::{
    Account, Death, Digest, Domain, Evidence, Fate, Gap, Kind, Network, Order, PaymentId, Quorum, Range,
    Receipt, Reference, Round, Sway, Timestamp, ValidatorIndex, ValidatorSet,
};

use self::heads::Heads;
use self::hidden::HiddenVotes;
use self::line::Sweep;
use self::offence::Offences;
pub(crate) use self::period::Seen;
use self::period::{Counting, Period};
pub use self::public::{PublicEntry, PublicLog};
use self::sightings::Sighting;
use crate::cut::Cut;
use crate::error::Error;
use crate::progress::Progress;
use crate::saved_cut::AuditedCut;
use crate::scratch::{Item, Sorted, Sorter, Spool};
use crate::source::Source;
use crate::statement::verify_receipt;
use crate::votes::stamps::{self, Remarks};

/// The digest covers a hash of each run of this many entries, so that they can be hashed side by side.
const ENTRIES_PER_HASH: u64 = 4096;

/// What the signed output under a cut says.
pub struct Log {
    digest: Digest,
    pub(crate) entries: Sorted<Entry>,
    /// By [`Fate`].
    counts: [u64; 4],
    lost: BTreeSet<PaymentId>,
    lapsed: BTreeSet<PaymentId>,
    nearly_dead: Vec<PaymentId>,
    period: Period,
    past_perfect: Timestamp,
    gaps: Vec<(ValidatorIndex, Gap)>,
    evidence: Vec<Evidence>,
}

/// A valid payment that has a yes, or that has a no and is dead.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    /// Its id.
    pub id: PaymentId,
    /// Who pays.
    pub payer: Account,
    /// Who is paid.
    pub payee: Account,
    /// The part of the payer's line that it claims.
    pub range: Range,
    /// Whether it is a transfer, a cancel, or on the line of format 1.
    pub kind: Kind,
    /// What became of it.
    pub state: Fate,
    /// The round that ended it, or else the highest that has a vote for or against it.
    pub round: Round,
    /// How many validators voted yes for it, in any round.
    pub votes: u16,
    /// The median of the first yeses of those that confirmed it.
    pub timestamp: Option<Timestamp>,
    /// Where every honest reader's timestamp for it lies.
    pub sway: Sway,
    /// What it is for.
    pub reference: Reference,
    /// Whether it is a customer's payment, or which of a bank's.
    pub category: Category,
}

impl Entry {
    /// What the digest covers. The id stands for the reference, and the category depends on the auditor's amendments.
    fn digested(self) -> impl Serialize {
        let Self { id, payer, payee, range, kind, state, round, votes, timestamp, sway, .. } = self;
        (id, payer, payee, range, kind, state, round, votes, timestamp, sway)
    }

    fn proved_by(network: &Network, receipt: &Receipt) -> Result<Self, Error> {
        let (confirmation, terms) = (verify_receipt(network, receipt)?, receipt.payment().terms);
        Ok(Self {
            id: confirmation.id(),
            payer: terms.payer,
            payee: terms.payee,
            range: terms.range(),
            kind: terms.kind(),
            state: Fate::Confirmed,
            round: confirmation.round(),
            votes: receipt.0.votes().map(|vote| vote.validator).collect::<ValidatorSet>().len() as u16,
            timestamp: Some(confirmation.timestamp()),
            sway: confirmation.sway(),
            reference: terms.reference,
            category: Category::of_terms(network, &terms),
        })
    }
}

impl Log {
    /// Rebuilds the log at `cut`, checking every signature and every link.
    pub fn at(network: &Network, cut: &Cut, source: &dyn Source, progress: &Progress) -> Result<Self, Error> {
        Self::since(network, (&AuditedCut::beginning(network), cut), source, progress)
    }

    /// The same for what lies between an earlier audit's cut and `cut`. It confirms only the payments that no earlier period has.
    pub fn since(
        network: &Network,
        (since, cut): (&AuditedCut, &Cut),
        source: &dyn Source,
        progress: &Progress,
    ) -> Result<Self, Error> {
        let (stamps, Remarks { gaps, reversals }) =
            stamps::read(network, (&since.cut, cut), source, progress)?;
        let (heads, period) = (Heads::of(cut), Counting::new(network, since));
        let sightings = sightings::read(network, (stamps, &heads), source, progress)?;
        let (entries, offences, nearly_dead) = judge(network.quorum(), (&heads, &period), sightings)?;

        let (period, lost) = period.finish((cut, &heads), entries.iter().map(|entry| Ok(entry?.id)))?;

        let mut evidence = offences.prove(network, source)?;
        evidence.extend(reversals);
        evidence.sort_by_key(|evidence| (evidence.accused(), evidence.kind()));

        let (past_perfect, (runs, counts)) =
            (network.quorum().past_perfect(&heads.before_holes()), summarise(&entries)?);
        // Only an auditor who has the bank's amendment finds a forged allowance, so the digest leaves those out.
        let found_by_all = evidence.iter().filter(|it| !matches!(it, Evidence::ForgedAllowance(..)));
        let convictions: Vec<_> = found_by_all.map(|it| (it.accused(), it.kind())).collect();
        let losses: Vec<_> = cut.losses.iter().map(|notice| notice.lost.hash(network)).collect();
        let content = (
            network.id(),
            cut.hashes(network),
            losses,
            cut.hole_hashes(network),
            past_perfect,
            runs,
            &gaps,
            convictions,
        );
        let (digest, lapsed) = (period.digest(network, Domain::Audit.hash(&content)), BTreeSet::new());
        Ok(Self { digest, entries, counts, lost, lapsed, nearly_dead, period, past_perfect, gaps, evidence })
    }

    /// What the audit of the next period starts from. Take it once every receipt has been added. Those must be only for the
    /// payments that [`Self::short_of_hidden_votes`] names, or the next period may count one again.
    pub fn audited(&self, cut: &Cut) -> Result<AuditedCut, Error> {
        let ended =
            self.entries().filter_map(|it| it.map(|it| it.state.is_final().then_some(it.id)).transpose());
        self.period.audited(cut, self.count(Fate::Confirmed), ended)
    }

    /// How many payments have a yes in the period, and too few first yeses to show that they had not ended before it.
    pub fn unplaced(&self) -> u64 {
        self.period.unplaced.count()
    }

    pub(crate) fn without_entries(&self) -> impl Iterator<Item = Result<(PaymentId, &'static str), Error>> {
        self.period.without_entries(&self.lost)
    }

    /// The payments that may have a receipt though the logs under `cut` do not show it: those that have long lacked no more votes
    /// than liars can hide, and those whose votes more than β validators have lost.
    pub fn short_of_hidden_votes(&self, network: &Network, cut: &Cut) -> Result<Vec<PaymentId>, Error> {
        let hidden = HiddenVotes::under(network, cut);
        let unlisted = self.period.short_of_hidden_votes(&hidden, &self.lost).into_iter();
        if self.count(Fate::Pending) + self.count(Fate::Contested) == 0 {
            return Ok(unlisted.collect());
        }
        let is_short = |it: &Entry| !it.state.is_final() && hidden.may_confirm(&it.id, it.votes, it.sway);
        self.entries()
            .filter_map(|entry| entry.map(|it| is_short(&it).then_some(it.id)).transpose())
            .chain(unlisted.map(Ok))
            .collect()
    }

    /// Confirms the payments of these receipts, as a statement does, where the logs do not. Returns how many those are.
    /// The digest stays that of the cut alone.
    pub fn add_receipts(
        &mut self,
        network: &Network,
        receipts: impl IntoIterator<Item = Result<Receipt, Error>>,
    ) -> Result<u64, Error> {
        let mut proved = BTreeMap::new();
        for receipt in receipts {
            let receipt = receipt?;
            let entry = Entry::proved_by(network, &receipt)?;
            proved.entry(entry.id).or_insert((entry, self.period.is_placed_by(&entry.id, &receipt.0.parts)));
        }
        if proved.is_empty() {
            return Ok(0);
        }
        let (entries, before) = (Sorter::new(), self.count(Fate::Confirmed));
        for entry in self.entries.iter() {
            let logged = entry?;
            let Some((proved, _)) = proved.remove(&logged.id).filter(|_| logged.state != Fate::Confirmed)
            else {
                entries.push(logged)?;
                continue;
            };
            self.counts[logged.state as usize] -= 1;
            self.counts[Fate::Confirmed as usize] += 1;
            entries.push(proved)?;
        }
        proved.retain(|_, &mut (_, is_placed)| is_placed);
        self.counts[Fate::Confirmed as usize] += proved.len() as u64;
        self.lost.retain(|id| !proved.contains_key(id));
        proved.into_values().try_for_each(|(entry, _)| entries.push(entry))?;
        self.entries = entries.finish()?;
        Ok(self.count(Fate::Confirmed) - before)
    }

    /// The payments that may be dead though the logs do not show it: they lack no more noes than liars can hide.
    pub fn short_of_hidden_noes(&self) -> &[PaymentId] {
        &self.nearly_dead
    }

    /// Ends the listed payments that these deaths are of, where the logs do not. Returns how many those are. The digest stays
    /// that of the cut alone.
    pub fn add_deaths(&mut self, deaths: impl IntoIterator<Item = Death>) -> Result<u64, Error> {
        let rounds = BTreeMap::from_iter(deaths.into_iter().map(|death| (death.id(), death.round())));
        if rounds.is_empty() {
            return Ok(0);
        }
        let (entries, before) = (Sorter::new(), self.count(Fate::Dead));
        for entry in self.entries.iter() {
            let mut entry = entry?;
            if let Some(&round) = rounds.get(&entry.id).filter(|_| !entry.state.is_final()) {
                self.counts[entry.state as usize] -= 1;
                self.counts[Fate::Dead as usize] += 1;
                (entry.state, entry.round) = (Fate::Dead, round);
            }
            entries.push(entry)?;
        }
        self.entries = entries.finish()?;
        Ok(self.count(Fate::Dead) - before)
    }

    /// A hash of the cut and of all that follows from it. Two audits of one cut agree on it.
    pub fn digest(&self) -> Digest {
        self.digest
    }

    /// Every payment, by id, as it is read back from the disk.
    pub fn entries(&self) -> impl Iterator<Item = Result<Entry, Error>> {
        self.entries.iter()
    }

    /// One payment. This reads a 256th of the log.
    pub fn entry(&self, id: &PaymentId) -> Result<Option<Entry>, Error> {
        self.entries.shard(id.0[0])?.find(|entry| !entry.as_ref().is_ok_and(|it| it.id != *id)).transpose()
    }

    /// How many payments are in `state`.
    pub fn count(&self, state: Fate) -> u64 {
        self.counts[state as usize]
    }

    /// The payments that are known only from loss notices. One may be final, which only its receipt can show.
    pub fn lost(&self) -> &BTreeSet<PaymentId> {
        &self.lost
    }

    /// How one confirmed payment stands to another.
    pub fn order(&self, first: &PaymentId, second: &PaymentId) -> Result<Order, Error> {
        let sway = |id| match self.entry(id)?.ok_or(Error::UnknownPayment(*id))? {
            Entry { state: Fate::Confirmed, sway, .. } => Ok(sway),
            _ => Err(Error::NotConfirmed(*id)),
        };
        Ok(sway(first)?.order(&sway(second)?))
    }

    /// The time below which no payment can ever be confirmed that is neither in this log nor in its cut's loss notices.
    /// A hole may hide any payment, so a log counts towards this only up to its first.
    pub fn past_perfect(&self) -> Timestamp {
        self.past_perfect
    }

    /// The times in which validators declared that they were not receiving, by validator and then by time.
    pub fn gaps(&self) -> &[(ValidatorIndex, Gap)] {
        &self.gaps
    }

    /// One piece for each kind of offence that each validator committed under the cut.
    pub fn evidence(&self) -> &[Evidence] {
        &self.evidence
    }
}

/// The digest covers everything but which piece of evidence convicts.
impl PartialEq for Log {
    fn eq(&self, other: &Self) -> bool {
        (self.digest, &self.evidence) == (other.digest, &other.evidence)
    }
}

impl fmt::Debug for Log {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("Log")
            .field("digest", &self.digest)
            .field("counts", &self.counts)
            .finish_non_exhaustive()
    }
}

impl Item for Entry {
    fn shard(&self) -> u8 {
        self.id.0[0]
    }

    fn key(&self) -> impl Ord {
        &self.id
    }
}

fn judge(
    quorum: Quorum,
    (heads, period): (&Heads, &Counting),
    (sightings, shelf): (Sorted<Sighting>, Spool),
) -> Result<(Sorted<Entry>, Offences, Vec<PaymentId>), Error> {
    let (entries, contenders) = (Sorter::new(), Sorter::new());
    let up = Sweep { quorum, heads, period, shelf: &shelf, entries: &entries, contenders: &contenders };
    let mut offences = Offences::default();
    sightings.map_shards(|shard| up.run(shard))?.into_iter().for_each(|found| offences.absorb(found));
    let nearly_dead = contenders
        .finish()?
        .map_shards(|shard| fate::sweep((quorum, period), shard, |entry| entries.push(entry)))?;
    Ok((entries.finish()?, offences, nearly_dead.concat()))
}

/// The hash of each run of entries, and how many are in each state. A shard takes the runs that start in it.
fn summarise(entries: &Sorted<Entry>) -> Result<(Vec<Digest>, [u64; 4]), Error> {
    let ranks = entries.ranks();
    let summarise_shard = |shard: u8| {
        let [start, end] = [0, 1].map(|next| ranks[usize::from(shard) + next]);
        let (first, mut hashes, mut counts) = (start.next_multiple_of(ENTRIES_PER_HASH), Vec::new(), [0; 4]);
        if first < end {
            let mut rest = entries.iter_from(shard);
            rest.by_ref().take((first - start) as usize).try_for_each(|entry| entry.map(drop))?;
            for _ in (first..end).step_by(ENTRIES_PER_HASH as usize) {
                let run = rest.by_ref().take(ENTRIES_PER_HASH as usize).collect::<Result<Vec<_>, _>>()?;
                run.iter().for_each(|entry| counts[entry.state as usize] += 1);
                hashes.push(Domain::Audit.hash(&Vec::from_iter(run.into_iter().map(Entry::digested))));
            }
        }
        Ok::<_, Error>((hashes, counts))
    };
    let shards = (0..=u8::MAX).into_par_iter().map(summarise_shard).collect::<Result<Vec<_>, _>>()?;
    let counts = std::array::from_fn(|state| shards.iter().map(|(_, counts)| counts[state]).sum());
    Ok((shards.into_iter().flat_map(|(hashes, _)| hashes).collect(), counts))
}
