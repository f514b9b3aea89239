//! All that a validator knows of its own past, and the ballots on whole bundles that rest on it.
//!
//! It is a function of the log alone. Whatever was decided for an entry that never reached a disk is
//! forgotten with the process, which is safe because nobody was told.

use std::sync::Arc;

use bytes::Bytes;
use tallyline_chain::{Cast, Error, Head, History, Kept, Payload, Salt, precedes_every_vote};
use tallyline_protocol::wire::{self, Refusal};
use tallyline_protocol::{
    Amount, Ballot, BankIndex, BankRefusal, Bucket, Choice, Positions, PublicKey, Round, SealHeader,
    Sequence, Stamp, Timestamp,
};

use super::absence::accounted_to;
use super::ahead::in_order;
use super::checking::{Checked, Purpose};
use super::checkpoint::Checkpoint;
use super::log_budget::LogBudget;
use super::outflows::Outflows;
use super::ranges::{Ranges, Rebuilding, Search, Slice, WARMED};
use super::recent::{self, Logged, Recent};
use super::voting::{Asked, Case, Facts};
use super::{Identity, Pace};

/// However quiet the network was, a restart looks no further back than this for recent payments.
const MAX_RECENT_ENTRIES: u64 = 50_000;

/// The ranges, the banks' outflows, the recent stamps and the checkpoint's progress, as of the newest entry.
pub struct Memory {
    /// The newest entry's header.
    pub(super) tip: SealHeader,
    /// Where the gap of this start begins.
    pub(super) accounted_to: Timestamp,
    salt: Salt,
    ranges: Ranges,
    outflows: Outflows,
    pub(super) recent: Recent,
    checkpoint: Checkpoint,
}

/// What became of one bundle's payments.
#[derive(Default)]
pub(super) struct Outcome {
    pub(super) stamp: Option<Arc<Logged>>,
    /// What that stamp adds to the table.
    pub(super) casts: Vec<Cast>,
    /// In place of a stamp for the log, one with only noes.
    pub(super) unlogged: Option<Stamp>,
    pub(super) earlier: Vec<Arc<Logged>>,
    pub(super) refusals: Vec<(u16, Refusal)>,
}

/// An entry that has been read and decoded, which is the part of replaying that needs no state.
struct Decoded {
    head: Head,
    casts: Vec<Vec<Cast>>,
    slices: Vec<Slice>,
    buckets: Vec<(BankIndex, Bucket)>,
}

impl Memory {
    /// The number of the next entry to be made.
    pub fn next(&self) -> Sequence {
        self.tip.sequence.next()
    }

    /// Rebuilds the memory from a log that has been reconciled with the witness's.
    pub fn replay(identity: &Identity, pace: &Pace, history: &History) -> Result<Self, Error> {
        let newest = history.newest()?.expect("a reconciled log is never empty");
        // The table is empty where the log begins, and where format 1 ends. Any other start is that of a checkpoint.
        let is_empty_at = |sequence| history.entry(sequence).map(|entry| precedes_every_vote(&entry));
        let (start, is_checkpoint) = match newest.replay_from {
            _ if is_empty_at(newest.header.sequence)? => (newest.header.sequence, false),
            start => (start, start > Sequence(0) && !is_empty_at(start)?),
        };
        let (shards, table) = (1 << pace.shard_bits, Ranges::new(pace.shard_bits, pace.most_holes));
        let mut ranges = Rebuilding::new(
            table.with_quotas(pace.ranges_a_bank, pace.later_votes),
            is_checkpoint,
            pace.replay_threads,
        );
        let mut checkpoint = Checkpoint::new(shards, pace.checkpoint_cycle_bytes, start);
        let mut recent = Recent::new(pace.recent_payments, history.first());
        let recent_from = recent_from(history, pace.recent_payments, newest.header.timestamp)?;
        let read = |sequence| match decode(history, Sequence(sequence), shards) {
            // A damaged entry before the checkpoint is skipped, since it would only have told which payments are recent.
            Err(error) if error.damaged().is_some() && sequence < start.0 => Ok(None),
            entry => entry.map(Some),
        };
        let mut outflows = Outflows::default();
        let take = |entry| {
            let Some(Decoded { head: Head { header, stamps, .. }, casts, slices, buckets }) = entry else {
                return;
            };
            outflows.handle_logged(buckets);
            // How far before `start` a replay looks differs from one run to the next. So the table must take nothing from there, or a
            // log that an earlier holder has crafted could give a table that loses ranges, and a yes could follow a no.
            let is_for_table = header.sequence >= start;
            for (stamp, casts) in stamps.into_iter().zip(casts) {
                if header.sequence >= recent_from && !identity.has_inherited(&header) {
                    recent.insert(&Logged::new(stamp, header.sequence, header.timestamp), &casts);
                }
                let kept = casts.into_iter().filter(|_| is_for_table);
                kept.for_each(|cast| ranges.handle_vote(cast.account, cast.vote));
            }
            for slice in slices.into_iter().filter(|_| is_for_table) {
                checkpoint.mark(slice.number, header.sequence);
                ranges.handle_slice(slice);
            }
        };
        in_order(start.min(recent_from).0..history.next().0, pace.replay_threads, read, take)?;
        let ranges = ranges.finish().ok_or(Error::Foreign(newest.header.sequence))?;
        let accounted_to = accounted_to(history, &newest.header)?;
        Ok(Self {
            tip: newest.header,
            accounted_to,
            salt: identity.salt,
            ranges,
            outflows,
            recent,
            checkpoint,
        })
    }

    /// The number of accounts with any stamped range.
    pub fn accounts(&self) -> usize {
        self.ranges.accounts()
    }

    /// How much of its quota the bank with the most ranges has used, in hundredths.
    pub fn quota_used_percent(&self) -> usize {
        self.ranges.quota_used_percent()
    }

    /// How much of its limit on outflow a bank has used, in hundredths.
    pub fn outflow_used_percent(&self, bank: BankIndex, limit: Amount) -> u64 {
        self.outflows.bucket(bank).used_percent(limit, self.tip.timestamp)
    }

    /// The holes of the accounts that have more than 32 ranges.
    pub fn busy_holes(&self) -> usize {
        self.ranges.busy_holes()
    }

    /// How many votes of later rounds are kept.
    pub fn later_votes(&self) -> usize {
        self.ranges.later_votes()
    }

    /// How much is used of the fullest quota for those, in hundredths.
    pub fn later_quota_used_percent(&self) -> usize {
        self.ranges.later_quota_used_percent()
    }

    /// Votes on a bundle in the entry `sequence`, and decides whether that goes into the log.
    pub(super) fn vote(
        &mut self,
        checked @ Checked { bundle, purpose, .. }: &Checked,
        budget: &mut LogBudget,
        sequence: Sequence,
        now: Timestamp,
    ) -> Outcome {
        let (archive, (ballot, mut outcome)) = match *purpose {
            Purpose::FirstRound { archive, ref by_bank } => {
                (archive, self.first_round(checked, by_bank, now))
            }
            Purpose::LaterRound { archive, round, ref asked } if budget.has_room(archive, round) => {
                (Some(archive), self.later_round(checked, round, archive, asked, now))
            }
            Purpose::LaterRound { ref asked, .. } => {
                let refuse =
                    |(index, asked): (u16, &Option<Asked>)| asked.map(|_| (index, Refusal::ProposalQuota));
                return Outcome {
                    refusals: (0..).zip(asked).filter_map(refuse).collect(),
                    ..Outcome::default()
                };
            }
        };
        if (0..bundle.ids().len()).all(|index| ballot.choice(index).is_none()) {
            return outcome;
        }
        let (round, bytes) = (ballot.round(), bundle.body().0.len() + ballot.bytes());
        let stamp = Stamp { bundle: bundle.root(), ballot };
        match archive {
            _ if round == Round::FIRST && !outcome.casts.is_empty() => budget.handle_yeses(bytes),
            Some(_) if outcome.casts.is_empty() && self.cite(&stamp, &mut outcome) => return outcome,
            Some(archive) if budget.has_room(archive, round) => budget.charge(archive, round, bytes),
            _ => return Outcome { unlogged: Some(stamp), ..outcome },
        }
        let logged = Logged::new(stamp, sequence, now);
        self.recent.insert(&logged, &outcome.casts);
        Outcome { stamp: Some(logged), ..outcome }
    }

    /// Answers with an earlier stamp that says all that `stamp` does, if the log has one.
    fn cite(&self, stamp: &Stamp, outcome: &mut Outcome) -> bool {
        let has_the_noes = |logged: &Arc<Logged>| {
            logged.stamp.bundle == stamp.bundle
                && stamp
                    .ballot
                    .noes()
                    .iter()
                    .all(|index| logged.stamp.ballot.choice(index) == Some(Choice::No))
        };
        outcome.earlier.iter().any(has_the_noes)
            || self.recent.find_stamp(stamp).inspect(|&logged| outcome.earlier.push(logged.clone())).is_some()
    }

    fn first_round(
        &mut self,
        checked @ Checked { bundle, .. }: &Checked,
        by_bank: &Positions,
        now: Timestamp,
    ) -> (Ballot, Outcome) {
        let casts = Vec::with_capacity(bundle.ids().len());
        let (mut ballot, mut outcome) = (Ballot::default(), Outcome { casts, ..Outcome::default() });
        let all = checked.facts(&self.salt);
        for (index, (facts, &id)) in all.iter().zip(bundle.ids()).enumerate() {
            self.warm(all, index);
            let (key, case) = (facts.key, Case { ranges: &self.ranges, id, facts, now });
            let mut vote = case.first_round(bundle.bank_refusal(index), by_bank.contains(index));
            if let (Ok(Some(yes)), Some(limit)) = (&vote, checked.limit(index))
                && !self.outflows.take(key.bank(), yes.claim.range.amount(), limit, now)
            {
                vote = Err(Refusal::Bank(BankRefusal::OverLimit));
            }
            match vote {
                Ok(Some(yes)) => self.keep(Cast { id, account: key, vote: Kept::Yes(yes) }, &mut outcome),
                Ok(None) => ballot.say_no(index),
                Err(refusal) => {
                    ballot.abstain(index);
                    match self.recent.find(&id, bundle.root()) {
                        Some(stamp)
                            if outcome.earlier.iter().rev().any(|known| Arc::ptr_eq(known, stamp)) => {}
                        Some(stamp) => outcome.earlier.push(stamp.clone()),
                        None => outcome.refusals.push((index as u16, refusal)),
                    }
                }
            }
        }
        (ballot, outcome)
    }

    /// Votes on a proposal. A vote that was cast in this round before is repeated, whatever is asked now.
    fn later_round(
        &mut self,
        checked @ Checked { bundle, .. }: &Checked,
        round: Round,
        archive: u16,
        asked: &[Option<Asked>],
        now: Timestamp,
    ) -> (Ballot, Outcome) {
        let (mut ballot, mut outcome, mut search) =
            (Ballot::new(round), Outcome::default(), Search::default());
        let all = checked.facts(&self.salt);
        for (index, (facts, asked)) in all.iter().zip(asked).enumerate() {
            self.warm(all, index);
            let Some(asked) = asked else {
                ballot.abstain(index);
                continue;
            };
            let (key, case) = (facts.key, Case { ranges: &self.ranges, id: bundle.ids()[index], facts, now });
            let vote = match case.vote_in(round) {
                _ if ballot.is_full() => Err(Refusal::BallotFull),
                Some(first_yes) => Ok(first_yes),
                None => case.later_round(round, archive, asked, &mut search).map(|vote| {
                    self.keep(
                        Cast { id: vote.id, account: key, vote: Kept::Later(Box::new(vote)) },
                        &mut outcome,
                    );
                    vote.yes.map(|(_, first_yes)| first_yes)
                }),
            };
            match vote {
                Ok(Some(first_yes)) => ballot.date_yes(index, first_yes),
                Ok(None) => ballot.say_no(index),
                Err(refusal) => {
                    ballot.abstain(index);
                    outcome.refusals.push((index as u16, refusal));
                }
            }
        }
        (ballot, outcome)
    }

    /// Brings the next few accounts into the processor's cache, if those brought before end at `index`.
    fn warm(&self, facts: &[Facts], index: usize) {
        if index.is_multiple_of(WARMED) {
            // Another core wrote the facts, so they are fetched too.
            self.ranges
                .warm(facts[index..].iter().take(WARMED).map(|&facts| std::hint::black_box(facts).key));
        }
    }

    fn keep(&mut self, cast: Cast, outcome: &mut Outcome) {
        self.ranges.keep(cast.account, &cast.vote);
        outcome.casts.push(cast);
    }

    /// The votes that a bundle has just been given, as the log holds them.
    pub(super) fn encode(&self, checked: &Checked, casts: &[Cast]) -> Bytes {
        if matches!(checked.purpose, Purpose::FirstRound { .. }) && casts.len() == checked.bundle.ids().len()
        {
            let prepared = checked.all_yeses(&self.salt);
            debug_assert_eq!(*prepared, wire::encode(casts));
            return prepared.clone();
        }
        wire::encode(casts)
    }

    /// The payload of the entry `sequence`, with the checkpoint's share, and where a replay would then start.
    pub(super) fn payload(
        &mut self,
        sequence: Sequence,
        casts: &[Bytes],
        excused: &[PublicKey],
    ) -> (Bytes, Sequence) {
        let payload = Payload::encode(casts, excused, |bytes| {
            let slices = self.checkpoint.slices_due(&self.ranges, sequence, bytes);
            (slices, self.outflows.poll_logged(self.checkpoint.begins_cycle(sequence), self.tip.timestamp))
        });
        (payload, self.checkpoint.replay_from())
    }
}

#[cfg(test)]
mod start_time;

/// The oldest entry whose payments still count as recent.
fn recent_from(history: &History, payments: usize, now: Timestamp) -> Result<Sequence, Error> {
    let mut from = history.next();
    let oldest = history.first().0.max(from.0.saturating_sub(MAX_RECENT_ENTRIES));
    let (mut weight, mut is_young) = (0, true);
    while from.0 > oldest && weight < payments && (is_young || weight < recent::LEAST_PAYMENTS) {
        from = Sequence(from.0 - 1);
        let head = history.head_if_whole(from)?;
        is_young = head.as_ref().is_none_or(|head| recent::is_young(head.header.timestamp, now));
        weight += head
            .map_or(0, |head| head.payments as usize + head.stamps.iter().map(recent::weight).sum::<usize>());
    }
    Ok(from)
}

fn decode(history: &History, sequence: Sequence, shards: usize) -> Result<Decoded, Error> {
    let entry = history.entry(sequence)?;
    let Payload { casts, slices, buckets, .. } = Payload::decode(&entry)?;
    let slices = Slice::decode_all(slices, shards).ok_or(Error::Foreign(sequence))?;
    Ok(Decoded { head: entry.head, casts, slices, buckets })
}
