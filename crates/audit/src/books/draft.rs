//! A statement in the making: the new votes, merged by payment with those that the register remembers.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tallyline_protocol::{
    Choice, Fate, Kind, Network, PaymentId, Quorum, Receipt, Round, Tally, Timestamp, ValidatorIndex,
    ValidatorSet,
};

use super::cancels::OpenCancel;
use super::register::{Change, Gathered, Notices, Register, Transfer, Votes, Watch};
use crate::cut::Cut;
use crate::cut_off::CutOff;
use crate::error::Error;
use crate::progress::Progress;
use crate::scratch::{Item, Merge, Sorted, Sorter};
use crate::source::Source;
use crate::statement::Positions;
use crate::votes::bundles::{self, Checked};
use crate::votes::stamped::{Stamped, USUAL_ROUNDS};
use crate::votes::stamps;

/// A payment that has waited this long at a cut is not merely on its way into the next.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

/// A reason to look at a payment.
#[derive(Serialize, Deserialize)]
pub(super) enum Claim {
    /// Its new votes in one bundle.
    Voted(Transfer, Votes),
    /// It is a cancel, which gets no vote after this.
    Deadline(PaymentId, Timestamp),
    /// A new loss notice names it.
    Lost(PaymentId, ValidatorIndex),
    /// It is watched, and may be due to be asked about.
    Due(Box<Watch>),
}

/// All the claims about one payment.
struct News {
    id: PaymentId,
    transfer: Option<Transfer>,
    votes: Votes,
    lost_by: ValidatorSet,
    watch: Option<Watch>,
    deadline: Option<Timestamp>,
}

pub(super) struct Draft {
    pub payments: Sorted<PaymentId>,
    pub positions: Positions,
    pub changes: Sorter<Change>,
}

/// The payments that the logs do not decide.
pub(super) struct Undecided {
    /// Those to ask the archives about.
    pub overdue: Sorted<Watch>,
    /// Those of them that may have been final before the cut-off, by votes that no source has.
    pub open: Sorted<PaymentId>,
    /// The cancels among those.
    pub cancels: Vec<OpenCancel>,
}

/// What could have made an undecided payment final before the cut-off, beside a log that ends early.
#[derive(Clone, Copy, PartialEq)]
enum HangsOn {
    Nothing,
    /// The votes of logs whose time has leapt.
    Leap,
    /// Votes whose bundle no source has.
    Loss,
}

/// The count of all shards.
struct Count<'a> {
    network: &'a Network,
    register: &'a Register,
    heads: Vec<Timestamp>,
    cut_off: Option<CutOff<'a>>,
    payments: Sorter<PaymentId>,
    overdue: Sorter<Watch>,
    open: Sorter<PaymentId>,
    cancels: Mutex<Vec<OpenCancel>>,
    changes: Sorter<Change>,
}

/// Checks all that lies between two cuts.
pub(super) fn claims(
    network: &Network,
    cuts @ (from, to): (&Cut, &Cut),
    source: &dyn Source,
    progress: &Progress,
) -> Result<Sorter<Claim>, Error> {
    let (claims, quorum) = (Sorter::new(), network.quorum());
    let visit = |stamped: &Stamped, payments: &[Checked]| {
        let votes = gatherer(quorum, stamped);
        // A payment's kind has no bearing on yeses.
        let shared = stamped.is_whole().then(|| counted(quorum, Kind::Transfer, votes(0)));
        payments.iter().filter(|it| it.is_voted).try_for_each(
            |&Checked { index, id, terms, valid, .. }| {
                let votes = match &shared {
                    _ if !valid => Votes::Unproven(votes(index)),
                    Some(shared) => shared.clone(),
                    None => counted(quorum, terms.kind(), votes(index)),
                };
                if terms.kind() == Kind::Cancel && votes != Votes::Quorum {
                    claims.push(Claim::Deadline(id, terms.deadline))?;
                }
                claims.push(Claim::Voted(Transfer::new(id, terms), votes))
            },
        )
    };
    for lost in to.losses.iter().filter(|notice| !from.covers(notice)).map(|notice| &notice.lost) {
        lost.ids.iter().try_for_each(|&id| claims.push(Claim::Lost(id, lost.validator)))?;
    }
    let (stamps, _) = stamps::read(network, cuts, source, progress)?;
    bundles::open_each(network, stamps, source, progress, visit).map(|()| claims)
}

impl Draft {
    /// Takes the payments that now have a quorum and are in no statement.
    pub fn count(
        network: &Network,
        register: &Register,
        (cut, cut_off): (&Cut, Option<CutOff>),
        claims: Sorted<Claim>,
    ) -> Result<(Self, Undecided), Error> {
        let (payments, overdue, open, changes) = (Sorter::new(), Sorter::new(), Sorter::new(), Sorter::new());
        let (heads, cancels) = (cut.timestamps(), Mutex::default());
        let count = Count { network, register, heads, cut_off, payments, overdue, open, cancels, changes };
        let mut positions = Positions::new(network);
        claims.map_shards(|shard| count.shard(shard))?.iter().for_each(|part| positions.absorb(part));
        Ok((
            Self { payments: count.payments.finish()?, positions, changes: count.changes },
            Undecided {
                overdue: count.overdue.finish()?,
                open: count.open.finish()?,
                cancels: count.cancels.into_inner(),
            },
        ))
    }

    /// Takes, and returns, those of these verified receipts whose payments neither it nor an earlier statement holds.
    pub fn import(
        &mut self,
        register: &Register,
        mut offered: BTreeMap<PaymentId, Receipt>,
    ) -> Result<Vec<Receipt>, Error> {
        if !offered.is_empty() {
            self.payments.iter().try_for_each(|id| id.map(|id| drop(offered.remove(&id))))?;
        }
        let (mut ids, mut receipts) = (Vec::new(), Vec::new());
        for (id, receipt) in offered {
            let transfer = Transfer::new(id, &receipt.payment().terms);
            if register.votes(&transfer)? != Some(Votes::Quorum) {
                self.positions.add(transfer.banks, transfer.amount);
                self.changes.push(Change::Voted(transfer.issued_at, id, Votes::Quorum))?;
                self.changes.push(Change::Lost(id, Notices::Settled))?;
                ids.push(id);
                receipts.push(receipt);
            }
        }
        self.payments.add(ids).map(|()| receipts)
    }
}

impl Count<'_> {
    fn shard(&self, mut shard: Merge<Claim>) -> Result<Positions, Error> {
        let (quorum, mut positions) = (self.network.quorum(), Positions::new(self.network));
        while let Some(news) = News::next(quorum, &mut shard)? {
            let News { id, transfer, .. } = news;
            let known = transfer.map(|transfer| self.register.votes(&transfer)).transpose()?.flatten();
            let was_unproven = matches!(known, None | Some(Votes::Unproven(_)));
            let kind = transfer.map_or(Kind::Transfer, |it| it.kind);
            let has_news = !matches!(news.votes, Votes::Unproven(_));
            let votes = known.iter().fold(news.votes, |votes, known| merged(quorum, kind, votes, known));
            let was_lost_by = match &votes {
                Votes::Quorum => None,
                // A dead payment has no receipt to ask for, so its loss notices do not matter.
                Votes::Short(votes) if votes.tally.standing(quorum, kind).fate == Fate::Dead => None,
                _ => self.add_notices(id, news.lost_by)?,
            };
            // A receipt has more than β honest votes, so if the logs show none of them, more than β notices name it.
            let is_lost =
                was_lost_by.is_some_and(|before| (before | news.lost_by).len() > quorum.byzantine());
            let is_now_lost = is_lost && was_lost_by.is_some_and(|before| before.len() <= quorum.byzantine());
            let is_new = is_now_lost || (was_unproven && matches!(votes, Votes::Short(_)));
            if let Some(deadline) = news.deadline.filter(|_| was_lost_by.is_some()) {
                self.changes.push(Change::Deadline(id, deadline))?;
            }
            let tally = if let Votes::Short(votes) = &votes { Some(&votes.tally) } else { None };
            // A transfer ends. Anything else may stay undecided for ever, and must not hold up every later cut-off. So may a loss.
            let hangs_on = self.cut_off.zip(was_lost_by).map_or(HangsOn::Nothing, |(cut_off, before)| {
                let is_news = has_news || !news.lost_by.is_empty();
                if is_news && cut_off.hangs_on_a_loss(quorum, tally, before | news.lost_by) {
                    HangsOn::Loss
                } else if (has_news || kind == Kind::Transfer)
                    && tally.is_some_and(|it| cut_off.hangs_on_a_leap(quorum, it))
                {
                    HangsOn::Leap
                } else {
                    HangsOn::Nothing
                }
            });
            match news.watch {
                Some(watch) if was_lost_by.is_none() => self.changes.push(Change::Unwatched(watch))?,
                Some(watch) => self.ask_if_overdue(watch, &votes, news.deadline, is_lost, hangs_on)?,
                None if is_new && was_lost_by.is_some() => {
                    let now = self.register.next_number();
                    let watch = Watch { id, transfer, since: now, due: now };
                    self.changes.push(Change::Watched(watch))?;
                    self.ask_if_overdue(watch, &votes, news.deadline, is_lost, hangs_on)?;
                }
                None => {}
            }
            if let Some(transfer) = transfer.filter(|_| known.as_ref() != Some(&votes)) {
                if votes == Votes::Quorum {
                    positions.add(transfer.banks, transfer.amount);
                    self.payments.push(id)?;
                }
                self.changes.push(Change::Voted(transfer.issued_at, id, votes))?;
            }
        }
        Ok(positions)
    }

    /// Returns whose notices had named the payment before these, unless a receipt has settled it.
    fn add_notices(&self, id: PaymentId, new: ValidatorSet) -> Result<Option<ValidatorSet>, Error> {
        let Notices::From(before) = self.register.notices(&id)? else { return Ok(None) };
        if !(new - before).is_empty() {
            self.changes.push(Change::Lost(id, Notices::From(before | new)))?;
        }
        Ok(Some(before))
    }

    /// A payment whose votes were lost is not on its way into any cut, and those that are left may be too few to give its age.
    fn ask_if_overdue(
        &self,
        watch: Watch,
        votes: &Votes,
        deadline: Option<Timestamp>,
        is_lost: bool,
        hangs_on: HangsOn,
    ) -> Result<(), Error> {
        let quorum = self.network.quorum();
        // Under a cut-off, a log whose time has leapt ends before the leap, and says nothing of how long anyone has waited.
        let now = self.cut_off.map_or_else(|| quorum.past_perfect(&self.heads), |cut_off| cut_off.time);
        let waited = |votes| now.since(quorum.sway(votes, &self.heads).min);
        let last_vote = match (deadline, watch.transfer.filter(|it| it.kind == Kind::Cancel)) {
            (Some(deadline), _) => deadline,
            (None, Some(cancel)) => self.register.deadline(&cancel)?,
            (None, None) => Timestamp(u64::MAX),
        };
        let is_overdue =
            is_lost || !matches!(votes, Votes::Short(votes) if waited(&votes.first_yeses) < OVERDUE_AFTER);
        match votes {
            _ if hangs_on == HangsOn::Loss => {
                self.open.push(watch.id).and_then(|()| self.overdue.push(watch))
            }
            Votes::Short(votes)
                if self.cut_off.is_some_and(|it| it.leaves_open(quorum, &votes.tally, last_vote)) =>
            {
                if watch.transfer.is_some_and(|it| it.kind == Kind::Cancel) {
                    self.cancels.lock().push(OpenCancel {
                        id: watch.id,
                        votes: votes.clone(),
                        deadline: last_vote,
                    });
                }
                self.open.push(watch.id).and_then(|()| self.overdue.push(watch))
            }
            _ if hangs_on == HangsOn::Leap || (is_overdue && watch.due <= self.register.next_number()) => {
                self.overdue.push(watch)
            }
            _ => Ok(()),
        }
    }
}

impl News {
    fn next(quorum: Quorum, shard: &mut Merge<Claim>) -> Result<Option<Self>, Error> {
        let Some(first) = shard.next().transpose()? else { return Ok(None) };
        let (id, votes, lost_by) =
            (*first.id(), Votes::Unproven(Gathered::default()), ValidatorSet::default());
        let (mut news, mut next) =
            (Self { id, transfer: None, votes, lost_by, watch: None, deadline: None }, Some(first));
        while let Some(claim) = next {
            match claim {
                Claim::Voted(transfer, more) => {
                    (news.transfer, news.votes) =
                        (Some(transfer), merged(quorum, transfer.kind, news.votes, &more));
                }
                Claim::Deadline(_, deadline) => news.deadline = Some(deadline),
                Claim::Lost(_, validator) => _ = news.lost_by.insert(validator),
                Claim::Due(watch) => {
                    (news.transfer, news.watch) = (news.transfer.or(watch.transfer), Some(*watch));
                }
            }
            next = shard.next_if(|next| *next.id() == id)?;
        }
        Ok(Some(news))
    }
}

/// Gives the votes on each payment of a bundle. Stamps that say the same are counted together.
fn gatherer(quorum: Quorum, stamped: &Stamped) -> impl Fn(u16) -> Gathered {
    let mut alike = foldhash::HashMap::<_, ValidatorSet>::default();
    for run in stamped.casts.chunk_by(|a, b| a.ballot == b.ballot) {
        let ballot = &run[0].ballot;
        *alike.entry((ballot.round(), ballot.exclusions(), ballot.noes())).or_default() |=
            run.iter().map(|cast| cast.validator).collect();
    }
    let mut stampers = BTreeMap::<Round, ValidatorSet>::new();
    alike.iter().for_each(|((round, ..), &voters)| *stampers.entry(*round).or_default() |= voters);
    // Every round stays in the register for ever, so liars alone may not add any that they like.
    alike.retain(|(round, ..), _| *round < USUAL_ROUNDS || stampers[round].len() > quorum.byzantine());
    move |index| {
        let mut tally = Tally::default();
        for (&(round, exclusions, noes), &voters) in &alike {
            if !exclusions.contains(index.into()) {
                tally.add(round, Choice::Yes, voters);
            } else if noes.contains(index.into()) {
                tally.add(round, Choice::No, voters);
            }
        }
        Gathered { tally, first_yeses: stamped.first_yeses(quorum.validators(), index) }
    }
}

fn counted(quorum: Quorum, kind: Kind, votes: Gathered) -> Votes {
    if votes.tally.standing(quorum, kind).fate == Fate::Confirmed {
        Votes::Quorum
    } else {
        Votes::Short(votes)
    }
}

/// A validator that votes twice in a round counts once.
fn merged(quorum: Quorum, kind: Kind, votes: Votes, more: &Votes) -> Votes {
    let is_unproven = matches!((&votes, more), (Votes::Unproven(_), Votes::Unproven(_)));
    let (Votes::Short(mut votes) | Votes::Unproven(mut votes), Votes::Short(more) | Votes::Unproven(more)) =
        (votes, more)
    else {
        return Votes::Quorum;
    };
    votes.first_yeses.resize(quorum.validators(), None);
    for (first, other) in votes.first_yeses.iter_mut().zip(&more.first_yeses) {
        *first = first.iter().chain(other).min().copied();
    }
    for round in more.tally.counts().map(|count| count.round) {
        for choice in [Choice::No, Choice::Yes] {
            votes.tally.add(round, choice, more.tally.voters(round, choice));
        }
    }
    if is_unproven { Votes::Unproven(votes) } else { counted(quorum, kind, votes) }
}

impl Claim {
    fn id(&self) -> &PaymentId {
        match self {
            Self::Voted(Transfer { id, .. }, _) | Self::Deadline(id, _) | Self::Lost(id, _) => id,
            Self::Due(watch) => &watch.id,
        }
    }
}

impl Item for Claim {
    fn shard(&self) -> u8 {
        self.id().shard()
    }

    fn key(&self) -> impl Ord {
        self.id()
    }

    fn heap_bytes(&self) -> usize {
        if let Self::Voted(_, votes) = self { votes.heap_bytes() } else { 0 }
    }
}

impl Item for PaymentId {
    const BUFFER_BYTES: usize = 2 << 20;

    fn shard(&self) -> u8 {
        self.0[0]
    }

    fn key(&self) -> impl Ord {
        self
    }
}
