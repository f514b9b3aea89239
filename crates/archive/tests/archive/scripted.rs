//! A validator's log that holds exactly what a test puts in it, served on real links. The archive's tests and benchmark
//! make a whole committee of these, and the end-to-end tests a liar with two.

#![allow(dead_code, reason = "each of those uses only a part")]

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::{Mutex, RwLock};
use tallyline_link::{Link, Result, Sender};
use tallyline_protocol::wire::{self, FromValidator, Start, ToValidator};
use tallyline_protocol::{
    Body, Bundle, BundleRoot, Gap, LossNotice, Network, Record, SealHash, SealHeader, SecretKey, Sequence,
    Stamp, Timestamp, ValidatorIndex,
};
use tokio::sync::watch;

const MAX_BODIES: usize = 100_000;

/// The newest bundles, which several logs may share.
#[derive(Clone, Default)]
pub struct Bodies(Arc<RwLock<Held>>);

type Held = (HashMap<BundleRoot, Body>, VecDeque<BundleRoot>);

impl Bodies {
    pub fn add(&self, bundle: &Bundle) {
        let (bodies, order) = &mut *self.0.write();
        bodies.insert(bundle.root(), bundle.body().clone());
        order.push_back(bundle.root());
        if order.len() > MAX_BODIES {
            bodies.remove(&order.pop_front().unwrap());
        }
    }

    pub fn forget(&self) {
        self.0.write().0.clear();
    }
}

pub struct Log {
    network: Network,
    validator: ValidatorIndex,
    key: SecretKey,
    bodies: Bodies,
    pub state: Mutex<LogState>,
    grown: watch::Sender<()>,
}

#[derive(Default)]
pub struct LogState {
    first: u64,
    frames: VecDeque<Bytes>,
    pub last: Option<Record>,
    /// The highest acknowledgement from any archive.
    pub archived: u64,
    pub submitted: Vec<BundleRoot>,
    /// What it sends in place of those bodies.
    pub losses: Vec<LossNotice>,
    /// Whether it hangs up on new clients.
    pub away: bool,
}

impl LogState {
    pub fn next(&self) -> u64 {
        self.first + self.frames.len() as u64
    }

    /// Drops what has been acknowledged.
    pub fn prune(&mut self) {
        self.frames.drain(..(self.archived - self.first) as usize);
        self.first = self.archived;
    }
}

impl Log {
    pub fn new(network: &Network, validator: ValidatorIndex, key: &SecretKey, bodies: &Bodies) -> Arc<Self> {
        let (network, key, bodies) = (network.clone(), key.clone(), bodies.clone());
        Arc::new(Self {
            network,
            validator,
            key,
            bodies,
            state: Mutex::default(),
            grown: watch::Sender::default(),
        })
    }

    /// Seals `stamps` at `time`, or just after the last seal. If it `was_away`, all the time since that is a gap.
    pub fn append(&self, time: Timestamp, stamps: Vec<Stamp>, was_away: bool) -> Option<Gap> {
        let mut state = self.state.lock();
        let last = state.last.as_ref().map(|last| last.seal.header);
        let from = last.map_or(Timestamp::ZERO, |last| last.timestamp);
        let timestamp = time.max(Timestamp(from.0 + 1));
        let header = SealHeader {
            validator: self.validator,
            sequence: last.map_or(Sequence(0), |last| last.sequence.next()),
            timestamp,
            previous: last.map_or(SealHash::GENESIS, |last| last.hash(&self.network)),
            stamps: SealHeader::stamps_root(&stamps),
            gap: was_away.then_some(Gap { from, to: timestamp }),
        };
        let record = Record { seal: header.sign(&self.network, &self.key), stamps };
        state.frames.push_back(wire::encode(&FromValidator::Record(Box::new(record.clone()))));
        state.last = Some(record);
        self.grown.send_replace(());
        header.gap
    }

    pub async fn serve(self: Arc<Self>, link: Link) -> Result<()> {
        let (mut requests, mut answers) = link.split();
        if self.state.lock().away {
            return Ok(());
        }
        let (mut grown, mut following) = (self.grown.subscribe(), None);
        loop {
            tokio::select! {
                request = requests.next() => match request? {
                    ToValidator::Follow(Start::At(from)) => following = Some(from.0),
                    other => self.answer(other, &mut answers).await?,
                },
                _ = grown.changed(), if following.is_some() => {}
            }
            while let Some(next) = following {
                let frame = {
                    let state = self.state.lock();
                    next.checked_sub(state.first)
                        .map(|at| state.frames.get(at as usize).cloned())
                        .ok_or(state.first)
                };
                match frame {
                    Ok(Some(frame)) => answers.feed(&frame).await?,
                    Ok(None) => break,
                    Err(first) => answers.send(&FromValidator::Pruned(Sequence(first))).await?,
                }
                following = following.filter(|_| next >= self.state.lock().first).map(|next| next + 1);
            }
            answers.flush().await?;
        }
    }

    async fn answer(&self, request: ToValidator, answers: &mut Sender) -> Result<()> {
        let mut messages = Vec::new();
        match (request, &mut *self.state.lock()) {
            (ToValidator::Greeting(_), state) => {
                messages.push(FromValidator::Welcome {
                    first: Sequence(state.first),
                    next: Sequence(state.next()),
                });
            }
            (ToValidator::GetBodies(wanted), state) => {
                let bodies = &self.bodies.0.read().0;
                for stamp @ (_, root) in wanted {
                    let notice = state.losses.iter().find(|it| (it.lost.sequence, it.lost.bundle) == stamp);
                    messages.extend(notice.map(|notice| FromValidator::Lost(Box::new(notice.clone()))));
                    let body = bodies.get(&root).filter(|_| notice.is_none());
                    messages.push(FromValidator::Body(root, body.cloned()));
                }
            }
            (ToValidator::Archived(next), state) => state.archived = state.archived.max(next.0),
            (ToValidator::Submit(root, _), state) => state.submitted.push(root),
            // An archive that does not name the record it needs gets none.
            (ToValidator::Follow(_) | ToValidator::Describe | ToValidator::Amend(_), _) => {}
        }
        for message in messages {
            answers.feed(&wire::encode(&message)).await?;
        }
        Ok(())
    }
}
