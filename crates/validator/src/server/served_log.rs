//! The published log, as readers see it: the last second or so from memory, and the rest from disk.
//!
//! The disk also holds entries that the witness has not acknowledged, so every read here stops at the newest
//! publication. Readers pull at their own pace, and the validator keeps nothing for one that falls behind.

use std::collections::VecDeque;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::RwLock;
use tallyline_chain::{Entry, Head, History, Scrubber};
use tallyline_protocol::wire::{self, FromValidator, Start};
use tallyline_protocol::{Body, Bundle, BundleRoot, LossNotice, Record, SealOrVote, Sequence, Timestamp};
use tokio::sync::{Semaphore, oneshot, watch};

use super::handover::Inherited;
use crate::rules::{Amnesia, Identity, Shortage, check_shown, lacks_retired_seal, loss_notice};

type Result<T> = std::result::Result<T, tallyline_chain::Error>;

/// The tail has the bodies of this long, within these bounds. Readers ask for a body a round trip after its record, and again
/// elsewhere within a second.
const TAIL_TIME: Duration = Duration::from_millis(1500);
const TAIL_BYTES: RangeInclusive<usize> = 48 << 20..=512 << 20;
const TAIL_ENTRIES: usize = 1024;

/// How many records one read returns.
const RECORDS_A_READ: u64 = 128;

/// After a stranger's read, the next waits this many times as long as it took. So strangers get a quarter of one
/// thread's time at the disk, and the busier that payments keep the machine, the fewer reads that is.
const STRANGERS_REST: u32 = 3;
/// A read that took very long was stalled and not costly, so the wait after it is capped.
const LONGEST_REST: Duration = Duration::from_millis(100);

/// Reads from disk are limited, so that strangers cannot take the archives' share or the writer's.
#[derive(Clone, Copy)]
pub(super) enum ClientKind {
    Listed,
    Stranger,
}

pub(super) struct ServedLog {
    pub(super) identity: Identity,
    pub(super) scrubber: Arc<Scrubber>,
    pub(super) history: History,
    pub(super) inherited: Arc<Inherited>,
    tail: RwLock<Tail>,
    published: watch::Sender<Sequence>,
    /// The entries that only one copy holds, for lack of room. An earlier run may have signed them, but this one cannot serve them.
    unserved: Range<Sequence>,
    reads: [Arc<Semaphore>; 2],
}

#[derive(Default)]
struct Tail {
    /// The bodies of consecutive entries up to the newest publication, each with its record as a ready frame.
    entries: VecDeque<(Arc<Bodies>, Bytes)>,
    bytes: usize,
}

/// The bodies that the validator has of one entry's stamps.
pub(super) struct Bodies {
    pub(super) sequence: Sequence,
    timestamp: Timestamp,
    held: Vec<(BundleRoot, Body)>,
    /// Whether they have rotted on both disks.
    pub(super) are_lost: bool,
}

impl Bodies {
    fn new(head: &Head, bodies: Vec<Body>) -> Arc<Self> {
        let are_lost = bodies.len() < head.stamps.len();
        let held = head.stamps.iter().map(|stamp| stamp.bundle).zip(bodies).collect();
        Arc::new(Self { sequence: head.header.sequence, timestamp: head.header.timestamp, held, are_lost })
    }

    pub(super) fn get(&self, root: BundleRoot) -> Option<Body> {
        self.held.iter().find(|(held, _)| *held == root).map(|(_, body)| body.clone())
    }

    fn bytes(&self) -> usize {
        self.held.iter().map(|(_, body)| body.0.len()).sum()
    }
}

fn frame(record: Record) -> Bytes {
    wire::encode(&FromValidator::Record(Box::new(record)))
}

impl Tail {
    fn push(&mut self, bodies: Arc<Bodies>, frame: Bytes) {
        let now = bodies.timestamp;
        self.bytes += bodies.bytes();
        self.entries.push_back((bodies, frame));
        while let Some((oldest, _)) = self.entries.front() {
            let most_bytes =
                if now.since(oldest.timestamp) > TAIL_TIME { TAIL_BYTES.start() } else { TAIL_BYTES.end() };
            if self.bytes <= *most_bytes && self.entries.len() <= TAIL_ENTRIES {
                break;
            }
            self.bytes -= oldest.bytes();
            self.entries.pop_front();
        }
    }

    fn from(&self, sequence: Sequence) -> Option<impl Iterator<Item = &(Arc<Bodies>, Bytes)>> {
        let position = usize::try_from(sequence.0.checked_sub(self.entries.front()?.0.sequence.0)?).ok()?;
        (position < self.entries.len()).then(|| self.entries.range(position..))
    }
}

impl ServedLog {
    /// Serves a log that has just been reconciled, so that all of it may be signed, or all that a `shortage` has left on both disks.
    pub(super) fn new(
        identity: Identity,
        history: History,
        scrubber: Arc<Scrubber>,
        shortage: Option<Shortage>,
        inherited: Inherited,
    ) -> Self {
        let unserved = shortage.map_or(history.next()..history.next(), |it| it.held_by_both..it.end);
        let (published, reads) =
            (watch::Sender::new(unserved.start), [2, 1].map(Semaphore::new).map(Arc::new));
        Self {
            identity,
            scrubber,
            history,
            inherited: inherited.into(),
            tail: RwLock::default(),
            published,
            unserved,
            reads,
        }
    }

    pub(super) fn first(&self) -> Sequence {
        self.history.first().max(self.inherited.first())
    }

    pub(super) fn published(&self) -> Sequence {
        *self.published.borrow()
    }

    /// No seal from here on has been signed.
    pub(super) fn end(&self) -> Sequence {
        self.published().max(self.unserved.end)
    }

    /// The time of the newest published seal, unless that is damaged.
    pub(super) async fn newest_time(&self) -> Result<Option<Timestamp>> {
        let newest = Sequence(self.published().0 - 1);
        let head = self.read(ClientKind::Listed, move |history| history.head_if_whole(newest)).await?;
        Ok(head.map(|head| head.header.timestamp))
    }

    /// Must come before any answer that has a vote from the entry, or that vote could look like a forgotten one.
    pub(super) fn publish(&self, entry: Entry, record: Record) {
        let (next, frame) = (entry.sequence().next(), frame(record));
        let (bodies, mut tail) = (Bodies::new(&entry.head, entry.bodies), self.tail.write());
        tail.push(bodies, frame);
        // Moved under the lock, so that nobody can hold a seal that is not yet counted as published.
        self.published.send_replace(next);
    }

    /// Finds out whether the validator's key has signed `shown` though its log does not have it.
    pub(super) async fn check_shown(&self, shown: SealOrVote, kind: ClientKind) -> Result<Option<Amnesia>> {
        if self.is_unserved(&shown) {
            return Ok(None);
        }
        let (identity, published) = (self.identity.clone(), self.published());
        self.read(kind, move |history| check_shown(&identity, history, published, &shown)).await
    }

    /// See [`lacks_retired_seal`].
    pub(super) async fn lacks_retired_seal(&self, shown: SealOrVote) -> Result<bool> {
        if self.is_unserved(&shown) {
            return Ok(false);
        }
        let (identity, published) = (self.identity.clone(), self.published());
        self.read(ClientKind::Listed, move |history| {
            lacks_retired_seal(&identity, history, published, &shown)
        })
        .await
    }

    fn is_unserved(&self, shown: &SealOrVote) -> bool {
        self.unserved.contains(match shown {
            SealOrVote::Seal(seal) => &seal.header.sequence,
            SealOrVote::Vote(_, vote) => &vote.sequence,
        })
    }

    pub(super) async fn find(&self, start: Start, kind: ClientKind) -> Result<Sequence> {
        let published = self.published();
        match start {
            Start::At(sequence) => Ok(sequence),
            Start::Newest => Ok(Sequence(published.0 - 1)),
            Start::Before(time) => self.read(kind, move |history| history.last_before(time, published)).await,
        }
    }

    /// Waits until `from` is published, and returns the frames of one or more records starting there.
    pub(super) async fn records(&self, from: Sequence, kind: ClientKind) -> Result<Vec<Bytes>> {
        let published = *self
            .published
            .subscribe()
            .wait_for(|&next| from < next)
            .await
            .expect("the served log has the sender");
        if let Some(entries) = self.tail.read().from(from) {
            return Ok(entries.take(RECORDS_A_READ as usize).map(|(_, frame)| frame.clone()).collect());
        }
        let (identity, inherited) = (self.identity.clone(), self.inherited.clone());
        self.read(kind, move |history| {
            let sign = |sequence| Ok(frame(inherited.record(&identity, history.head(Sequence(sequence))?)?));
            // Only the first record's error is returned. A later record that cannot be read will be the first of the next call.
            let mut frames = (from.0..published.0.min(from.0 + RECORDS_A_READ)).map(sign);
            frames.next().into_iter().chain(frames.take_while(Result::is_ok)).collect()
        })
        .await
    }

    /// An entry's bodies, if it is published and retained.
    pub(super) async fn bodies(&self, sequence: Sequence, kind: ClientKind) -> Result<Option<Arc<Bodies>>> {
        if sequence >= self.published() {
            return Ok(None);
        }
        if let Some((bodies, _)) = self.tail.read().from(sequence).and_then(|mut entries| entries.next()) {
            return Ok(Some(bodies.clone()));
        }
        let read = move |history: &History| {
            Ok(Some(Bodies::new(&history.head(sequence)?, history.bodies(sequence)?)))
        };
        self.unless_gone(self.read(kind, read).await)
    }

    /// One of an entry's bundles. Hashing it is as much work as a read from the disk, and takes the same turns.
    pub(super) async fn bundle(
        &self,
        sequence: Sequence,
        root: BundleRoot,
        kind: ClientKind,
    ) -> Result<Option<Bundle>> {
        let Some(body) = self.bodies(sequence, kind).await?.and_then(|bodies| bodies.get(root)) else {
            return Ok(None);
        };
        let identity = self.identity.clone();
        Ok(self.read(kind, move |_| Bundle::decode(&identity.network, body).ok()).await)
    }

    /// What a published entry says of a bundle whose body is not with it.
    pub(super) async fn loss_notice(
        &self,
        sequence: Sequence,
        root: BundleRoot,
        kind: ClientKind,
    ) -> Result<Option<LossNotice>> {
        let identity = self.identity.clone();
        self.unless_gone(
            self.read(kind, move |history| loss_notice(&identity, history, sequence, root)).await,
        )
    }

    /// If a read has failed for an entry that is pruned, or damaged in both copies, where the log goes on. Either way only
    /// an archive can have it, and a client is told the same.
    pub(super) fn gone_until(&self, error: &tallyline_chain::Error) -> Option<Sequence> {
        if error.is_pruned() { Some(self.first()) } else { self.scrubber.lost_until(error) }
    }

    fn unless_gone<T>(&self, read: Result<Option<T>>) -> Result<Option<T>> {
        read.or_else(|error| self.gone_until(&error).map(|_| None).ok_or(error))
    }

    async fn read<T: Send + 'static>(
        &self,
        kind: ClientKind,
        work: impl FnOnce(&History) -> T + Send + 'static,
    ) -> T {
        let turn = self.reads[kind as usize].clone().acquire_owned().await;
        let (history, (reply, outcome)) = (self.history.clone(), oneshot::channel());
        tokio::task::spawn_blocking(move || {
            // The thread holds the turn until the read ends, since a client that asks for something else does not stop the read.
            let (_turn, began) = (turn, Instant::now());
            let _client_has_moved_on = reply.send(work(&history));
            if let ClientKind::Stranger = kind {
                std::thread::sleep(began.elapsed().saturating_mul(STRANGERS_REST).min(LONGEST_REST));
            }
        });
        match outcome.await {
            Ok(value) => value,
            // The runtime is shutting down, and is about to drop this task too.
            Err(_) => std::future::pending().await,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many entries the tail keeps, if one with so many bytes comes every 5 ms.
    fn kept(bytes: usize) -> usize {
        let (mut tail, held) = (Tail::default(), vec![(BundleRoot([0; 32]), Body(vec![0; bytes].into()))]);
        for number in 0..2000 {
            let (sequence, timestamp) = (Sequence(number), Timestamp(5000 * number));
            tail.push(
                Arc::new(Bodies { sequence, timestamp, held: held.clone(), are_lost: false }),
                Bytes::new(),
            );
        }
        tail.entries.len()
    }

    #[test]
    fn the_tail_outlasts_a_second_at_a_million_payments_a_second_and_is_bounded_beyond() {
        assert_eq!([0, 96 << 10, 1500 << 10, 8 << 20].map(kept), [1024, 512, 301, 64]);
    }
}
