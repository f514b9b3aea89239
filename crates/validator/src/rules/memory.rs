//! All that a validator knows of its own past, and the rule for stamping that rests on it.
//!
//! It is a function of the log alone. Whatever was decided for an entry that never reached a disk is
//! forgotten with the process, which is safe because nobody was told.

use std::sync::Arc;

use bytes::Bytes;
use tallyline_chain::{Error, Head, History};
use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{Exclusions, MAX_ISSUED_AHEAD, SealHeader, Sequence, Stamp, Timestamp, ValidBundle};

use super::ahead::in_order;
use super::checkpoint::Checkpoint;
use super::claims::{Claim, Payload};
use super::ranges::{Ranges, Rebuilding, Salt, Slice};
use super::recent::{Logged, Recent, STAMP_WEIGHT};
use super::{Identity, Pace};

/// However quiet the network was, a restart looks no further back than this for recent payments.
const MAX_RECENT_ENTRIES: u64 = 50_000;

/// The ranges, the recent stamps and the checkpoint's progress, as of the newest entry.
pub struct Memory {
    /// The newest entry's header.
    pub(super) tip: SealHeader,
    salt: Salt,
    ranges: Ranges,
    pub(super) recent: Recent,
    checkpoint: Checkpoint,
}

/// What became of one bundle's payments.
pub(super) struct Outcome {
    pub(super) stamp: Option<Arc<Logged>>,
    /// The payments that the stamp votes for.
    pub(super) claims: Vec<Claim>,
    pub(super) earlier: Vec<Arc<Logged>>,
    pub(super) refusals: Vec<(u16, Refusal)>,
}

/// An entry that has been read and decoded, which is the part of replaying that needs no state.
struct Decoded {
    head: Head,
    claims: Vec<Vec<Claim>>,
    slices: Vec<Slice>,
}

impl Memory {
    /// Rebuilds the memory from a log that has been reconciled with the witness's.
    pub fn replay(identity: &Identity, pace: &Pace, history: &History) -> Result<Self, Error> {
        let newest = history.newest()?.expect("a reconciled log is never empty");
        let (shards, table) = (1 << pace.shard_bits, Ranges::new(pace.shard_bits, pace.most_holes));
        let mut ranges = Rebuilding::new(
            table.with_quota(pace.ranges_a_bank),
            newest.replay_from > Sequence(0),
            pace.replay_threads,
        );
        let mut checkpoint = Checkpoint::new(shards, pace.checkpoint_cycle_bytes);
        let mut recent = Recent::new(pace.recent_payments, history.first());
        let recent_from = recent_from(history, pace.recent_payments)?;
        let read = |sequence| match decode(history, Sequence(sequence), shards) {
            // Before the checkpoint it would only have told which payments are recent.
            Err(error) if error.damaged().is_some() && sequence < newest.replay_from.0 => Ok(None),
            entry => entry.map(Some),
        };
        let take = |entry| {
            let Some(Decoded { head: Head { header, stamps, .. }, claims, slices }) = entry else { return };
            for (stamp, claims) in stamps.into_iter().zip(claims) {
                if header.sequence >= recent_from {
                    recent.insert(&Logged::new(stamp, header.sequence, header.timestamp), &claims);
                }
                claims
                    .iter()
                    .for_each(|claim| ranges.handle_claim(claim.account, claim.floor, claim.range()));
            }
            for slice in slices {
                checkpoint.mark(slice.number, header.sequence);
                ranges.handle_slice(slice);
            }
        };
        in_order(newest.replay_from.min(recent_from).0..history.next().0, pace.replay_threads, read, take)?;
        let ranges = ranges.finish().ok_or(Error::Foreign(newest.header.sequence))?;
        Ok(Self { tip: newest.header, salt: Salt::new(&identity.key), ranges, recent, checkpoint })
    }

    /// The number of accounts with any stamped range.
    pub fn accounts(&self) -> usize {
        self.ranges.accounts()
    }

    /// How much of its quota the bank with the most ranges has used, in hundredths.
    pub fn quota_used_percent(&self) -> usize {
        self.ranges.quota_used_percent()
    }

    /// The holes of the accounts that have more than 32 ranges.
    pub fn busy_holes(&self) -> usize {
        self.ranges.busy_holes()
    }

    /// Stamps each payment of the bundle whose money is still free.
    pub(super) fn stamp(
        &mut self,
        bundle: &ValidBundle,
        sequence: Sequence,
        timestamp: Timestamp,
    ) -> Outcome {
        let claims = Vec::with_capacity(bundle.ids().len());
        let mut outcome = Outcome { stamp: None, claims, earlier: Vec::new(), refusals: Vec::new() };
        let mut exclusions = Exclusions::default();
        let keys: Vec<_> =
            bundle.payments().iter().map(|payment| self.salt.key(&payment.terms.payer)).collect();
        self.ranges.warm(keys.iter().copied());
        for (index, (payment, id)) in bundle.payments().iter().zip(bundle.ids()).enumerate() {
            let terms = &payment.terms;
            let claimed = if let Some(refusal) = bundle.bank_refusal(index) {
                Err(Refusal::Bank(refusal))
            } else if terms.issued_at > timestamp + MAX_ISSUED_AHEAD {
                Err(Refusal::Early)
            } else {
                self.ranges.claim(keys[index], terms)
            };
            let Err(refusal) = claimed else {
                outcome.claims.push(Claim::new(*id, keys[index], terms));
                continue;
            };
            exclusions.insert(index);
            match self.recent.find(id, bundle.root()) {
                Some(original) if outcome.earlier.iter().rev().any(|known| Arc::ptr_eq(known, original)) => {}
                Some(original) => outcome.earlier.push(original.clone()),
                None => outcome.refusals.push((index as u16, refusal)),
            }
        }
        if !outcome.claims.is_empty() {
            let logged = Logged::new(
                Stamp { bundle: bundle.root(), ballot: tallyline_protocol::Positions::into(exclusions) },
                sequence,
                timestamp,
            );
            self.recent.insert(&logged, &outcome.claims);
            outcome.stamp = Some(logged);
        }
        outcome
    }

    /// The payload of the entry `sequence`, with the checkpoint's share, and where a replay would then start.
    pub(super) fn payload(&mut self, sequence: Sequence, claims: &[Vec<Claim>]) -> (Bytes, Sequence) {
        let payload =
            Payload::encode(claims, |bytes| self.checkpoint.slices_due(&self.ranges, sequence, bytes));
        (payload, self.checkpoint.replay_from())
    }
}

/// The oldest entry whose payments still count as recent.
fn recent_from(history: &History, payments: usize) -> Result<Sequence, Error> {
    let mut from = history.next();
    let oldest = history.first().0.max(from.0.saturating_sub(MAX_RECENT_ENTRIES));
    let mut weight = 0;
    while from.0 > oldest && weight < payments {
        from = Sequence(from.0 - 1);
        let head = history.head_if_whole(from)?;
        weight += head.map_or(0, |head| head.payments as usize + STAMP_WEIGHT * head.stamps.len());
    }
    Ok(from)
}

fn decode(history: &History, sequence: Sequence, shards: usize) -> Result<Decoded, Error> {
    let entry = history.entry(sequence)?;
    let Payload { claims, slices } = Payload::decode(&entry)?;
    let slices = Slice::decode_all(slices, shards).ok_or(Error::Foreign(sequence))?;
    Ok(Decoded { head: entry.head, claims, slices })
}
