//! All that a validator knows of its own past, and the rule for stamping that rests on it.
//!
//! It is a function of the log alone. Whatever was decided for an entry that never reached a disk is
//! forgotten with the process, which is safe because nobody was told.

use std::sync::Arc;

use tallyline_chain::{Entry, Error, History};
use tallyline_protocol::wire::Refusal;
use tallyline_protocol::{
    Exclusions, MAX_ISSUED_AHEAD, PaymentId, SealHeader, Sequence, Stamp, Timestamp, ValidBundle,
};

use super::ahead::in_order;
use super::checkpoint::Checkpoint;
use super::ranges::{Claim, Ranges, Rebuilding, Salt, Slice};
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
    recent: Recent,
    checkpoint: Checkpoint,
}

/// What became of one bundle's payments.
pub(super) struct Outcome {
    pub(super) stamp: Option<Arc<Logged>>,
    pub(super) earlier: Vec<Arc<Logged>>,
    pub(super) refusals: Vec<(u16, Refusal)>,
}

/// An entry decoded and hashed, which is the part of replaying that needs no state.
#[derive(Default)]
struct Digested {
    sequence: Sequence,
    claims: Vec<Claim>,
    recent: Vec<(Arc<Logged>, Vec<PaymentId>)>,
    slices: Vec<Slice>,
}

impl Memory {
    /// Rebuilds the memory from a log that has been reconciled with the witness's.
    pub fn replay(identity: &Identity, pace: &Pace, history: &History) -> Result<Self, Error> {
        let newest = history.newest()?.expect("a reconciled log is never empty");
        let mut ranges = Rebuilding::new(Ranges::new(pace.shard_bits, pace.most_holes));
        let mut checkpoint = Checkpoint::new(1 << pace.shard_bits, pace.checkpoint_cycle_bytes);
        let (salt, mut recent) = (Salt::new(&identity.key), Recent::new(pace.recent_payments));
        let recent_from = recent_from(history, pace.recent_payments)?;
        let read = |sequence| {
            let sequence = Sequence(sequence);
            let entry = match history.entry(sequence) {
                // Before the checkpoint it would only have told which payments are recent.
                Err(error) if error.damaged().is_some() && sequence < newest.replay_from => {
                    return Ok(Digested { sequence, ..Digested::default() });
                }
                entry => entry?,
            };
            digest(identity, pace, salt, &entry, sequence >= recent_from).ok_or(Error::Foreign(sequence))
        };
        let take = |entry: Digested| {
            entry.recent.iter().for_each(|(logged, ids)| recent.insert(logged, ids));
            entry.claims.into_iter().for_each(|claim| ranges.handle_claim(claim));
            for slice in entry.slices {
                checkpoint.restore(entry.sequence, &slice);
                ranges.handle_slice(slice);
            }
        };
        in_order(newest.replay_from.min(recent_from).0..history.next().0, pace.replay_threads, read, take)?;
        checkpoint.finish_replay(newest.replay_from);
        Ok(Self { tip: newest.header, salt, ranges: ranges.finish(pace.replay_threads), recent, checkpoint })
    }

    /// The number of accounts with any stamped range.
    pub fn accounts(&self) -> usize {
        self.ranges.accounts()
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
        let mut outcome = Outcome { stamp: None, earlier: Vec::new(), refusals: Vec::new() };
        let (mut exclusions, mut stamped) = (Exclusions::default(), false);
        let keys: Vec<_> =
            bundle.payments().iter().map(|payment| self.salt.key(&payment.terms.payer)).collect();
        self.ranges.warm(keys.iter().copied());
        for (index, (payment, id)) in bundle.payments().iter().zip(bundle.ids()).enumerate() {
            let terms = &payment.terms;
            let claimed = if terms.issued_at > timestamp + MAX_ISSUED_AHEAD {
                Err(Refusal::Early)
            } else {
                self.ranges.claim(keys[index], terms)
            };
            let Err(refusal) = claimed else {
                stamped = true;
                continue;
            };
            exclusions.insert(index);
            match self.recent.find(id) {
                Some(original) if outcome.earlier.iter().rev().any(|known| Arc::ptr_eq(known, original)) => {}
                Some(original) => outcome.earlier.push(original.clone()),
                None => outcome.refusals.push((index as u16, refusal)),
            }
        }
        if stamped {
            let logged = Logged::new(Stamp { bundle: bundle.root(), exclusions }, sequence, timestamp);
            self.recent.insert(&logged, bundle.ids());
            outcome.stamp = Some(logged);
        }
        outcome
    }

    /// Adds the checkpoint's share to an entry's payload, and returns where a replay would then start.
    pub(super) fn checkpoint(&mut self, sequence: Sequence, payload: &mut Vec<u8>) -> Sequence {
        self.checkpoint.append_slices(&self.ranges, sequence, payload);
        self.checkpoint.replay_from()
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
        weight += head.map_or(0, |head| head.payments() + STAMP_WEIGHT * head.stamps.len());
    }
    Ok(from)
}

fn digest(identity: &Identity, pace: &Pace, salt: Salt, entry: &Entry, is_recent: bool) -> Option<Digested> {
    let SealHeader { sequence, timestamp, .. } = entry.head.header;
    let (mut claims, mut recent) = (Vec::with_capacity(entry.head.payments()), Vec::new());
    for (stamp, body) in entry.bodies() {
        let payments = body.payments().ok()?;
        let stamped = payments.iter().enumerate().filter(|(index, _)| !stamp.exclusions.contains(*index));
        claims.extend(
            stamped.map(|(_, paid)| (salt.key(&paid.terms.payer), paid.terms.floor, paid.terms.range())),
        );
        if is_recent {
            let ids = payments.iter().map(|payment| payment.id(&identity.network)).collect();
            recent.push((Logged::new(stamp.clone(), sequence, timestamp), ids));
        }
    }
    Some(Digested {
        sequence,
        claims,
        recent,
        slices: Slice::decode_all(entry.slices(), 1 << pace.shard_bits)?,
    })
}
