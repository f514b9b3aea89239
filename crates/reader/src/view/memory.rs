//! The bundles and payments that a reader remembers, and the merging of a payment's votes.

use std::ops::{Index, IndexMut};
use std::sync::Arc;

use foldhash::HashMap;
use slab::Slab;
use tallyline_protocol::{Bundle, BundleRoot, Network, PaymentId, Terms, Timestamp, ValidatorIndex};

use super::claims::Claims;
use super::entry::{Ballot, Entry, Origin, Phase};
use super::tally::{Cast, Tally};
use crate::Seen;
use crate::sharded::Sharded;

/// An entry, and its places in two hash tables that are on average half full.
const ENTRY_BYTES: usize = size_of::<Entry>() + 200;
/// A reader with this many makes room for all at once, since moving them later would be a long stall.
const BUSY_ENTRIES: usize = 1 << 16;
/// No honest payer makes rivals by the dozen, and each costs a pass over the votes at every review.
pub(super) const MAX_RIVALS: usize = 32;

/// Keys are reused, so only something that is forgotten together with its target may keep one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct TallyKey(u32);
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct EntryKey(u32);

#[derive(Debug)]
pub(super) struct Memory {
    pub(super) network: Arc<Network>,
    tallies: Slab<Tally>,
    by_root: HashMap<BundleRoot, TallyKey>,
    entries: Slab<Entry>,
    by_id: Sharded<PaymentId, EntryKey>,
    claims: Claims,
    bytes: usize,
    max_bytes: usize,
}

impl Memory {
    pub(super) fn new(network: Arc<Network>, max_bytes: usize) -> Self {
        let (by_root, by_id, claims) = Default::default();
        Self {
            network,
            tallies: Slab::new(),
            by_root,
            entries: Slab::new(),
            by_id,
            claims,
            bytes: 0,
            max_bytes,
        }
    }

    pub(super) fn tally_of(&self, root: &BundleRoot) -> Option<TallyKey> {
        self.by_root.get(root).copied()
    }

    pub(super) fn entry_of(&self, id: &PaymentId) -> Option<EntryKey> {
        self.by_id.of(id).get(id).copied()
    }

    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn charge(&mut self, key: TallyKey, bytes: usize) {
        self[key].bytes += bytes;
        self.bytes += bytes;
    }

    /// Remembers a new bundle, which becomes the home of every payment that has none.
    pub(super) fn insert(&mut self, bundle: &Arc<Bundle>) -> TallyKey {
        let validators = self.network.quorum().validators();
        let key = TallyKey(self.tallies.insert(Tally::new(bundle.clone(), validators)) as u32);
        self.by_root.insert(bundle.root(), key);
        self.charge(key, size_of::<Tally>() + bundle.body().0.len() + validators * size_of::<Option<Cast>>());
        for (position, id) in (0..).zip(bundle.ids()) {
            if self.entry_of(id).is_some() {
                self[key].watched.push(position);
            } else {
                self.house(key, position, *id);
            }
        }
        key
    }

    /// Makes an entry for a payment that has none.
    pub(super) fn house(&mut self, home: TallyKey, position: u16, id: PaymentId) -> EntryKey {
        if self.entries.len() == BUSY_ENTRIES {
            self.entries.reserve((self.max_bytes / (2 * ENTRY_BYTES)).min(64 * BUSY_ENTRIES));
        }
        let key = EntryKey(self.entries.insert(Entry::new(id, home, position)) as u32);
        self.by_id.of_mut(&id).insert(id, key);
        self[home].residents[usize::from(position)] = Some(key);
        self[home].open.push(key);
        self[home].all_listed = false;
        self.charge(home, ENTRY_BYTES);
        key
    }

    /// Notes that a doubtful payment is valid. Only then can it be anyone's rival.
    pub(super) fn validate(&mut self, key: EntryKey, terms: &Terms) {
        self[key].phase = Phase::Unlisted;
        for rival in self.claims.insert(terms.payer, terms.range(), key) {
            if self[rival].rare().rivals.len() < MAX_RIVALS {
                self[rival].rare_mut().rivals.push(key);
                self[key].rare_mut().rivals.push(rival);
            }
        }
    }

    pub(super) fn remove_entry(&mut self, key: EntryKey, terms: &Terms) {
        let entry = self.entries.remove(key.0 as usize);
        self.by_id.of_mut(&entry.id).remove(&entry.id);
        self.claims.remove(&terms.payer, terms.range(), key);
        for &rival in &entry.rare().rivals {
            self[rival].rare_mut().rivals.retain(|&other| other != key);
        }
    }

    /// Its residents must be gone already.
    pub(super) fn remove_tally(&mut self, key: TallyKey) {
        let tally = self.tallies.remove(key.0 as usize);
        self.by_root.remove(&tally.root);
        self.bytes -= tally.bytes;
    }

    pub(super) fn bundle(&self, key: TallyKey) -> Arc<Bundle> {
        self[key].bundle(&self.network)
    }

    /// A valid copy of a payment that is not doubtful.
    pub(super) fn seen(&self, key: EntryKey) -> Seen {
        let entry = &self[key];
        let at_home = || Seen { bundle: self.bundle(entry.home), index: entry.index() };
        entry.rare().valid_copy.clone().unwrap_or_else(at_home)
    }

    /// At least the number of validators that voted for the payment, and zero only if none did.
    pub(super) fn votes_at_most(&self, key: EntryKey) -> usize {
        let entry = &self[key];
        self[entry.home].votes_for(entry.index()) + entry.rare().ballots.len()
    }

    /// The time of each validator's first vote for the payment.
    pub(super) fn votes(&self, key: EntryKey) -> Vec<Option<Timestamp>> {
        let entry = &self[key];
        let vote =
            |cast: &Option<Cast>| Some(cast.as_ref().filter(|cast| cast.covers(entry.index()))?.timestamp);
        let mut votes: Vec<_> = self[entry.home].casts().iter().map(vote).collect();
        for ballot in &entry.rare().ballots {
            votes[ballot.validator.as_usize()] = Some(ballot.origin.timestamp());
        }
        votes
    }

    /// `validator`'s first stamp on the home bundle, if that is a vote for the payment.
    pub(super) fn home_cast(&self, key: EntryKey, validator: ValidatorIndex) -> Option<&Cast> {
        let entry = &self[key];
        self[entry.home].cast(validator).filter(|cast| cast.covers(entry.index()))
    }

    /// `validator`'s first vote for the payment.
    pub(super) fn ballot(&self, key: EntryKey, validator: ValidatorIndex) -> Option<Ballot> {
        let entry = &self[key];
        if let Ok(at) = entry.rare().find_ballot(validator) {
            return Some(entry.rare().ballots[at].clone());
        }
        let origin = Origin::Log(self.home_cast(key, validator)?.clone());
        Some(Ballot { validator, place: Arc::new(self.bundle(entry.home).place(entry.index())), origin })
    }
}

macro_rules! keyed {
    ($key:ty => $field:ident: $value:ty) => {
        impl Index<$key> for Memory {
            type Output = $value;
            fn index(&self, key: $key) -> &$value {
                &self.$field[key.0 as usize]
            }
        }

        impl IndexMut<$key> for Memory {
            fn index_mut(&mut self, key: $key) -> &mut $value {
                &mut self.$field[key.0 as usize]
            }
        }
    };
}
keyed!(TallyKey => tallies: Tally);
keyed!(EntryKey => entries: Entry);
