//! Which parcels to hedge, and for which of the other nodes. Nothing here does I/O or reads a clock.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use tallyline_api::delivery::{GRACE, RecentIds};
use tallyline_protocol::PaymentId;

use crate::shelf::{Missed, Owed};

/// At least so many of a node's parcels are remembered, which is several seconds of the peak.
const REMEMBERED: usize = 7000;
/// A parcel is hedged for at most one in so many of the late ones. When all are late, each must not double the others' work.
const ONE_IN: usize = 3;
/// The weight of each parcel in a node's record.
const WEIGHT: f64 = 1.0 / 32.0;
/// An exodus begins when one node's tills fetch here so often within this time. Fewer cost less than hedging for them all would.
pub(super) const CROWD: usize = 64;
const CROWD_WITHIN: Duration = Duration::from_millis(250);
/// It reaches no further back than this.
const LONGEST_BACKLOG: Duration = Duration::from_secs(2);
/// It hedges for all that node's tills for the first time, and then for ever fewer during the second.
const EXODUS_HOLDS: Duration = Duration::from_secs(1);
const EXODUS_FADES: Duration = Duration::from_secs(10);

pub(crate) struct Peers {
    /// The other nodes, by their places in the network file.
    peers: BTreeMap<usize, Peer>,
    /// This node's last parcels, oldest first.
    own: VecDeque<Own>,
    /// For how many of those the others have had their time.
    judged: usize,
    exodus: Option<Exodus>,
}

#[derive(Default)]
struct Peer {
    /// When it reported each parcel, which is known by its first payment.
    parcels: RecentIds<REMEMBERED, Instant>,
    reported_at: Option<Instant>,
    /// The share of the last few dozen parcels with which it was late.
    late_share: f64,
    /// How long before this node it had sent those out, on average. One that it had not counts as no time.
    ahead: Duration,
    /// When its tills last fetched here, and when this node had heard what each one lacked.
    fetches: VecDeque<(Instant, Instant)>,
}

struct Own {
    parcel: PaymentId,
    heard: Instant,
    /// The late nodes for which it has been hedged.
    hedged_for: Vec<usize>,
}

/// One node's tills are leaving it, and are let go a few at a time.
struct Exodus {
    lead: usize,
    began: Instant,
    /// The parcels that were heard from this time on have yet to be hedged.
    backlog: Option<Instant>,
}

impl Peers {
    pub fn new(places: impl Iterator<Item = usize>) -> Self {
        let peers = places.map(|place| (place, Peer::default())).collect();
        Self { peers, own: VecDeque::new(), judged: 0, exodus: None }
    }

    pub fn places(&self) -> impl Iterator<Item = usize> {
        self.peers.keys().copied()
    }

    /// This node has shelved these parcels, and its streams wait so long for a core.
    pub fn handle_own(&mut self, parcels: Vec<PaymentId>, heard: Instant, lag: Duration) {
        for peer in self.peers.values_mut() {
            for parcel in &parcels {
                let ahead = peer.parcels.get(parcel).map(|&at| (heard + lag).saturating_duration_since(at));
                peer.ahead = peer.ahead.mul_f64(1.0 - WEIGHT) + ahead.unwrap_or_default().mul_f64(WEIGHT);
            }
        }
        self.own.extend(parcels.into_iter().map(|parcel| Own { parcel, heard, hedged_for: Vec::new() }));
    }

    pub fn handle_report(&mut self, place: usize, parcels: Vec<PaymentId>, now: Instant) {
        let peer = self.peers.get_mut(&place).expect("only the other nodes are followed");
        parcels.into_iter().for_each(|parcel| _ = peer.parcels.note(parcel, now));
        peer.reported_at = Some(now);
    }

    /// A till has fetched what its lead had not brought. Says whether that begins an exodus, of which there is one at a time.
    pub fn handle_fetch(&mut self, Missed { lead, heard }: Missed, now: Instant) -> bool {
        self.exodus.take_if(|exodus| exodus.share(now) == 0.0);
        let (Some(Peer { fetches, .. }), None) = (self.peers.get_mut(&lead), &self.exodus) else {
            return false;
        };
        fetches.retain(|&(at, _)| at + CROWD_WITHIN > now);
        fetches.push_back((now, heard));
        if fetches.len() == CROWD {
            // Tills do not miss their payments quite in order.
            let backlog = fetches.drain(..).filter_map(|(_, heard)| heard.checked_sub(GRACE)).min();
            self.exodus = Some(Exodus { lead, began: now, backlog });
        }
        self.exodus.is_some()
    }

    /// Whether half of the other nodes are far ahead of both this one and that `lead`. Its tills then need another second node.
    pub fn are_both_late(&self, lead: usize) -> bool {
        self.peers.get(&lead).is_some_and(|lead| {
            2 * self.peers.values().filter(|other| other.ahead > lead.ahead + GRACE).count()
                >= self.peers.len()
        })
    }

    /// Whether only a new parcel can give [`Self::poll_hedges`] something to do.
    pub fn is_idle(&self) -> bool {
        self.own.is_empty()
    }

    /// The parcels to hedge now, oldest first, if a node may be later than this one by `patience`.
    pub fn poll_hedges(&mut self, patience: Duration, now: Instant) -> Vec<(PaymentId, Vec<Owed>)> {
        let due = self.judged.max(self.own.partition_point(|own| own.heard + patience <= now));
        let backlog = self.exodus.as_mut().and_then(|exodus| exodus.backlog.take());
        let first = backlog.map_or(due, |from| self.own.partition_point(|own| own.heard < from));
        let leaving = self.exodus.as_ref().map(|it| Owed { lead: it.lead, share: it.share(now) });
        let (mut hedges, mut silent) = (Vec::new(), Vec::new());
        for position in first.min(self.judged)..self.own.len() {
            let mut late = Vec::new();
            if (self.judged..due).contains(&position) {
                let Own { parcel, heard, .. } = self.own[position];
                late = self.judge(&parcel);
                silent = late.iter().copied().filter(|it| self.peers[it].reported_at < Some(heard)).collect();
            } else if position >= due {
                // A node that has said nothing in all its time for one parcel has stalled, so the later ones do not wait for it.
                late.clone_from(&silent);
            }
            let Own { parcel, hedged_for, .. } = &mut self.own[position];
            late.retain(|place| !hedged_for.contains(place));
            late.truncate(self.peers.len().div_ceil(ONE_IN) - hedged_for.len());
            hedged_for.extend(&late);
            let late = late.into_iter().map(|lead| Owed { lead, share: 1.0 });
            let owed = Vec::from_iter(late.chain(leaving.filter(|it| position < due && it.share > 0.0)));
            hedges.extend((!owed.is_empty()).then_some((*parcel, owed)));
        }
        let old = due.min(self.own.partition_point(|own| own.heard + LONGEST_BACKLOG < now));
        self.own.drain(..old);
        self.judged = due - old;
        hedges
    }

    /// The others have had their time for this parcel. Returns those that are late, of which the most often late come first.
    fn judge(&mut self, parcel: &PaymentId) -> Vec<usize> {
        let mut late = Vec::new();
        for (&place, peer) in &mut self.peers {
            let is_late = !peer.parcels.contains(parcel);
            peer.late_share += WEIGHT * (f64::from(is_late) - peer.late_share);
            late.extend(is_late.then_some(place));
        }
        late.sort_by(|one, other| self.peers[other].late_share.total_cmp(&self.peers[one].late_share));
        late
    }
}

impl Exodus {
    /// The share of the tills that are still hedged for.
    fn share(&self, now: Instant) -> f64 {
        let left = (self.began + EXODUS_HOLDS + EXODUS_FADES).saturating_duration_since(now);
        left.div_duration_f64(EXODUS_FADES).min(1.0)
    }
}
